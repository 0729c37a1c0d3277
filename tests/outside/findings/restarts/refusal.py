"""A call that was never admitted meets a full link. Each party has rung alone once, and was killed. A rings again, and then B joins again.
B's last run has no state. The cell stands still for 0.7 s as B joins.
both: as said. --control: B has no earlier run.     calm: the cell does not stand still.
"""
import signal
import time

from rig.base import CONTROL, named_case, need, say, until
from rig.clocks import Fleet, Party, brief, main


def story(stalls):
    fleet = Fleet(["london", "london", "paris", "paris"], "--link-mbps", 4, cell=True)
    fleet.call("--video", talks=True)
    files = fleet.mint("--video")
    for file in files[: 2 - CONTROL]:
        first = Party(file, state=True)
        time.sleep(3), first.kill()
        need(not first.saw("refused", "admitted"), f"it was not alone: {brief(first)}")
        time.sleep(35)
    a = Party(files[0], state=True)
    time.sleep(3)
    need(not a.saw("refused", "admitted"), f"A was not alone: {brief(a)}")
    stalls and fleet.signal(signal.SIGSTOP, *fleet.stores)
    b, since = Party(files[1]), time.time()
    time.sleep(0.7), fleet.signal(signal.SIGCONT, *fleet.stores)
    until(lambda: a.ended() and b.ended(), 100)
    say("A:", brief(a)), say("B:", brief(b))
    need(not a.saw("admitted"), "the link was not full")
    told = [[round(it["at"] - since, 1) for it in party.saw("refused")] for party in (a, b)]
    return not all(told), f"in 100 s, A was told `refused` at {told[0]} and ended {a.ended()}; B at {told[1]}, and ended {b.ended()}"


main(named_case({"both": lambda: story(True), "calm": lambda: story(False)}))
