"""twice: while most voters are down, the operator gives --serial to two commands. Those relays then fail, the others return, and are
brought up with --serial. A denial is confirmed there. The first two return. Control: the first side was given --serial once.
old-relays: the overruled voters still run $V0_2_0 when they return. Control: they run this program.
closed-ports: the same, but they have no seeds, nobody reaches their admin ports, and they are upgraded ten seconds later."""
import os
import re
import time

from rig.base import CONTROL, need
from rig.operators import OPTIONS, digest, main, until

SITES = ["london", "paris", "dublin", "madrid", "frankfurt"]
FEW, MOST = ["madrid/0", "frankfurt/0"], ["london/0", "paris/0", "dublin/0"]


def start(fleet, names):
    fleet.start(*names)
    until(lambda: all(fleet.get(it, "/healthz") for it in names), 20, "relays")


def outcome(fleet):
    seen = fleet.call("london", "paris", ("mallory", "bob"), 15) or {}
    return seen.get("reason", seen.get("event"))


def begin(fleet):
    fleet.write([f"127.0.1.{n + 1} {site}" for n, site in enumerate(SITES)], *OPTIONS)
    fleet.up()
    fleet.run("publish", "--wait")
    return fleet.copy_office("colleague")


def twice(fleet):
    colleague = begin(fleet)
    fleet.stop(*MOST)
    fleet.run("deny", "--user", "eve", "--serial", 100, at=colleague)
    fleet.run("deny", "--user", "trudy", *[] if CONTROL else ["--serial", 200], at=colleague)
    fleet.stop(*FEW)
    start(fleet, MOST)
    fleet.run("publish", "--serial", 1000)
    fleet.run("deny", "--user", "mallory", "--wait")
    need(outcome(fleet) == "denied", "the denial was not in force")
    fleet.up(*FEW)
    time.sleep(8)
    have = sum(digest("mallory") in fleet.in_force(it).get("denied_users", []) for it in FEW + MOST)
    after = outcome(fleet)
    fleet.run("status", must=False)
    remedy = fleet.run("publish", must=False).returncode
    return have < 5, f"{have} of 5 relays have the last denial; its user: {after}; `publish` then exits with {remedy}"


def overrule_old_relays(fleet):
    fleet.programs = {} if CONTROL else dict.fromkeys(MOST, os.environ["V0_2_0"])
    colleague = begin(fleet)
    fleet.stop(*FEW)
    fleet.run("deny", "--user", "mallory", at=colleague)
    fleet.stop(*MOST)
    start(fleet, FEW)
    fleet.run("publish", "--serial", 1000)


def closed_ports(fleet):
    overrule_old_relays(fleet)
    usual = {path: path.read_text() for path in (fleet.homes[it] / "relay.toml" for it in MOST)}
    for path, text in usual.items():
        path.write_text(re.sub(r"seeds = .*", "", text).replace(":9400", ":9499"))
    fleet.start(*MOST)
    time.sleep(10)
    is_told = CONTROL or "(upgrade " in " ".join(fleet.run("status", must=False).stdout.split())
    fleet.stop(*MOST)
    for path, text in usual.items():
        path.write_text(text)
    fleet.programs = {}
    fleet.up(*MOST)
    fleet.run("publish", "--wait")
    after = outcome(fleet)
    return after != "denied" or not is_told, f"`status` asked for the upgrade: {is_told}; after it, the denied user is: {after}"


def old_relays(fleet):
    overrule_old_relays(fleet)
    fleet.up(*MOST)
    time.sleep(3)
    fleet.run("status", must=False)
    fleet.run("publish", "--wait")
    after = outcome(fleet)
    return after != "denied", f"after the relays returned and `publish` ran, the denied user is: {after}"


main(twice, old_relays, closed_ports)
