"""Three relays beyond loopback are upgraded from $V_BF85ED7C one by one, go back, and are upgraded again. Each stage has a change.

Proof of votes must be demanded just from the first change after the first upgrade, and the commands of both versions must publish.
"""
import contextlib
import itertools
import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "floating"))
import floats
from rig.base import MESHLINE, need, play, say

NEW, OLD, users = MESHLINE, os.environ.get("V_BF85ED7C"), itertools.count()


def story():
    floats.MESHLINE = need(OLD, "set $V_BF85ED7C")
    fleet, wrong = floats.Fleet({"london": 2, "paris": 1}, lanes=1, addresses=0), []
    key = Path(fleet.folder, "fleet/admin.key")

    def replace(program, relays):
        floats.MESHLINE = program
        for relay in relays:
            fleet.kill(relay)
            fleet.start(relay)
            need(fleet.settles(), "a relay did not return")

    def check(stage, program, publishes, demands, has_key=False, words=None):
        floats.MESHLINE = program
        has_key or key.rename(key.with_suffix(".away"))
        said = fleet.run(*words or ["deny", "--user", f"user{next(users)}"], must=False)
        status = floats.children[-1].poll()
        with contextlib.suppress(FileNotFoundError):
            key.with_suffix(".away").rename(key)
        seen = status == 0, "voters.sign" in Path(fleet.folder, "fleet/directory.toml").read_text()
        say(stage, seen, said[-400:])
        wrong.extend([stage] * (seen != (publishes, demands)))

    check("all old", NEW, True, False)
    replace(NEW, fleet.relays[:2])
    check("one old", NEW, True, False)
    fleet.kill(fleet.relays[2])
    check("the old one down", NEW, True, False)
    replace(NEW, fleet.relays[2:])
    check("all new", NEW, True, True)
    check("the old command", OLD, True, True)
    check("hosts again", NEW, True, True, True, ["fleet", "hosts"])
    replace(OLD, fleet.relays[:1])
    check("one gone back", NEW, True, True)
    replace(OLD, fleet.relays[1:])
    check("all gone back, with the key", NEW, True, True, True)
    check("all gone back, the old command", OLD, True, True)
    check("all gone back, without the key", NEW, False, True)
    replace(NEW, fleet.relays)
    check("new again", NEW, True, True)
    return bool(wrong), f"wrong stages: {wrong}"


play(story)
