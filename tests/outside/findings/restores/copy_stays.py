"""One bit flips on the leader's disk, and it restarts. A sound follower is paused, and gets its snapshot.
history: the bit is in the key `h`. After 35 s mail is left, the damaged store is stopped, and the receiver comes. Control: no flip.
ledger:  the bit is in a ledger's key. No store is stopped. Control: no flip."""
from rig.stores import *
def run(case):
    with Fleet(store_keys={"election_ms": 300}) as fleet:
        fleet.start_all(); first = leave_mail(fleet); time.sleep(1)
        bad = fleet.leader(); away, sound = [it for it in fleet.stores if it != bad]
        key = b"h" if case == "history" else next(k for k in fleet.keys(bad) if len(k) == 10 and k[-1] == 0)
        fleet.kill(bad)
        CONTROL or flip(fleet, bad, bytes([10, len(key)]) + key, 2 if case == "history" else 6)
        fleet.start(bad); need(fleet.serving(), "no cell")
        status = lambda it: fleet.etcd(it, "maintenance/status")["header"]
        if (leader := fleet.leader()) != bad: fleet.etcd(leader, "maintenance/transfer-leadership", targetID=status(bad)["member_id"])
        fleet.signal(away, signal.SIGSTOP); fill(fleet, bad, 11000); time.sleep(3); need(fleet.leader() == bad, "another leader"); fleet.signal(away, signal.SIGCONT)
        time.sleep(int(os.environ.get("WAIT", 35))); mail = leave_mail(fleet); time.sleep(1)
        for role, name in ("damaged", bad), ("copy", away), ("sound", sound):
            try: state = status(name)["revision"], len(fleet.keys(name)), fleet.keys(name, b"h")
            except OSError: state = "down"
            say(role, fleet.serves(name), state, *sorted({l.split(" ", 1)[1][:150] for l in fleet.log(name).splitlines() if " WARN " in l}), sep="\n   ")
        if case == "ledger": result = collect(fleet, *first, 12); return result != (3, [], True), result
        early = collect(fleet, *first, 8); was_up = fleet.serves(away)
        if was_up: fleet.kill(bad); time.sleep(2)
        result = collect(fleet, *mail, 12)
        sender = fleet.join(fleet.mint()[0]); sender.send(["new"]); acked = until(sender.told, 8)
        return result[0] < 3 or early != (3, [], True), f"first call {early}; copy stayed {was_up}; two serve: {fleet.serves(away) and fleet.serves(sound)}; later call {result}; a new message acked: {bool(acked)}"
main({it: lambda it=it: run(it) for it in ("history", "ledger")})
