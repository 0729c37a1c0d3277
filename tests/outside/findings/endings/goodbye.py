"""A hangs up while the cell is down, and is killed soon after. It joins again without state, and sends. No message may follow `peer_hung_up`.
old: B runs $BEFORE. kill: the stores are killed, not paused. away: B is paused once it has been told, until after the cell is back.
leaves: the later run hangs up after its message, as a piped `connect` does."""
import signal
import time

from rig.base import WORDS, say
from rig.clocks import OLD, Fleet, Party, brief, main, together


def story():
    fleet, delays = Fleet(cell=True), [0.01, 0.02, 0.05, 0.1, 0.2, 0.4, 0.8, 2]
    files = [fleet.mint() for _ in delays]
    calls = [(delay, Party(a), Party(b, program=OLD if "old" in WORDS else None)) for delay, (a, b) in zip(delays, files, strict=True)]
    time.sleep(4), fleet.kill(*fleet.stores) if "kill" in WORDS else fleet.signal(signal.SIGSTOP, *fleet.stores)

    def leave(call):
        delay, a, b = call
        a.tell(hangup=True), time.sleep(delay), a.kill(), time.sleep(6)
        "away" in WORDS and b.pause()
        again = Party(a.credential)
        again.say("late")
        "leaves" in WORDS and again.tell(hangup=True)
        return again

    later = together(leave, calls)
    time.sleep(2), fleet.start(*fleet.stores) if "kill" in WORDS else fleet.signal(signal.SIGCONT, *fleet.stores)
    time.sleep(17), [b.wake() for *_, b in calls], time.sleep(8)
    for (delay, _, b), again in zip(calls, later, strict=True):
        say(delay, brief(again), "|", brief(b))
    bad = [delay for delay, _, b in calls if b.saw("peer_hung_up") and b.saw("control", since=b.saw("peer_hung_up")[0]["at"])]
    return bad, f"a message followed with kills after {bad} s"


main(story)
