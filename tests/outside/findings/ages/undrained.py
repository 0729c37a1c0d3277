"""undrained.py sidecar|browser|rolling [--control]: after `drain --undo`, a relay never again stands by for a WebRTC party.

sidecar, browser  Two sites of one relay. London's is drained and put back. Then the call's edge is killed. The control has no drain.
rolling           Two sites of two relays. Each in turn is drained, restarted and put back, but for the call's edge. Then that is
                  killed. The control restarts them without a drain.
"""

import os

from rig.base import CONTROL, named_case, need, play, say
from rig.sidecars import Sidecar
from rig.stock import loop, now
from stock_world import Browser, Served, World, talk


def story():
    case = named_case({it: it for it in ("sidecar", "browser", "rolling")})
    with World(("london", "paris"), int(os.environ.get("PER_SITE", 2)) if case == "rolling" else 1) as w:
        ours, theirs = w.call("london", "london")
        if case == "browser":
            a = Browser(ours, w.host("london"))
        else:
            a = Served(Sidecar("--overlay-side", w.host("london")), ours)
        b = (
            Browser(theirs, w.host("london"))
            if case == "browser"
            else Served(Sidecar("--overlay-side", w.host("london")), theirs)
        )
        talk(a, b)

        def edge(party):
            names = {f"{ip}:7400": name for name, ip in w.hosts.items()}
            return party.edge() if case == "browser" else names[party.status()["edge"]]

        loop.run(5)
        if case == "rolling":
            for name in [it for it in w.hosts if it != edge(a)]:
                CONTROL or w.run("drain", "--relay", name, "--wait")
                CONTROL or loop.run(25, lambda name=name: edge(b) != name)
                w.processes[name].terminate()
                need(loop.run(10, lambda name=name: w.processes[name].poll() is not None), "the relay did not stop")
                w.launch(name), loop.run(7)
                CONTROL or w.run("drain", "--undo", "--relay", name, "--wait")
        elif not CONTROL:
            w.run("drain", "--relay", "london/0", "--wait")
            has_left = loop.run(45, lambda: edge(a) == edge(b) == "paris/0")
            say("the parties are at", edge(a), "and", edge(b))
            need(has_left, "the call did not leave the drained relay")
            w.run("drain", "--undo", "--relay", "london/0", "--wait")
        w.ready(), loop.run(30)
        need(a.silence(now() - 5) < 0.3, "the call was not well before the kill")
        victim = edge(a)
        say("killing", victim, "" if case == "browser" else f"with {a.status()['standbys']} standbys, by the sidecar")
        w.kill(victim)
        killed = now()
        loop.run(25)
        gaps = [round(it.silence(killed), 2) for it in (a, b)]
        return max(gaps) > 1, f"in the 25 s after the kill the parties heard nothing for {gaps} s"


play(story)
