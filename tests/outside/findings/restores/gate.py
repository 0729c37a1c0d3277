"""The start-up gate, with an etcd that can't start for a while, and with disks that were restored elsewhere."""
from rig.stores import *

def cp(a, b): shutil.rmtree(b, ignore_errors=True); subprocess.run(["cp", "-a", "--sparse=always", a, b], check=True)
def show(fleet):
    for name in fleet.stores: say(name, *[it[11:170] for it in fleet.log(name).splitlines() if re.match(r"\d{4}-.*(WARN|starting etcd|waiting at)", it)][-8:], sep="\n    ")
@contextlib.contextmanager
def port_taken(fleet, name):
    """Something else holds this store's peer port, so its etcd exits. Its disk is sound. A full disk does the same."""
    with socket.create_server((fleet.address[name], 2380)): yield

def false_loss():
    """All three restart, one with an old disk. For ten seconds the host's etcd can't start. No write is at risk. Control: it can."""
    with Fleet() as fleet:
        fleet.start_all(); cp(fleet.data(fleet.stores[2]), fleet.folder / "backup"); mail = leave_mail(fleet); time.sleep(5)
        fleet.kill(*fleet.stores); cp(fleet.folder / "backup", fleet.data(fleet.stores[2]))
        with contextlib.nullcontext() if CONTROL else port_taken(fleet, fleet.stores[0]):
            fleet.start(*fleet.stores); time.sleep(10)
        need(fleet.serving(None, 90), "the cell did not return"); show(fleet)
        got = collect(fleet, *mail)
        return got != (3, [], True), f"messages, errors, settled: {got}"

def last_write():
    """One store misses only the last write, and a power cut follows. A second returns with an old disk. For ten seconds the etcd of the third can't start. Control: it can."""
    with Fleet() as fleet:
        fleet.start_all(); leader = fleet.leader(); old, slow = [it for it in fleet.stores if it != leader]
        cp(fleet.data(old), fleet.folder / "backup")
        a, b = fleet.mint(); sender = fleet.join(a); sender.send(["first"])
        need(until(lambda: sender.told() == 1, 20), "not acknowledged"); time.sleep(6)
        fleet.kill(slow); sender.send(["last"])
        need(until(lambda: sender.told() == 2, 20, 0.002), "not acknowledged")
        fleet.kill(leader, old); sender.kill()
        cp(fleet.folder / "backup", fleet.data(old))
        with contextlib.nullcontext() if CONTROL else port_taken(fleet, leader):
            fleet.start(*fleet.stores); time.sleep(10)
        need(fleet.serving(None, 90), "the cell did not return"); show(fleet); time.sleep(5)
        got = collect(fleet, ["first", "last"], b)
        return got[0] != 2, f"2 were acknowledged; messages, errors, settled: {got}; aside: {[it.parts[-4] for it in fleet.out.glob('*/data/aside/*')]}"

def silent_loss():
    """One store is down. The site's power fails just after a message is acknowledged. A second store returns with an empty disk: the only bad one.
    For ten seconds the etcd of the third can't start. Control: it can. With --proxies-live the relays keep their power."""
    with Fleet() as fleet:
        holder, empty, behind = fleet.stores
        fleet.start_all()
        fleet.kill(behind); time.sleep(4)
        a, b = fleet.mint(); sender = fleet.join(a); sender.send(["first"])
        need(until(lambda: sender.told() == 1, 20), "not acknowledged"); time.sleep(5); sender.send(["last"])
        need(until(lambda: sender.told() == 2, 20, 0.001), "not acknowledged")
        down = fleet.stores if "--proxies-live" in sys.argv else list(fleet.address)
        fleet.kill(*down); sender.kill(); shutil.rmtree(fleet.data(empty))
        with contextlib.nullcontext() if CONTROL else port_taken(fleet, holder):
            fleet.start(*down); time.sleep(10)
        need(fleet.serving(None, 90), "the cell did not return"); time.sleep(5)
        got = collect(fleet, ["first", "last"], b, 10)
        for name in fleet.stores: say(name, *[it[11:170] for it in fleet.log(name).splitlines() if re.match(r"\d{4}-.*(WARN|INFO)", it)][4:30], sep="\n    ")
        return got[0] != 2, f"2 were acknowledged; messages, errors, settled: {got}; disks aside: {len(list(fleet.out.glob('*/data/aside/*')))}"

def one_backup():
    """The only backup, of one store, is restored at all three. Control: at its own store alone."""
    with Fleet(store_keys={"election_ms": 300}) as fleet:
        fleet.start_all(); mail = leave_mail(fleet); fleet.kill(*fleet.stores)
        cp(fleet.data(fleet.stores[0]), fleet.folder / "backup")
        for name in fleet.stores: shutil.rmtree(fleet.data(name))
        for name in fleet.stores[:1 if CONTROL else 3]: cp(fleet.folder / "backup", fleet.data(name))
        fleet.start(*fleet.stores); up = fleet.serving(None, 90); show(fleet)
        return not up, f"the cell {'serves' if up else 'is still down after 90 s'}"

def reused_machine():
    """A new cell has two new machines, and one of a retired cell, whose disk is still there. It must start, or say what to do. Control: that is emptied."""
    with Fleet(store_keys={"election_ms": 300}) as fleet:
        fleet.start_all(); leave_mail(fleet); fleet.kill(*fleet.address)
        for name in fleet.stores[1:]:
            was = fleet.address[name]; fleet.address[name] = was + "0"
            for it in fleet.stores: fleet.file(it).write_text(fleet.file(it).read_text().replace(was + ":", was + "0:"))
        for name in fleet.stores:
            fleet.configure(name, cell='"cell-1"')
            if CONTROL or name != fleet.stores[0]: shutil.rmtree(fleet.data(name)), (fleet.home(name) / "served").unlink()
        first, since = fleet.stores[0], fleet.mark(fleet.stores[0]); fleet.start(*fleet.stores)
        if is_told := fleet.logs(first, "fragments may be only in logs that can't be read", since, 10):
            fleet.kill(first); shutil.rmtree(fleet.data(first)); (fleet.home(first) / "served").unlink(); fleet.start(first)
        up = fleet.serving(fleet.stores, 60); show(fleet)
        return not up, f"the log named a remedy: {bool(is_told)}; the new cell {'serves' if up else 'is still down after 60 s'}"

def no_room():
    """The power fails while one store has no vote. For 130 s (elections take a tenth of the default) afterwards another's etcd can't start. No disk is touched. Control: it can."""
    with Fleet(store_keys={"election_ms": 100}) as fleet:
        fleet.start_all(); leave_mail(fleet); first, second = fleet.stores[2], fleet.stores[0]
        fleet.kill(first); since = fleet.mark(first); fleet.start(first)
        need(fleet.logs(first, 'role="learner"', since, 20), "it did not rejoin"); fleet.kill(*fleet.stores)
        with contextlib.nullcontext() if CONTROL else port_taken(fleet, second):
            fleet.start(*fleet.stores); time.sleep(130)
        up = fleet.serving(None, 90); show(fleet)
        return not up, f"the cell {'serves' if up else 'is still down 90 s after the cause has gone'}; aside: {[len(list(fleet.data(it).glob('aside/*'))) for it in fleet.stores]}"

main({"silent-loss": silent_loss, "no-room": no_room, "false-loss": false_loss, "last-write": last_write, "one-backup": one_backup, "reused-machine": reused_machine})
