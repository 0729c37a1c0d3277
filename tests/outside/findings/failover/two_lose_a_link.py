#!/usr/bin/env python3
"""London has 2 relays, Paris 4 and Rome 2, all meshed. Two of Paris's relays lose the way to London, and nothing else.
Their siblings still reach London, and so does Rome. The calls are watched for 15 s. Control: only one of the two loses it.
Cases: webrtc, library."""

import json
import time

from icewan import call, report, stall, watch_self
from rig import relays, stock
from rig.base import CONTROL, named_case, need, play, say, until
from rig.stock import loop, now
from rig.wan import Wan

CUT, CALLS = ["paris/1", "paris/3"], 20


def start():
    fleet = Wan(["london"] * 2 + ["paris"] * 4 + ["rome"] * 2, ms=lambda a, b: 5, access=10)
    time.sleep(2)
    credentials = []
    while len(credentials) < CALLS:
        files = fleet.mint("london", "paris")
        if json.load(open(files[1]))["edges"][0]["name"] in CUT:
            credentials.append(files)
    return fleet, credentials


def cut(fleet):
    fleet.cut(fleet.at("london"), CUT[:1] if CONTROL else CUT)
    return now()


def verdict(gaps, ends):
    long = [it for it in gaps if it > 1]
    return (
        bool(long),
        f"{len(long)} of {CALLS} calls at those relays were silent for over 1 s: {long}; {ends} still were at the end; the longest gap was {max(gaps)} s",
    )


def webrtc():
    fleet, credentials = start()
    watch_self()
    calls = [call(fleet, [json.load(open(it)) for it in files], ("london", "paris")) for files in credentials]
    stock.connected(sum(calls, []))
    loop.run(5)
    t = cut(fleet)
    loop.run(15)
    gaps = report(calls, t, now(), bar=1)
    need(stall(t) < 0.3, "the checker stalled")
    return verdict(gaps, sum(not all(p.heard(now() - 2) for p in it) for it in calls))


def library():
    import threading

    [threading.Thread(target=it, daemon=True).start() for it in (relays.speak, relays.listen)]
    fleet, credentials = start()
    calls = [[fleet.party(*it) for it in zip(files, ("london", "paris"), strict=False)] for files in credentials]
    for a, b in calls:
        a.other, b.other = b, a
    until(lambda: all(p.hears(0) > 25 for it in calls for p in it), 30, "media")
    time.sleep(5)
    t = cut(fleet)
    time.sleep(15)
    for a, b in calls:
        if max(a.gap(t), b.gap(t)) > 1:
            say(f"A at {a.edge()} heard a gap of {a.gap(t)} s, and B at {b.edge()} one of {b.gap(t)} s")
    return verdict([max(p.gap(t) for p in it) for it in calls], sum(not all(p.hears(now() - 2) for p in it) for it in calls))


play(lambda: named_case({"webrtc": webrtc, "library": library})())
