#!/usr/bin/env python3
"""London's only relay is full. For about 3 s the other relays don't hear it, while parties do. 16 WebRTC calls are dialled
meanwhile, and Paris and Rome admit and carry them. Then the cut heals, and those calls are watched for 10 s. That is done three
times. With `both-ways` it does not hear them either. A party gives up each candidate that answers 403, as Chromium does.
Control: each cut lasts 10 s, so that the full relay's refusals have ended when it heals."""
# ruff: noqa: B023  # Each closure here is meant for the round of its loop that is running.

import time

from icewan import E, call, mint, stall, watch_self
from rig.base import CONTROL, named_case, need, play, say
from rig.stock import loop, now
from rig.wan import Wan

FULL, HOME = "london/0", ("london", "london")


def gives_up(party):
    handle, party.refusals = party.handle, []

    def wrapped(data, source, at):
        handle(data, source, at)
        if data[:2] == b"\x01\x11" and source in party.candidates:
            party.candidates.remove(source)
            party.answered.pop(source, None)
            party.select()
            party.refusals.append(party.names[source])

    party.handle = wrapped
    return party


def story():
    both = named_case({"one-way": False, "both-ways": True})
    fleet = Wan(["london mbps=10"] + ["paris", "rome"] * 2, ms=lambda a, b: E("MS", 10), access=5)
    time.sleep(2)

    def new(kbps):
        return mint(fleet, *HOME, "--video-kbps", kbps)

    def dialled(credentials, pps=0):
        return [gives_up(it) for it in call(fleet, credentials, HOME, pps)]

    fillers = {kbps: [new(kbps) for _ in range(12)] for kbps in (1000, 200)}
    rounds = {lasts: [new(300) for _ in range(16)] for lasts in (3.0, 2.8, 3.1)}
    watch_self()
    for kbps, those in fillers.items():
        for it in those:
            a, b = dialled(it, 90 if kbps > 500 else 0)
            if not (loop.run(2.5, lambda: len(b.ages) > 5) and a.edge() == FULL):
                a.close(), b.close()
                break
    others, began, flowing, ended, longest = [it for it in fleet.n if it != FULL], now(), 0, 0, 0
    for lasts, credentials in rounds.items():
        t, heal, calls = now(), fleet.cut([FULL], others, both), []
        loop.run(lasts - 2.5)
        for it in credentials:
            calls.append(dialled(it))
            loop.run(0.11)
        loop.run(t + (10 if CONTROL else lasts) - now())
        up = [(it, it[0].edge()) for it in calls if all(p.heard(now() - 0.5) > 15 and p.edge() != FULL for p in it)]
        healed = now()
        heal()
        loop.run(10)
        for (a, b), edge in up:
            flowing, longest = flowing + 1, max(longest, a.gap(healed), b.gap(healed))
            if not (a.heard(now() - 5) and b.heard(now() - 5)):
                ended += 1
                say(
                    f"{edge} had carried {len(a.ages)} packets; silent from {a.ages[-1][0] - healed:.2f} s after the heal; 403 from {a.refusals}; {len(a.candidates)} candidates left"
                )
        [p.close() for it in calls for p in it]
        loop.run(3)
    need(flowing, "no call was admitted elsewhere")
    need(stall(began) < 0.3, "the checker stalled")
    return (
        longest > 1,
        f"{ended} of {flowing} calls that had been flowing ended for good when the cut healed; the longest gap was {longest:.2f} s",
    )


play(story)
