"""Going back to $RELEASED. With --control the same hosts restart with this program.

patch: a fleet whose directory has over 64 KB confirms a denial. Its relays go back together.
KILLED=1: after SIGKILL, and then `meshline relay --compact`, as the runbook says and the package's unit does.
"""
import os
import sys
import time

from procedures import RELEASED, digest, hosts, op, verdict
from rig.base import CONTROL, named_case, need, say, until
from rig.upkeep import Fleet, NEW, main

BACK = NEW if CONTROL else RELEASED


def patch(folder):
    fleet = Fleet(folder, RELEASED)
    for name in ["london/0", "paris/0", "dublin/0"][: 1 if "--one" in sys.argv else 3]:
        fleet.add(name)
    hosts(fleet, program=RELEASED)
    fleet.up()
    count = 10 if "--small" in sys.argv else 4000
    op(fleet, "deny", *[word for n in range(count) for word in ("--user", f"spammer-{n}")], program=RELEASED)
    op(fleet, "publish", "--wait")
    fleet.stop(*fleet.relays())
    fleet.up(program=NEW)
    op(fleet, "publish", "--wait")
    op(fleet, "deny", "--user", "mallory", "--wait")
    need(verdict(fleet, "mallory") == "denied", "the denial was not in force")
    say("patches:", [(fleet.home(it) / "directory.toml.patch").exists() for it in fleet.relays()])
    (fleet.kill if "KILLED" in os.environ else fleet.stop)(*fleet.relays())
    for name in fleet.relays() * ("KILLED" in os.environ):
        need((fleet.home(name) / "directory.toml.patch").exists() or "--small" in sys.argv, f"{name} has no patch")
        op(fleet, "relay", "--config", fleet.config(name), "--compact")
    fleet.start(*fleet.relays(), program=BACK)
    until(lambda: all(map(fleet.serves, fleet.relays())), 30)
    time.sleep(5)
    lack = sum(fleet.serves(it) and digest("mallory") not in fleet.get(it, "/v1/directory")[1] for it in fleet.relays())
    outcome = verdict(fleet, "mallory")
    return lack or outcome == "admitted", f"{lack} of {len(fleet.relays())} relays are ready without the confirmed denial; its user: {outcome}"


main(lambda folder: named_case({"patch": patch})(folder))
