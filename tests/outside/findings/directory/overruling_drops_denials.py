"""`--serial` from a folder whose file has a higher serial than the fleet drops the denials that the fleet has confirmed.

With --control the operator's file is not ahead of the fleet.
"""
import re
import shutil
import time

from rig.base import CONTROL, need
from rig.operators import OPTIONS, digest, main, until

SITES = ["london", "paris", "dublin", "madrid", "frankfurt"]


def serial(fleet, name):
    return fleet.in_force(name)["serial"]


def judge(fleet, colleague, relays, *command):
    site = relays[0].split("/")[0]
    before = fleet.call(site, site, ("mallory", "bob"), at=colleague)
    need(before and before.get("reason") == "denied", f"the denial was not in force: {before}")
    if fleet.run(*command, must=False).returncode:
        fleet.run(*command, "--serial", 100, must=False)
    time.sleep(2)
    have = sum(digest("mallory") in fleet.in_force(it).get("denied_users", []) for it in relays)
    after = fleet.call(site, site, ("mallory", "bob"), at=colleague)
    admitted = bool(after) and after["event"] == "admitted"
    return admitted or have < len(relays), f"{have} of {len(relays)} relays have the confirmed denial; its user is {after and after['event']}"


def begin(fleet):
    fleet.write([f"127.0.1.{n + 1} {site}" for n, site in enumerate(SITES)], *OPTIONS)
    fleet.up()
    fleet.run("publish", "--wait")
    return fleet.copy_office("colleague")


def get_ahead(fleet):
    """A drain and its undoing, which leave nothing but a higher serial."""
    for undo in [] if CONTROL else [[], ["--undo"]]:
        fleet.run("drain", *undo, "--link", "london", "paris")


def voters_gone(fleet):
    """Two voters are down during two changes. Then the other three are gone for good, and each operator denies a user."""
    colleague, left = begin(fleet), ["madrid/0", "frankfurt/0"]
    fleet.stop(*left)
    get_ahead(fleet)
    fleet.stop("london/0", "paris/0", "dublin/0")
    fleet.start(*left)
    until(lambda: all(fleet.get(it, "/healthz") for it in left), 10, "two relays")
    fleet.run("deny", "--user", "mallory", "--wait", "--serial", serial(fleet, left[0]) + 1, at=colleague)
    until(lambda: all(map(fleet.is_ready, left)), 30, "two relays")
    return judge(fleet, colleague, left, "deny", "--user", "eve", "--wait")


def restored(fleet):
    """Every relay is restored from a backup. A colleague denies a user, plainly. The operator then does as `publish` advises."""
    colleague, names = begin(fleet), list(fleet.addresses)
    for home in fleet.homes.values():
        shutil.copy(home / "state/directory.toml", home / "backup")
    get_ahead(fleet)
    fleet.stop(*names)
    for home in fleet.homes.values():
        shutil.rmtree(home / "state")
        (home / "state").mkdir()
        shutil.copy(home / "backup", home / "state/directory.toml")
    fleet.up()
    fleet.run("deny", "--user", "mallory", "--wait", at=colleague)
    return judge(fleet, colleague, names, "publish", "--wait")


def new_key(fleet):
    """Step 2 of a routine rotation of the publisher's key, just after a colleague's denial. --control rotates nothing."""
    colleague = begin(fleet)
    key = re.search(r"[\w-]{43}", fleet.run("keygen", "--kind", "publisher", "next.key").stdout)[0]
    for config in (home / "relay.toml" for home in fleet.homes.values()):
        config.write_text(config.read_text().replace("publishers = [", f'publishers = ["{key}", '))
    time.sleep(3)
    fleet.run("deny", "--user", "mallory", "--wait", at=colleague)
    if not CONTROL:
        shutil.copy(fleet.office / "next.key", fleet.office / "fleet/publisher.key")
    return judge(fleet, colleague, list(fleet.addresses), "publish", "--wait")


main(voters_gone, restored, new_key)
