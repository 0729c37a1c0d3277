"""A copy of the folder replaces the issuer and denies a user. The operator undoes that with `--after-theft`, at once.

deny: the operator then denies somebody else.
enrol: nobody does anything, but `meshline enrol` runs.
rotate: the operator then takes the stolen key out of every relay's `publishers`, and publishes with a new one.
key-first: the key is replaced first, as the runbook says, but the operator denies somebody before `--after-theft`, and again after.
--control replaces the key before `--after-theft`, and does nothing in between.
"""
import re
import shutil
import time

from office import Fleet
from rig.base import CONTROL, WORDS, need
from rig.upkeep import main

NAMES = ["london/0", "paris/0", "amsterdam/0"]


def replace_key(fleet):
    key = fleet.keygen("publisher", "next.key")
    for name in NAMES:
        fleet.edit(lambda text: re.sub(r"(?m)^publishers = .*", f'publishers = ["{key}"]', text), fleet.config(name))
    time.sleep(3), shutil.copy(fleet.folder / "next.key", fleet.out / "publisher.key")


def story(folder):
    fleet = Fleet(folder, NAMES, cell=False)
    fleet.up(), fleet.op("publish", "--wait")
    copy = shutil.copytree(fleet.out, fleet.folder / "copy") / "directory.toml"
    own, other = fleet.in_force(NAMES[0])["issuers"], fleet.keygen("issuer", "other.key")
    fleet.edit(lambda text: re.sub(r"(?m)^issuers = .*", f'issuers = ["{other}"]', text), copy)
    fleet.op("publish", "--directory", copy), fleet.op("deny", "--user", "alice", "--wait", "--directory", copy)
    if CONTROL or "key-first" in WORDS:
        replace_key(fleet)
        CONTROL or fleet.op("deny", "--user", "mallory", "--wait")
    fleet.op("publish", "--serial", 1, "--after-theft", "--wait")
    need(fleet.in_force(NAMES[0])["issuers"] == own and fleet.verdict("alice") == "admitted", "it was never undone")
    if "enrol" in WORDS:
        fleet.enrol(), time.sleep(30)
    elif "rotate" in WORDS:
        CONTROL or replace_key(fleet)
        fleet.op("publish", "--wait")
    else:
        fleet.op("deny", "--user", "eve", "--wait")
    issuers, honest = fleet.in_force(NAMES[0])["issuers"], fleet.run("mint", "--from", "london", "--to", "paris", "a", "b", check=False)
    is_back, call = other in issuers, honest.said[:90] if honest.returncode else fleet.verdict("carol")
    return is_back, f"the thief's issuer is listed: {is_back}; the operator's: {own[0] in issuers}; an honest call: {' '.join(call.split())}"


main(story)
