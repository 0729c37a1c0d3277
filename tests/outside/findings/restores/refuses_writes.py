"""The store that the proxies list first is paused while calls make 11,000 writes. The calls end, and it resumes. No disk is touched, and all settings are the defaults.
Then a receiver comes for mail that was acknowledged before, and a new call sends. The control pauses no store. --fill makes the writes faster, without calls.
"""
from rig.stores import *

def paused():
    with Fleet() as fleet:
        fleet.start_all()
        bodies, credential = leave_mail(fleet)
        first, second, _ = fleet.stores
        if fleet.leader() == first:  # It is to be a follower.
            fleet.signal(first, signal.SIGSTOP); time.sleep(4); fleet.signal(first, signal.SIGCONT); time.sleep(2)
        need(fleet.serving() and fleet.leader() != first, "it still leads")
        CONTROL or fleet.signal(first, signal.SIGSTOP)
        time.sleep(5)
        (fill if "--fill" in sys.argv else other_calls)(fleet, second, 11_000)
        time.sleep(15)
        fleet.signal(first, signal.SIGCONT)
        time.sleep(15); need(fleet.serving(), "not all serve")
        status = fleet.etcd(first, "maintenance/status")
        say("commit and applied index:", status["raftIndex"], status["raftAppliedIndex"])
        receiver, sender, began = fleet.join(credential), fleet.join(fleet.mint()[0]), time.time()
        sender.send(["new"])
        is_well = until(lambda: receiver.got() == bodies and sender.told(), int(os.environ.get("PATIENCE", 60)))
        return not is_well, (f"after {time.time() - began:.0f} s the receiver has {len(receiver.got())} of 3, and the new message is {'' if sender.told() else 'not '}acknowledged;"
                             f" serving {[fleet.serves(it) for it in fleet.stores]}")

main({"paused": paused})
