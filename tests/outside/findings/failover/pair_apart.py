#!/usr/bin/env python3
"""Tokyo and Paris have two relays each, 65 ms apart, and 16 WebRTC calls between them. Tokyo's two relays lose each other for 12 s.
Both still reach Paris and every party. A call counts as restored if it gets 90% of its audio from 1 s after the cut.
Control: no cut."""

import time

from icewan import E, call, lost, mint, stall, watch_self, wrong
from rig import stock
from rig.base import CONTROL, named_case, need, play
from rig.stock import loop, now
from rig.wan import Wan


def story():
    named_case({"long-link": 1})
    fleet = Wan(["tokyo"] * 2 + ["paris"] * 2, ms=lambda a, b: E("MS", 65), access=10)
    time.sleep(2)
    credentials = [mint(fleet, "tokyo", "paris") for _ in range(16)]
    watch_self()
    calls = [call(fleet, it, ("tokyo", "paris")) for it in credentials]
    stock.connected(sum(calls, []))
    loop.run(6)
    t = now()
    CONTROL or fleet.cut(["tokyo/0"], ["tokyo/1"])
    loop.run(12)
    need(stall(t) < 0.3, "the checker stalled")
    losses = [max(lost(p, t + 1, now() - 0.5) for p in it) for it in calls]
    moves = [sum(at > t for at, _ in a.trail) for a, _ in calls]
    bad = sum(it > 0.1 for it in losses)
    return (
        bool(bad),
        f"{bad} of 16 calls lost over 10% of their audio: {losses}; Tokyo's parties changed edge {min(moves)} to {max(moves)} times; {wrong(sum(calls, []))}",
    )


play(story)
