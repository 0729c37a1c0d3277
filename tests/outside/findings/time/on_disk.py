"""WebRTC calls outlast their credentials, and the whole fleet restarts with its disks. Two of four calls were denied before, and must stay silent.
plain, twice; lanes: relays have two lanes; ahead, behind: with its clocks wrong by SKEW s. --control: the credentials are still good."""

import os
from rig.base import CONTROL, WORDS, play
from rig.clocks import Clock
from rig.stock import Fleet, Ice, connected, loop, now, pair


def story():
    with Fleet(relays=2, flags=("--lanes", "2") * ("lanes" in WORDS)) as f:
        creds = [
            f.call("london", "paris", "--call", f"c{n}", "--users", f"a{n}", f"b{n}", "--valid-s", "3600" if CONTROL else "10") for n in range(5)
        ]
        ps = connected([p for c in creds[:4] for p in pair(*map(Ice, c))])
        loop.run(12)
        f.run("deny", "--call", "c2", "--user", "a3")
        if "ahead" in WORDS or "behind" in WORDS:
            os.environ.update(Clock(int(os.environ.get("SKEW", 150)) * (1 if "ahead" in WORDS else -1)).env)
        for wait in [2.5] * ("twice" in WORDS) + [0]:
            [f.kill(n) for n in f.hosts]
            [f.launch(n) for n in f.hosts]
            loop.run(wait)
        f.ready()
        ps = ps[:4] + [p for c in creds[2:] for p in pair(*map(Ice, c))]
        loop.run(14)
        print(open(f.home("london/0") + "/log").read()[-300:]) if os.environ.get("LOG") else 0
        heard = [p.heard(now() - 2) for p in ps]
        return not all(heard[:4]) or any(heard[4:8]), f"admitted {heard[:4]}, denied {heard[4:8]}, never admitted {heard[8:]}"


play(story)
