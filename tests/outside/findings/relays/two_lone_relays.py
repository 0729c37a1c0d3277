#!/usr/bin/env python3
"""Two sites of one relay each (or SIZE each). London's relay loses its route to Paris: the relay there, and the callers there. London's callers reach both sites.
Party A is in London. In the control party B is."""
from rig.wan import *
def story():
    n = int((WORDS or [1])[0])
    f = Wan(["london"] * n + ["paris"] * n)
    calls = [f.call(*["london", "paris"][::-1 if CONTROL else 1]) for _ in range(3)]
    if {answer(it) for it in calls} != {"admitted"}: raise SetUp("not admitted")
    time.sleep(5); since = time.time()
    f.cut(f.at("london"), f.at("paris") + [it for call in calls for it in call if it.home == "paris"]); time.sleep(20)
    gaps = [max(a.gap(since), b.gap(since)) for a, b in calls]
    return max(gaps) > 1.5, f"longest silences in 20 s: {gaps}, at {[(a.edge(), b.edge()) for a, b in calls]}"
main(story)
