"""No fault. A client of ICE sends one stream with a clock of 1 kHz, and its last mile has an RTT of RTT_MS, half each way.

steady: a packet every 20 ms.     text: one every 300 ms, as RFC 4103 has it.     Control: the clock is 48 kHz.
"""
import os

from rig.base import CONTROL
from rig.stock import Fleet, Ice, loop, main
from rig.streams import TurnAsPion, TurnWithIce, join, queued, stream

RTT = int(os.environ.get("RTT_MS", 250)) / 1000


def story(every_ms):
    with Fleet() as fleet:
        calls = {}
        for kind in Ice, TurnWithIce, TurnAsPion:
            for _ in range(2):
                a, b = join(*(map(Ice, fleet.call("london", "paris")) if kind is Ice else (kind(fleet, it) for it in fleet.hosts)))
                calls.setdefault(kind.__name__, []).append((a, b))
        for a, b in sum(calls.values(), []):
            a.send, a.handle = (queued(it, lambda _: RTT / 2) for it in (a.send, a.handle))
            stream(a, kind=98, hz=48000 if CONTROL else 1000, ms=every_ms), stream(b)
        loop.run(10)
        first = {a: len(a.sent) for a, _ in sum(calls.values(), [])}
        loop.run(15)
        sent = {a: range(n, len(a.sent)) for a, n in first.items()}
        loop.run(1)
        lost = {name: [round(100 * sum(n not in b.seen for n in sent[a]) / len(sent[a])) for a, b in it] for name, it in calls.items()}
        return any(n > 1 for it in lost.values() for n in it), f"% lost: {lost}"


main({"steady": lambda: story(20), "text": lambda: story(300)})
