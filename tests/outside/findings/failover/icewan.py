"""The rig's ICE parties (as Chromium does it) on the rig's wide-area network, for the cases beside this file."""

import json
import os

from rig import stock
from rig.base import say
from rig.stock import Ice, loop, now
from rig.wan import site


def E(key, default):
    return type(default)(os.environ.get(key, default))


late = []  # When this checker was over 50 ms late, and by how much.


def watch_self():
    last = [now()]

    def tick():
        if now() - last[0] > 0.06:
            late.append((last[0], now() - last[0]))
        last[0] = now()

    loop.every(0.01, tick)


def stall(since):
    return round(max([0] + [it for at, it in late if at >= since]), 2)


def mint(fleet, a, b, *options):
    return [json.load(open(it)) for it in fleet.mint(a, b, *options)]


def dial(fleet, credential, where):
    """A party that is at the site `where`."""
    k = next(fleet.ids) % 199 + 1
    credential = json.loads(json.dumps(credential).replace("10.1.0.", f"10.1.{k}."))
    party = Ice(credential, address=("10.2.255.1", 0))
    party.host, party.where, party.edges = 55 + k, where, [it["name"] for it in credential["edges"]]
    for name in fleet.n:
        fleet.set([party], [name], True, ms=fleet.access + fleet.between(where, site(name)), loss=0, kbps=0)
    party.trail = []

    def note():
        if party.edge() and (not party.trail or party.trail[-1][1] != party.edge()):
            party.trail.append((now(), party.edge()))
        return party.is_open

    loop.every(0.02, note)
    return party


def call(fleet, credentials, where, video_pps=0):
    return stock.pair(*(dial(fleet, it, at) for it, at in zip(credentials, where, strict=False)), video_pps)


def trail(party, since, most=8):
    before = [it for at, it in party.trail if at <= since][-1:]
    after = [f"{it}@{at - since:.2f}" for at, it in party.trail if at > since]
    return " ".join(before + after[:most]) + (f" ...{len(after)} moves" if len(after) > most else "")


def lost(party, since, until):
    """The share of what was sent to `party` in that time that it never got."""
    sent = [n for n, at in enumerate(party.peer.sent) if since <= at < until]
    return round(sum(n not in party.seen for n in sent) / max(len(sent), 1), 2)


def wrong(parties):
    return {
        "twice": sum(len(p.duplicates) for p in parties),
        "foreign": sum(len(p.foreign) for p in parties),
        "late": sum(age > 0.4 for p in parties for _, age in p.ages),
    }


def report(calls, since, until, bar=0.3):
    for n, (a, b) in enumerate(calls):
        gaps = [round(p.gap(since, until), 2) for p in (a, b)]
        losses = [lost(p, since, until - 0.5) for p in (a, b)]
        if max(gaps) > bar or max(losses) > 0.03 or a.duplicates or b.duplicates:
            say(
                f"call {n} {a.where}-{b.where}: gaps {gaps} lost {losses} twice {len(a.duplicates)},{len(b.duplicates)} | A {trail(a, since)} | B {trail(b, since)}"
            )
    return [round(max(p.gap(since, until) for p in it), 2) for it in calls]
