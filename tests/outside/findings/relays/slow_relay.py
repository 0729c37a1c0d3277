#!/usr/bin/env python3
"""One of London's three relays grows slow: all that it sends takes MS (450) longer. The control kills it instead.
`relays`: only what it sends to other relays. `callers`: only what it sends to callers."""
from rig.wan import *
MS = int(next((it for it in WORDS if it.isdigit()), 450))

def story():
    f = Wan(["london"] * 3 + ["paris"] * 2 + ["berlin"] * 2)
    first = lambda name: lambda a, b: a[0]["name"] == name
    calls = [f.call("london", "paris", where=first(f"london/{n // 2}")) for n in range(6)]
    if (said := {answer(it) for it in calls}) != {"admitted"}:
        raise SetUp(said)
    time.sleep(6)
    began, everyone = time.time(), [it for call in calls for it in call]
    if CONTROL:
        f.kill("london/0")
    else:
        for to in list(f.n) * ("callers" not in WORDS) + everyone * ("relays" not in WORDS):
            f.set(["london/0"], [to], ms=MS + (f.between("london", site(to)) if isinstance(to, str) else f.access + f.between("london", to.home)))
    for _ in range(8):
        since = time.time(); time.sleep(5)
        say([(a.edge(), a.hears(since), b.hears(since)) for a, b in calls])
    "-v" in WORDS and [it.show(began) for it in calls[0]]
    gaps = [(a.gap(began), b.gap(began)) for a, b in calls]
    return max(map(max, gaps)) > 1, f"longest silences in 40 s, of A and B: {gaps}"
main(story)
