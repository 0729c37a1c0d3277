"""backup: running stores in a quiet cell are only READ by a backup (--tar: tar --atime-preserve; else cp -al). 15 s later the power is cut for a moment. Control: cp -a.
flips: one bit of a key of $KIND flips on one store.
snapshots: sound stores are paused in turn, and get snapshots under load. None may be replaced."""
from rig.stores import *
def backup():
    with Fleet() as fleet:
        fleet.start_all(); mail = leave_mail(fleet); time.sleep(8)
        for name in fleet.stores:
            how = "cp -a data copy" if CONTROL else "tar --atime-preserve -Scf copy.tar data" if "--tar" in sys.argv else "cp -al data copy"
            subprocess.run(how, shell=True, cwd=fleet.home(name))
        time.sleep(int(os.environ.get("REST", 15)))
        fleet.kill(*fleet.stores); fleet.start(*fleet.stores); need(fleet.serving(), "no cell"); time.sleep(3)
        got, errors, settled = collect(fleet, *mail)
        return errors or not settled, f"got {got} of 3, errors {errors}, settled={settled}"
def copies(fleet):
    def one(name):
        try: return hash(frozenset(fleet.keys(name).items())) % 1000, fleet.etcd(name, "maintenance/status")["header"]["revision"]
        except OSError: return None
    return [one(it) for it in fleet.stores]
def warnings(fleet):
    for name in fleet.address: say(name, *sorted({l.split(" ", 1)[1][:170] for l in fleet.log(name).splitlines() if "WARN" in l}), sep="\n   ")
def flips():
    with Fleet(store_keys={"election_ms": 100}) as fleet:
        fleet.start_all(); mail = [leave_mail(fleet)]; time.sleep(1)
        leader = fleet.leader(); away = next(it for it in fleet.stores if it != leader)
        kind = os.environ["KIND"].encode()
        keys = [k for k in fleet.keys(leader, kind) if kind != b"w" or len(k) > 1]; need(keys, "no key")
        fleet.kill(leader)
        if not CONTROL:
            for key in keys: flip(fleet, leader, bytes([10, len(key)]) + key, len(key) + 1)
        fleet.start(leader); need(fleet.serving(), "no cell")
        mail.append(leave_mail(fleet))
        if "--spread" in sys.argv:
            status = lambda it: fleet.etcd(it, "maintenance/status")
            if fleet.leader() != leader: fleet.etcd(fleet.leader(), "maintenance/transfer-leadership", targetID=status(leader)["header"]["member_id"])
            fleet.signal(away, signal.SIGSTOP); mail.append(leave_mail(fleet)); fill(fleet, leader, 11000); time.sleep(3); fleet.signal(away, signal.SIGCONT)
        say(copies(fleet)); time.sleep(30); mail.append(leave_mail(fleet)); say(copies(fleet), [fleet.serves(it) for it in fleet.stores])
        results = [collect(fleet, *it, 8) for it in mail]; warnings(fleet)
        return any(it != (3, [], True) for it in results), results
def snapshots():
    with Fleet(store_keys={"election_ms": 100}) as fleet:
        fleet.start_all(); mail = []
        for n in range(6):
            leader = fleet.leader(); away = random.choice([it for it in fleet.stores if it != leader])
            fleet.signal(away, signal.SIGSTOP); mail.append(leave_mail(fleet)); fill(fleet, leader, 11000); time.sleep(n % 2 * 4)
            fleet.signal(away, signal.SIGCONT); fill(fleet, leader, 1500 * (1 - n % 2)); time.sleep(3); need(fleet.serving(), "down"); mail.append(leave_mail(fleet))
        results = [collect(fleet, *it, 8) for it in mail]; warnings(fleet)
        return any(it != (3, [], True) for it in results) or any("is replaced" in fleet.log(it) for it in fleet.stores), results
main({"backup": backup, "flips": flips, "snapshots": snapshots})
