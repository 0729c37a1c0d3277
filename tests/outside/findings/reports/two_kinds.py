"""With PYTHONPATH=tests. No fault. A scripted stream is like probes on RTX: small packets 10 ms apart, and every thirtieth of 900 bytes. Control: all have 900."""

import itertools
import json

from rig.base import CONTROL, need, play
from rig.stock import Fleet, Ice, connected, loop, pair
from rig.streams import stream


def story():
    with Fleet() as fleet:
        credentials, count = fleet.call("london", "paris", "--video"), itertools.count(1)
        a, b = connected(pair(*map(Ice, credentials)))
        stream(a, kind=96, hz=90000, ms=10, size=lambda: 900 if CONTROL or next(count) % 30 == 0 else 100)
        loop.run(10)
        a.is_ready = b.is_ready = lambda: False
        loop.run(0.3)
        a.close(), b.close()
        for _ in range(20):
            loop.run(3)
            if "parties" in (record := json.loads(fleet.run("trace", credentials[0]["call"], "--json"))):
                break
        video = need(record.get("parties"), "no record")[1]["at_edge"]["video"]
        return video["lost"] > 5, f"B got {len(b.seen)} of {len(a.sent)}; blame {record['blame']}; video {video}"


play(story)
