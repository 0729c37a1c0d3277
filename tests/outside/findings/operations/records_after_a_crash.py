#!/usr/bin/env python3
"""The records of 16 WebRTC calls, when london/0 is killed. Control: it is not.

left: their parties leave 3 s apart, 5 s before the kill. Each call must have one whole record, and be usable.
stuck: the A parties never leave their first edge, as aiortc does not. Just the calls that die must be hit and unusable.
"""


from rig.stock import CONTROL, Fleet, Ice, connected, loop, main, now, pair

from rig import call_records


def place(fleet):
    """The A parties, the B parties, and how many of the first are at london/0."""
    calls = [pair(*map(Ice, fleet.call("london", "paris"))) for _ in range(16)]
    connected([it for call in calls for it in call], 40)
    loop.run(5)
    return *zip(*calls, strict=True), sum(a.edge() == "london/0" for a, _ in calls)


def leave(parties, then_s):
    for party in parties:
        party.close()
    loop.run(then_s)


def left():
    with Fleet(relays=2) as fleet:
        callers, callees, struck = place(fleet)
        leave(callees, 3)
        leave(callers, 5)
        if not CONTROL:
            fleet.kill("london/0")
            fleet.launch("london/0")
        loop.run(25)
        records = call_records.records(fleet.folder)
        good = sum(it["is_complete"] and not it["blame"] for it in records)
        return not len(records) == good == 16, f"16 calls have {len(records)} records, {good} of them whole and usable; {struck} were at london/0"


def stuck():
    with Fleet(relays=2) as fleet:
        callers, callees, struck = place(fleet)
        for a in callers:
            a.put = lambda data, a=a, edge=a.selected: a.send(data, edge)
        if not CONTROL:
            fleet.kill("london/0")
        loop.run(10)
        dead = sum(not b.heard(now() - 5) for b in callees)
        assert CONTROL or dead == struck > 0, (dead, struck)
        leave(callers + callees, 25)
        records = call_records.records(fleet.folder)
        blamed = sum(it["is_hit"] and it["blame"] == "overlay" for it in records)
        counted = sum(it.get("calls_hit_total", 0) - it.get("calls_hit_usable_total", 0) for it in map(fleet.metrics, fleet.hosts))
        said = f"{dead} of 16 calls died; {blamed} of {len(records)} records say so, and {counted:.0f} legs are counted as hit and unusable"
        return len(records) != 16 or blamed != dead or counted < dead, said


main({"left": left, "stuck": stuck})
