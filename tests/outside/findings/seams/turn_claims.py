"""Every new TURN call is announced to every relay of both its sites, again and again, though it continues no other call.

    fanout   30 new calls between two relays, at sites of $RELAYS relays each (12). Counts the signals that the other relays handle.

With --control no call is placed. The bug shows if a relay with no part in a call handles over two signals for it.
"""
import json
import os

from rig.base import CONTROL
from rig.stock import Fleet, Turn, connected, loop, main, now, pair

RELAYS, CALLS = int(os.environ.get("RELAYS", 12)), 30


def fanout():
    with Fleet(relays=RELAYS) as fleet:
        others = [name for name in fleet.hosts if not name.endswith("/0")]
        def count():
            return {name: json.loads(fleet.admin(name, "/v1/status"))["counters"]["signals"] for name in fleet.hosts}

        def during(work):
            before, began = count(), now()
            work()
            loop.run(began + 8 - now())
            after = count()
            return sorted(after[name] - before[name] for name in others)[len(others) // 2]

        def place():
            parties = [pair(Turn(fleet, "london/0"), Turn(fleet, "paris/0")) for _ in range(0 if CONTROL else CALLS)]
            connected(sum(parties, []))

        loop.run(5)
        idle, busy = during(lambda: 0), during(place)
        each = (busy - idle) / CALLS
        return each > 2, f"the median bystander handled {idle} signals in 8 idle s, and {busy} with {CALLS} new calls: {each:.1f} a call, or {each * len(others):.0f} over {len(others)} bystanders"


main({"fanout": fanout})
