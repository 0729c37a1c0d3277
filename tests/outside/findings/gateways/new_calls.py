"""Some of Paris's relays have lost their way to London. Calls between the two are then placed, one at a time.

    new_calls.py SIZES LOST        as in lost_link.py.  --control: nothing is cut
"""
import time
from rig.base import CONTROL, WORDS, until
from rig.relays import Fleet, main

CALLS, PATIENCE_S = 12, 8
SIZES, LOST = ([int(it) for it in word.split(",")] for word in WORDS)


def place(fleet):
    """How long it took until both were heard, or None."""
    began, call = time.time(), fleet.call("london", "paris")
    is_heard = until(lambda: all(party.hears(0) for party in call), PATIENCE_S)
    took = round(time.time() - began, 1)
    for party in call:
        party.is_muted = True
        if not is_heard:
            party.show()
        party.kill()
    time.sleep(0.7)
    return took if is_heard else None


def story():
    fleet = Fleet([site for site, size in zip(["london", "paris", "madrid"], SIZES, strict=False) for _ in range(size)])
    time.sleep(3)
    if not CONTROL:
        fleet.cut([f"paris/{it}" for it in LOST], fleet.at("london"))
    time.sleep(8)
    waits = [place(fleet) for _ in range(CALLS)]
    return None in waits, f"{waits.count(None)} of {CALLS} calls were not heard within {PATIENCE_S} s: {waits}"


main(story)
