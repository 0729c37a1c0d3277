#!/usr/bin/env python3
"""London's only link is to Paris. Paris's relays lose all other relays; callers reach everything. The Paris party's fallback site is London,
so the call can go on there. The London party's is Berlin. In the control it is Paris."""
from rig.wan import *
L, P, B, M = "london", "paris", "berlin", "madrid"
def story():
    f = Wan([L+" at=51,0"]*2+[P+" at=48,2"]*2+[B+" at=52,1"]*2+[M+" at=40,-3"], links=[(L, P), (P, B), (P, M), (B, M)])
    away = lambda edges, home: [site(it["name"]) for it in edges if site(it["name"]) != home][0]
    calls = [f.call(L, P, where=lambda a, b: (away(a, L), away(b, P)) == (P if CONTROL else B, L)) for _ in range(3)]
    if {answer(it) for it in calls} != {"admitted"}: raise SetUp("not admitted")
    say([[e["name"] for e in it.edges] for it in calls[0]])
    time.sleep(5); since = time.time()
    f.cut(f.at(P), [it for it in f.n if it not in f.at(P)]); time.sleep(20)
    gaps = [max(a.gap(since), b.gap(since)) for a, b in calls]
    return max(gaps) > 1.5, f"longest silences in 20 s: {gaps}, at {[(a.edge(), b.edge()) for a, b in calls]}"
main(story)
