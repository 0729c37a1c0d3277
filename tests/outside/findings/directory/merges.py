"""proxy: a stolen relay, one of a cell's two proxies, is replaced as the runbook says. Voters that missed that overrule the rest. The rest
return, and a running `enrol` merges. Control: the stolen relay is no proxy.
lower-serial: every relay's disk goes back, and a colleague's denial is confirmed on the old serial. Its voters are overruled from a folder with a
higher serial, and return. Control: no disk goes back.
survivors: the overruled voters had removed the two relays that later overruled them."""
import re
import shutil
import time

from rig.base import CONTROL, need
from rig.operators import OPTIONS, digest, entries, main, until

SITES = ["london", "paris", "dublin", "madrid", "frankfurt"]
FEW, MOST = ["madrid/0", "frankfurt/0"], ["london/0", "paris/0", "dublin/0"]
LINES = [f"127.0.1.{n + 1} {site}" for n, site in enumerate(SITES)]


def start(fleet, names):
    fleet.start(*names)
    until(lambda: all(fleet.get(it, "/healthz") for it in names), 20, "relays")


def edit_hosts(fleet, at, without, more=()):
    lines = [it for it in (at / "hosts").read_text().splitlines() if it.split()[0] not in without]
    fleet.write(lines + list(more), *OPTIONS, at=at)


def proxy(fleet):
    stores = [f"127.0.2.{n} london store=0" for n in (1, 2, 3)]
    fleet.write(LINES + ["127.0.1.6 london", "127.0.1.7 paris"] + stores, *OPTIONS)
    fleet.up()
    fleet.run("publish", "--wait")
    print(fleet.file()["cell"])
    stolen, address = ("paris/1", "127.0.1.7") if CONTROL else ("london/1", "127.0.1.6")
    colleague = fleet.copy_office("colleague")
    fleet.stop(*FEW)
    edit_hosts(fleet, colleague, [address], ["127.0.1.8 london"])
    fleet.run("publish", at=colleague)
    need(stolen not in entries(fleet.in_force("paris/0")), "it was not removed")
    rest = [it for it in fleet.running if it != stolen]
    fleet.stop(*fleet.running)
    start(fleet, FEW)
    fleet.run("publish", "--serial", 1000)
    fleet.up(*rest)
    def is_asked():
        return "overruled" in fleet.run("status", must=False, quiet=True).stdout
    until(is_asked, 10)
    fleet.enrol(*OPTIONS)
    until(lambda: not is_asked(), 90, "the merge", step=1)
    time.sleep(12)
    log = (fleet.root / "enrol.log").read_text()
    print(log)
    said = log + fleet.run("publish").stdout
    is_listed, is_ready = stolen in entries(fleet.in_force("paris/0")), False
    if is_listed:
        (fleet.homes[stolen] / "directory.toml").write_text(fleet.get("paris/0", "/v1/directory"))
        fleet.start(stolen)
        is_ready = until(lambda: fleet.is_ready(stolen), 20)
    fleet.run("status", must=False)
    return is_listed and stolen not in said, f"after the merge {stolen} is listed: {is_listed}; serves: {is_ready}; enrol or publish names it: {stolen in said}"


def lower_serial(fleet):
    fleet.write(LINES, *OPTIONS)
    fleet.up()
    fleet.run("publish", "--wait")
    colleague = fleet.copy_office("colleague")
    time.sleep(1)
    for home in fleet.homes.values():
        shutil.copytree(home, f"{home}.old")
    for user in "abcde":
        fleet.run("deny", "--user", user, quiet=True)
    fleet.stop(*fleet.running)
    for home in [] if CONTROL else fleet.homes.values():
        shutil.rmtree(home)
        shutil.move(f"{home}.old", home)
    fleet.up()
    fleet.stop(*FEW)
    fleet.run("deny", "--user", "mallory", "--wait", at=colleague)
    fleet.stop(*MOST)
    start(fleet, FEW)
    fleet.run("publish", "--serial", 1000)
    fleet.up(*MOST)
    time.sleep(3)
    fleet.run("publish", "--wait")
    seen = fleet.call("london", "paris", ("mallory", "bob"), 15) or {}
    copies = sum(digest("mallory").encode() in it.read_bytes() for home in fleet.homes.values() for it in home.rglob("*") if it.is_file() and re.search("directory", str(it)))
    return seen.get("event") == "admitted", f"the denied user: {seen.get('reason', seen.get('event'))}; relays' files with the denial: {copies}"


def survivors(fleet):
    fleet.write(LINES, *OPTIONS)
    fleet.up()
    fleet.run("publish", "--wait")
    colleague = fleet.copy_office("colleague")
    fleet.stop(*FEW)
    if not CONTROL:
        edit_hosts(fleet, colleague, ["127.0.1.4", "127.0.1.5"])
        fleet.run("publish", at=colleague)
    fleet.run("deny", "--user", "mallory", at=colleague)
    fleet.stop(*MOST)
    start(fleet, FEW)
    fleet.run("publish", "--serial", 1000)
    fleet.up(*MOST)
    time.sleep(3)
    exits = [fleet.run(*it, must=False).returncode for it in (["deny", "--user", "eve", "--wait"], ["publish", "--wait"], ["status"])]
    now = fleet.in_force("paris/0")
    lost = [it for it in ("eve", "mallory") if digest(it) not in now.get("denied_users", [])]
    fleet.run("fleet", "hosts", must=False)
    fleet.run("publish", must=False)
    return lost or any(exits), f"exits {exits}; lost {lost}; listed {list(entries(now))}"


main(proxy, lower_serial, survivors)
