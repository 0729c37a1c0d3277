#!/usr/bin/env python3
"""denial_untold.py killed|paused|cell: A's user is denied in an admitted call. Is B told within 20 s?

killed, paused: A's process is, just before the denial. cell: the stores are paused. --control: no fault.
"""

import signal
import time

from rig.clocks import CONTROL, WORDS, Fleet, brief, main, say, until


def is_told(fleet, how, number):
    a, b = fleet.call("--users", f"alice{number}", f"bob{number}", talks=True)
    a.say("hi")
    until(lambda: a.last("delivered"), 30, "delivery")
    time.sleep(2)
    if how == "killed":
        a.kill()
    elif how == "paused":
        a.pause()
    elif how == "cell":
        fleet.signal(signal.SIGSTOP, *fleet.stores)
    fleet.run("deny", "--user", f"alice{number}")
    refusals = until(lambda: b.saw("refused"), 20)
    b.tell(hangup=True)
    time.sleep(2)
    if how == "paused":
        a.wake()
    elif how == "cell":
        fleet.signal(signal.SIGCONT, *fleet.stores)
    ending = b.ended(75)
    say("B:", brief(b))
    return [it["reason"] for it in refusals] == ["denied"] and ending == {"reason": "refused", "settled": True}


def story():
    how, fleet = "none" if CONTROL else WORDS[0], Fleet(cell=True)
    untold = sum(not is_told(fleet, how, number) for number in range(3))
    return untold, f"{how}: {untold} of 3 other parties were not told of the denial"


main(story)
