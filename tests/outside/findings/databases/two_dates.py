"""The runbook's restore, of stores that are 24 ms apart. One `meshline store` process is paused for under a second as the cell starts.
The script only reads etcd, to time that pause. Control: no pause."""
import base64
import contextlib
import os
import re
import shutil
import signal
import time

from cells import command, copy, distance, stop
from rig.base import CONTROL, admin_page, need, say
from rig.stores import Fleet, leave_mail, main, until


def entry(fleet, name, key):
    with contextlib.suppress(OSError, KeyError):
        found = fleet.etcd(name, "kv/range", key=base64.b64encode(key).decode(), serializable=True)["kvs"][0]
        return base64.b64decode(found["value"]), int(found["mod_revision"])


def pause_the_leaders_gate(fleet, marks, extra_s):
    def leads(name):
        with contextlib.suppress(OSError):
            status = fleet.etcd(name, "maintenance/status")
            return status.get("leader") == status["header"]["member_id"]

    def started():
        return [it for it in fleet.stores if "starting etcd" in fleet.log(it)[marks[it]:]]
    need(until(lambda: len(started()) >= 2, 60, 0.01), "no cold start")
    leader = need(until(lambda: next(filter(leads, started()), None), 30, 0.002), "no leader")
    epoch, second = entry(fleet, leader, b"e epoch"), entry(fleet, leader, b"d")
    until(lambda: entry(fleet, leader, b"e epoch") != epoch, 2, 0.001)
    time.sleep(0.008)
    began = time.time()
    os.kill(fleet.running[leader].pid, signal.SIGSTOP)
    until(lambda: entry(fleet, leader, b"d") != second, 0.8, 0.001)
    time.sleep(extra_s)
    os.kill(fleet.running[leader].pid, signal.SIGCONT)
    say(f"{leader} was paused for {time.time() - began:.2f} s")


def restore():
    with Fleet() as fleet:
        distance(fleet, 12)
        fleet.start_all()
        mail = leave_mail(fleet)
        stop(fleet, fleet.stores[0])
        copy(fleet.data(fleet.stores[0]), fleet.folder / "backup")
        fleet.start(fleet.stores[0])
        need(fleet.serving(), "the store did not return")
        leave_mail(fleet)
        for tries in range(1, 2 if CONTROL else 6):
            stop(fleet, *fleet.stores)
            for name in fleet.stores:
                shutil.rmtree(fleet.data(name))
            copy(fleet.folder / "backup", fleet.data(fleet.stores[0]))
            marks = {name: fleet.mark(name) for name in fleet.stores}
            fleet.start(*fleet.stores)
            if not CONTROL:
                pause_the_leaders_gate(fleet, marks, [0.5, 0.3, 0.6, 0.2, 0.4][tries - 1])
            need(fleet.serving(), "the stores do not serve")
            dates = [entry(fleet, fleet.stores[0], key) for key in (b"h", b"d")]
            say("the date and its copy:", dates)
            if all(dates) and dates[0][0] != dates[1][0]:
                break

        def look(what):
            time.sleep(12)
            renewal = command("renew", "--directory", fleet.out / "directory.toml", "--wait")
            sender = fleet.join(fleet.mint()[0])
            sender.send(["hello"])
            until(sender.told, 10)
            say(f"{what}: renew gave {renewal}; a new call had {sender.told()} of 1 acknowledged, errors {sender.errors()}")
            return sender.told()

        receiver = fleet.join(mail[1])
        acked = [look("after the restore")]
        if not acked[0]:
            say("status:", command("status", "--directory", fleet.out / "directory.toml")[0],
                re.findall(r"(?m)^meshline_mailbox_(?:in_doubt|stores_out).*", admin_page(fleet.address[fleet.relays[0]], "/metrics")))
            stop(fleet, *fleet.stores)
            fleet.start(*fleet.stores)
            need(fleet.serving(), "the stores do not serve")
            acked.append(look("after a restart of all stores"))
        got = len(receiver.got())
        return got < 3 or not all(acked), f"restore {tries}: all stores serve; {got} of 3 messages of the backup were delivered; new calls had {acked} acknowledged"


main({"restore": restore})
