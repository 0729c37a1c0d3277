#!/usr/bin/env python3
"""London has eight relays. One that is a gateway to Paris, and no call's edge or standby, grows slow: all that it sends takes 450 ms longer.
The control kills it instead."""
from rig.wan import *

def story():
    f = Wan(["london"] * 8 + ["paris"] * 4 + ["berlin"] * 4)
    crossing = lambda name: sum(it["mbps"] for it in f.ask(name)["trunks"] if "paris" in it["peer"])
    first = [f.call("london", "paris") for _ in range(8)]
    time.sleep(4)
    edges = {a.edge() for a, _ in first}
    slow = max(f.at("london"), key=lambda it: (not f.ask(it)["leader"], crossing(it)))
    for call in first:
        for party in call:
            party.is_muted = True
            party.tell(hangup=True)
    calls = [f.call("london", "paris", where=lambda a, b: slow not in [it["name"] for it in a]) for _ in range(10)]
    if (said := {answer(it) for it in calls}) != {"admitted"}:
        raise SetUp(said)
    time.sleep(4), say(slow, "sends", crossing(slow), "Mbit/s to Paris")
    began = time.time()
    if CONTROL:
        f.kill(slow)
    else:
        for to in f.n:
            f.set([slow], [to], ms=450 + f.between("london", site(to)))
    for _ in range(8):
        since = time.time(); time.sleep(5)
        say([(a.hears(since), b.hears(since)) for a, b in calls])
    gaps = [(a.gap(began), b.gap(began)) for a, b in calls]
    return max(map(max, gaps)) > 1, f"longest silences in 40 s, of A and B: {gaps}"
main(story)
