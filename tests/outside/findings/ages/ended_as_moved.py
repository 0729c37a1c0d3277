"""ended_as_moved.py [--control]: with no fault, the record of a finished WebRTC call says that the call goes on.

One party is on TCP, 2 to 8 ms from its site. Its connection to its best candidate is not ready for the first check, so the second
candidate answers first. The control has that party on UDP.
"""

import collections
import json

from rig.base import CONTROL, need, play
from rig.stock import loop
from stock_world import Browser, World


def story():
    with World(("london", "paris", "madrid"), 2) as w:
        parties = []
        for number in range(48):
            ours, theirs = w.call("london", "paris")
            a, b = Browser(ours, w.host("london")), Browser(theirs, w.host("paris", 1 + number % 4), "udp" if CONTROL else "tcp")
            a.begin(b), b.begin(a), parties.extend([a, b]), loop.run(0.13)
        loop.run(6)
        need(all(len(it.got) > 100 for it in parties), "a call did not connect")
        [it.close() for it in parties]
        loop.run(30)
        records = [json.loads(it) for it in w.run("trace", "--log", *(f"{w.home(it)}/log" for it in w.hosts)).splitlines()]
        found = collections.Counter((it["is_complete"], *(side["ending"] for side in it["parties"])) for it in records)
        return not all(it["is_complete"] for it in records), f"(is_complete, endings): {dict(found)}"


play(story)
