"""A host of `relay --join` is cut off from the fleet and the operator, and its callers still reach it. A user in a call there is denied.

    forgotten   after `enrol` has taken it out for its silence

With --control the denial comes before that, and `--forget-after` is left at five minutes.
"""
import subprocess
import time

from rig.base import CONTROL, need, say, start_process, until
from rig.hosts import Fleet
from rig.upkeep import NEW, main


def story(folder):
    fleet = Fleet(folder)
    for name in ("london/0", "paris/0", "frankfurt/0"):
        fleet.add(name)
    fleet.write()
    fleet.up()
    fleet.run("keygen", "--kind", "shared", "join.key")
    start_process([NEW, "enrol", "hosts", "--token-file", "join.key", "--forget-after", 300 if CONTROL else 10], cwd=folder,
                  stdout=subprocess.DEVNULL, stderr=open(f"{folder}/enrol.log", "w"))
    time.sleep(2)
    fleet.add("madrid/0")
    start_process([*fleet.spaces["madrid/0"], NEW, "relay", "--join", "http://10.9.0.250:9401", "--token-file", "join.key", "--site", "madrid",
                   "--address", fleet.hosts["madrid/0"][0], "--dir", "madrid"], cwd=folder, stderr=open(f"{folder}/madrid.log", "w"))
    until(lambda: fleet.serves("madrid/0"), 30, "the host")
    time.sleep(5)
    a, b = fleet.call("one", "madrid", "madrid", "--users", "mallory", "bob")
    time.sleep(2)
    need(a.edge() == b.edge() == "madrid/0", "the call is elsewhere")
    for match, hook in (("ip saddr 10.9.0.0/25", "input"), ("ip daddr 10.9.0.0/25", "output")):
        fleet.drop("madrid/0", f"meta l4proto tcp drop\n{match}", hook)
    time.sleep(30)
    say("edges:", a.edge(), b.edge(), "heard in the last 2 s:", sum(at > time.time() - 2 for at in b.heard))
    code = fleet.op("deny", "--user", "mallory", "--wait").returncode
    since = time.time() + 2
    time.sleep(22)
    heard = sum(at > since for at in b.heard)
    return code == 0 and heard > 0, f"deny --wait exited with {code}; from 2 to 22 s later {heard} packets of the denied user arrived, at {b.edge()}"


main(story)
