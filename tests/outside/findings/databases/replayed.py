"""A database that applies its log twice hosts a cold start.

all: the three are restored from live copies (database first, log last), each with an index that is BACK (6) entries behind its last leaf.
mixed: the same, and the first OLD (1) stores then run $V0_2_0. Mail may be lost, but not untold.
earlier: all three are copied so, but only the first copy is torn, and that store runs $V0_2_0. Mail may be lost, but not untold.
earlier-alone: the same store and copy, beside two old backups. With PURGED=1 those are older than all of its log.
one: only the first is restored from such a copy. The other two disks are old backups; with EMPTY=1 the third is empty.
FILL (12,000) other entries come first, so that the log no longer goes back to its first entry.
--control: the same copies, with their indexes as they were.
"""
import os
import re
import shutil
import signal
import subprocess
import time

from rig.base import CONTROL, need, say
from rig.stores import Fleet, collect, fill, main, until

BACK = int(os.environ.get("BACK", 6))


def show(f, *names, lines=8):
    for name in names:
        say(name, *[it[11:260] for it in f.log(name).splitlines() if re.match(r"\d{4}-.*(WARN|INFO|ERROR) (?!etcd)", it)][-lines:], sep="\n    ")


def back_up(f, name):
    shutil.rmtree(f.folder / f"{name}.backup", ignore_errors=True)
    f.signal(name, signal.SIGSTOP)
    subprocess.run(["cp", "-a", "--sparse=always", f.data(name), f.folder / f"{name}.backup"], check=True)
    f.signal(name, signal.SIGCONT)


def restore(f, name):
    shutil.rmtree(f.data(name))
    subprocess.run(["cp", "-a", "--sparse=always", f.folder / f"{name}.backup", f.data(name)], check=True)


def purge_log(f, name):
    """Stands in for days of traffic: etcd keeps five files of 64 MB, and deletes older ones once it has a snapshot."""
    for _ in range(420):
        f.etcd(name, "kv/put", key="cQ==", value="AAAA" * 333_333)
        time.sleep(0.03)
    fill(f, name, 5100)
    need(until(lambda: not list(f.data(name).glob("member/wal/0000000000000000-*.wal")), 90), "the log was not purged")


def story(count, earlier=0, tears=3):
    with Fleet() as f:
        f.start_all()
        torn, old, copies = f.stores[:count], f.stores[count:], {}
        for name in old:
            back_up(f, name)
        if os.environ.get("PURGED"):
            purge_log(f, f.stores[0])
        if entries := int(os.environ.get("FILL", 12000)):
            fill(f, f.stores[0], entries)
        a, b = f.mint()
        sender, bodies = f.join(a), []

        def send(messages):
            for _ in range(messages):
                bodies.append(f"message {len(bodies)}")
                sender.send(bodies[-1:])
                need(until(lambda: sender.told() == len(bodies), 20), "no acknowledgement")

        send(10)
        time.sleep(1.5)
        for name in torn:
            f.signal(name, signal.SIGSTOP)
            copies[name] = (f.data(name) / "member/snap/db").read_bytes()
            f.signal(name, signal.SIGCONT)
        send(4)
        sender.kill()
        time.sleep(1)
        before = len(f.keys(f.stores[0]))
        f.kill(*f.stores)
        for name, copy in copies.items():
            back = BACK * (name in torn[:tears] and not CONTROL)

            def set_back(found, back=back):
                return found[1] + max(0, int.from_bytes(found[2], "big") - back).to_bytes(8, "big")
            (f.data(name) / "member/snap/db").write_bytes(re.sub(rb"(?s)(consistent_index)(.{8})", set_back, copy))
        for name in old:
            restore(f, name)
        if os.environ.get("EMPTY"):
            shutil.rmtree(f.data(f.stores[2]))
        f.start(*f.stores[:earlier], program=os.environ.get("V0_2_0"))
        f.start(*f.stores[earlier:])
        need(f.serving(patience_s=90), "the cell did not start")
        time.sleep(5)
        got, errors, settled = collect(f, bodies, b, 10)
        show(f, *f.stores, lines=12), show(f, *f.relays, lines=3)
        say("keys of mail in each database:", [len(f.keys(it)) for it in f.stores if f.serves(it)], "and before:", before)
        say("stores that saw the tear:", sum("newer than its index" in f.log(it) for it in f.stores))
        is_told = earlier and errors and not settled
        return got < len(bodies) and not is_told, f"{sender.told()} acknowledged, {got} delivered, errors {errors}, settled {settled}"


main({"all": lambda: story(3), "one": lambda: story(1), "mixed": lambda: story(3, int(os.environ.get("OLD", 1))),
      "earlier": lambda: story(3, 1, 1), "earlier-alone": lambda: story(1, 1)})
