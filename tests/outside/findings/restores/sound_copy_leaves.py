"""One follower's database has one flipped bit, in a ledger. The other follower, whose disk is sound, is paused for a while.

paused   Only that. The control does not pause it. election_ms = 150 makes the hashes be compared every 90 s (--defaults: 600 s).
         --calls makes the writes during the pause with real calls.
"""
from rig.stores import *

def paused():
    election = 1000 if "--defaults" in sys.argv else 150
    with Fleet(store_keys={"election_ms": election}) as fleet:
        fleet.start_all()
        bodies, credential = leave_mail(fleet)
        leader = fleet.leader()
        bad, away = [name for name in fleet.stores if name != leader]
        key = next(key for key in fleet.keys(leader) if len(key) == 10 and key[-1] == 0)
        CONTROL or fleet.signal(away, signal.SIGSTOP)
        (other_calls if "--calls" in sys.argv else fill)(fleet, leader, 11_000)
        time.sleep(6)
        need(fleet.leader() == leader, "the leader changed")
        "--sound" in sys.argv or flip(fleet, bad, b"\x0a\x0a" + key, 6)
        need("--sound" in sys.argv or key not in fleet.keys(bad), "the bit was not flipped")
        say("flipped one bit on", bad)
        fleet.signal(away, signal.SIGCONT)
        receiver = None
        def copies():
            def one(name):
                try: return "sound" if key in fleet.keys(name) else "DAMAGED"
                except OSError: return "down"
            return {name: one(name) for name in fleet.stores}
        time.sleep(10); say(copies())
        until(lambda: set(copies().values()) == {"sound"}, 0.75 * election, 1)
        say(after := copies(), "serving", [fleet.serves(it) for it in fleet.stores], "is_copy", [fleet.report(it).get("is_copy") for it in fleet.stores])
        receiver = fleet.join(credential)
        until(lambda: receiver.got() == bodies, 20)
        for name in fleet.stores:
            say(name, *sorted({line.split(" ", 1)[1][:210] for line in fleet.log(name).splitlines() if "WARN" in line}), sep="\n   ")
        return receiver.got() != bodies, f"3 acknowledged, the receiver got {len(receiver.got())}, errors {receiver.errors()}; {after}"

main({"paused": paused})
