"""One bit flips in one stopped store's database, in the key of the latest proxy stamp (`w<name>`). The store starts again, and calls go on.
The control flips a bit in a ledger's key. So does a run with a program that has no stamps. election_ms = 150: hashes are compared after 15 s, and then every 90 s.
After that another store is stopped for a while (it could as well be replaced), and a receiver collects mail.
"""
from rig.stores import *

def stamp():
    with Fleet(store_keys={"election_ms": 150}) as fleet:
        fleet.start_all()
        leave_mail(fleet); time.sleep(5)
        bad = next(name for name in fleet.stores if name != fleet.leader())
        last = fleet.keys(bad, b"w").get(b"w")
        key = b"w" + last[:8] if last and not CONTROL else next(key for key in fleet.keys(bad) if len(key) == 10)
        fleet.kill(bad); flip(fleet, bad, bytes([10, len(key)]) + key, 6); fleet.start(bad)
        need(fleet.serving() and key not in fleet.keys(bad, key[:1]), "the bit was not flipped")
        def state():
            with contextlib.suppress(OSError):
                return {name: (int(fleet.etcd(name, "maintenance/status")["header"]["revision"]), len(fleet.keys(name))) for name in fleet.stores}
        mail = [leave_mail(fleet) for _ in range(3)]
        say("revision and keys:", state())
        is_replaced = bool(fleet.logs(bad, "differs from the other two", 0, 0) or until(lambda: fleet.logs(bad, "differs from the other two"), 130, 1))
        need(fleet.serving(), "the cell does not serve")
        mail = [leave_mail(fleet) for _ in range(2)]
        say("revision and keys:", after := state(), "warnings:", sum(fleet.log(name).count("WARN") for name in fleet.stores))
        other = next(name for name in fleet.stores if name not in (bad, fleet.leader()))
        fleet.kill(other); time.sleep(2)
        receiver = fleet.join(mail[0][1])
        until(lambda: receiver.got() == mail[0][0], 20)
        serving = [name for name in fleet.stores if fleet.serves(name)]
        return not is_replaced or len(receiver.got()) < 3, f"replaced={is_replaced}; {after}; with {serving} serving the receiver got {len(receiver.got())} of 3"

def spreads():
    """Long after the flip, the damaged store happens to lead, and a sound one is paused for 16,000 writes."""
    with Fleet(store_keys={"election_ms": 300}) as fleet:
        fleet.start_all()
        leave_mail(fleet); time.sleep(5)
        bad = next(name for name in fleet.stores if name != fleet.leader())
        last = fleet.keys(bad, b"w").get(b"w")
        key = b"w" + last[:8] if last and not CONTROL else next(key for key in fleet.keys(bad) if len(key) == 10)
        fleet.kill(bad); flip(fleet, bad, bytes([10, len(key)]) + key, 6); fleet.start(bad)
        need(fleet.serving(), "no cell")
        mail = [leave_mail(fleet) for _ in range(2)]
        time.sleep(40)  # The first comparison is after 30 s.
        for _ in range(12):
            if (leader := fleet.leader()) == bad: break
            fleet.signal(leader, signal.SIGSTOP); time.sleep(2); fleet.signal(leader, signal.SIGCONT); time.sleep(1); fleet.serving()
        need(fleet.leader() == bad, "it never led")
        away = next(name for name in fleet.stores if name != bad)
        count = lambda: {name: len(fleet.keys(name)) for name in fleet.stores if fleet.serves(name)}
        say("keys", count())
        fleet.signal(away, signal.SIGSTOP); fill(fleet, bad, 16_000); time.sleep(2); fleet.signal(away, signal.SIGCONT)
        time.sleep(10); fill(fleet, bad, 1); time.sleep(10)  # A later write keeps the bug of refuses_writes.py out of this.
        say("keys", after := count())
        results = [collect(fleet, *it) for it in mail]
        for name in fleet.address:
            say(name, *sorted({line.split(" ", 1)[1][:170] for line in fleet.log(name).splitlines() if "WARN" in line}), sep="\n   ")
        return any(got < 3 for got, _, _ in results), f"3 acknowledged in each of two calls; got, errors, settled: {results}; keys {count()}"

main({"stamp": stamp, "spreads": spreads})
