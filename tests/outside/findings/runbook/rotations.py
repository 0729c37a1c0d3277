"""The runbook's steps for replacing keys, on a fleet of `rig.upkeep`."""

import json
import re
import shutil
import time


def list_secrets(fleet, *files):
    for name in fleet.relays():
        fleet.edit(lambda it: re.sub(r"fleet_secret_files = .*", f"fleet_secret_files = {json.dumps(files)}", it), fleet.config(name))
    time.sleep(3)


def replace_the_secret(fleet):
    ice_key = fleet.run("keygen", "--kind", "fleet", "next.key").stdout
    homes = [fleet.home(name) for name in fleet.relays()]
    for home in homes:
        shutil.copy(fleet.folder / "next.key", home)
    list_secrets(fleet, "fleet.key", "next.key")
    list_secrets(fleet, "next.key", "fleet.key")
    (fleet.out / "ice.key").write_text(ice_key)
    time.sleep(61)
    for home in [*homes, fleet.out]:
        shutil.copy(fleet.folder / "next.key", home / "fleet.key")
    list_secrets(fleet, "fleet.key")
    fleet.run("publish", "--wait")


def replace_the_issuer(fleet):
    [new] = re.findall('"(.*)"', fleet.run("keygen", "--kind", "issuer", "issuer.key").stdout)
    [old] = re.findall(r'(?m)^issuers = \["(.*)"\]', (fleet.out / "directory.toml").read_text())
    for issuers in ([new, old], [new]):
        fleet.edit(lambda it, issuers=issuers: re.sub(r"(?m)^issuers = .*", f"issuers = {json.dumps(issuers)}", it))
        fleet.run("publish", "--wait")
    shutil.copy(fleet.folder / "issuer.key", fleet.out)
    fleet.run("deny", "--wait", f"--issuer={old}")
