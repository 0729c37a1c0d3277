#!/usr/bin/env python3
"""WebRTC calls run from London, 35 ms from Paris and from Rome, which have three relays each.
lone: London's only relay is killed, and started again at once. Control: it is started again only after 3 s.
site: so are all three of London's relays. Control: the same."""

import time

from icewan import E, call, mint, report, stall, watch_self, wrong
from rig import stock
from rig.base import CONTROL, named_case, need, play
from rig.stock import loop, now
from rig.wan import Wan, site


def story():
    size = named_case({"lone": 1, "site": 3})
    fleet = Wan(["london"] * size + ["paris", "rome"] * E("NEXT", 3), ms=lambda a, b: E("MS", 35), access=10)
    time.sleep(2)
    places = [("london", ("london", "paris")[n % 2]) for n in range(30)]
    credentials = [mint(fleet, *it) for it in places]
    watch_self()
    calls = [call(fleet, *it) for it in zip(credentials, places, strict=False)]
    stock.connected(sum(calls, []))
    loop.run(6)
    need(all(site(a.edge()) == "london" for a, _ in calls), "not all parties are at home")
    t = now()
    [fleet.kill(it) for it in fleet.at("london")]
    loop.run(3 if CONTROL else E("DOWN", 0.0))
    [fleet.start(it) for it in fleet.at("london")]
    loop.run(9)
    gaps = report(calls, t, now(), bar=1)
    need(stall(t) < 0.3, "the checker stalled")
    long = sorted(it for it in gaps if it > 1)
    return (
        bool(long),
        f"{len(long)} of {len(calls)} calls were silent for over 1 s: {long}; the longest gap was {max(gaps)} s; {wrong(sum(calls, []))}",
    )


play(story)
