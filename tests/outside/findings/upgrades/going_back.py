"""Going back to $RELEASED. With --control the same hosts restart with this program.

patch:   a fleet whose directory has over 64 KB confirms a denial. Its relays go back together. KILLED=1: after SIGKILL.
renewed: the stores of a renewed cell go back. Two of their disks and the proxies' are lost, and the third is restored.
"""
import os
import shutil
import subprocess
import sys
import time

from procedures import RELEASED, collect, digest, hosts, leave_mail, op, restart, verdict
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
    for name in fleet.relays():
        restart(fleet, name, NEW, 5)
    op(fleet, "publish", "--wait")
    op(fleet, "deny", "--user", "mallory", "--wait")
    need(verdict(fleet, "mallory") == "denied", "the denial was not in force")
    say("patches:", [(fleet.home(it) / "directory.toml.patch").exists() for it in fleet.relays()])
    (fleet.kill if "KILLED" in os.environ else fleet.stop)(*fleet.relays())
    fleet.start(*fleet.relays(), program=BACK)
    until(lambda: all(map(fleet.serves, fleet.relays())), 30)
    time.sleep(5)
    lack = sum(fleet.serves(it) and digest("mallory") not in fleet.get(it, "/v1/directory")[1] for it in fleet.relays())
    outcome = verdict(fleet, "mallory")
    return lack or outcome == "admitted", f"{lack} of {len(fleet.relays())} relays are ready without the confirmed denial; its user: {outcome}"


def renewed(folder):
    fleet = Fleet(folder, RELEASED)
    for name in ["london/0", "london/1", "paris/0", "paris/1"]:
        fleet.add(name)
    fleet.add_cell(0, "london")
    hosts(fleet, program=RELEASED)
    fleet.up()
    stores, proxies = fleet.stores(), fleet.relays()[:2]
    op(fleet, "publish", "--wait")
    for name in stores + fleet.relays():
        restart(fleet, name, NEW)
    op(fleet, "publish", "--wait")
    if "--unrenewed" not in sys.argv:
        fleet.kill(*stores, proxies[0])
        fleet.up(program=NEW)
        need(until(lambda: fleet.metrics(proxies[0]).get('meshline_mailbox_in_doubt{cell="0"}'), 30), "no doubt")
        op(fleet, "renew", "--wait")
    for name in stores:
        restart(fleet, name, BACK)
    fleet.stop(stores[0])
    subprocess.run(["cp", "-a", "--sparse=always", fleet.home(stores[0]) / "data", fleet.folder / "backup"], check=True)
    fleet.up(program=BACK)
    acked, _, file = leave_mail(fleet)
    need(acked == 3, "the mail was not acknowledged")
    time.sleep(2)
    fleet.kill(*stores, *proxies)
    for name in stores:
        shutil.rmtree(fleet.home(name) / "data")
    (fleet.folder / "backup").rename(fleet.home(stores[0]) / "data")
    for name in proxies:
        (fleet.home(name) / "cell-0.mark").unlink()
    fleet.up(*stores, program=BACK, patience_s=60)
    fleet.up(*proxies, program=NEW)
    time.sleep(12)
    noted = sum("may have lost mail" in fleet.log(it)[-3000:] for it in stores)
    said = op(fleet, "renew", "--wait", check=False).said.splitlines()[0]
    got, told, settled = collect(file)
    return got < 3 and bool(settled), f"{got} of 3 acknowledged messages came; errors {told}; settled: {settled}; {noted} stores logged a loss; renew: {said}"


main(lambda folder: named_case({"patch": patch, "renewed": renewed})(folder))
