"""Relays are killed. Those that are left still have half of the voters, so they must admit calls and keep the old ones.

    survivors.py SIZES KILLED

SIZES is the number of relays at London, Paris and Madrid, as 2,2. KILLED is their names, as london/1,paris/0.
A call within London is placed 0.3, 3 and 12 s after the kill.  --control: none is killed
"""
import time
from rig.base import CONTROL, WORDS, until
from rig.relays import Fleet, main

PATIENCE_S = 4


def story():
    sizes = map(int, WORDS[0].split(","))
    fleet = Fleet([site for site, size in zip(["london", "paris", "madrid"], sizes, strict=False) for _ in range(size)])
    old = fleet.call("london", "london")
    until(lambda: all(party.hears(0) > 150 for party in old), 30, "the first call")
    calls = [fleet.call("london", "london", start=False) for _ in range(3)]
    for name in WORDS[1].split(",") * (not CONTROL):
        fleet.kill(name)
    began, waits = time.time(), []
    for after, call in zip([0.3, 3, 12], calls, strict=True):
        time.sleep(max(began + after - time.time(), 0))
        for party in call:
            party.start()
    time.sleep(PATIENCE_S)
    for a, _ in calls:
        waits.append(round(a.heard[0][0][0] - a.started, 2) if a.heard[0] else [it["reason"] for it in a.got("refused")])
    gap = max(party.gap(began) for party in old)
    is_late = any(isinstance(it, list) or it > PATIENCE_S for it in waits)
    return is_late or gap > 1, f"the new calls were heard after {waits} s; the old one's longest gap was {gap} s"


main(story)
