"""A TURN client's only stream has an exact RTP clock of an unusual rate. Its uplink then has a queue of 1 s, for 7 s.

1000 (as RFC 4103 has), or 96000 or 192000 (as L24 may have).     Control: 48,000.
"""

from rig.base import CONTROL, need
from rig.stock import Fleet, Turn, connected, loop, main
from rig.streams import TurnAsPion, TurnWithIce, join, late, queued, stream, watch_stalls


def story(hertz):
    with Fleet() as fleet:
        calls = {kind.__name__: join(*(kind(fleet, it) for it in fleet.hosts)) for kind in (TurnWithIce, TurnAsPion, Turn)}
        for a, b in calls.values():
            stream(a, hz=48000 if CONTROL else hertz), stream(b)
        connected(sum(calls.values(), []))
        loop.run(12)
        stall = watch_stalls()
        for a, _ in calls.values():
            a.send = queued(a.send, lambda since: float(1 < since < 8))
        loop.run(12)
        need(stall[0] < 0.15, "the checker stood still")
        seen = {name: (len(late(b)), round(max(late(b), default=0), 2)) for name, (_, b) in calls.items()}
        return any(count for count, _ in seen.values()), f"packets that came late, and the greatest age: {seen}"


main({str(it): lambda it=it: story(it) for it in (1000, 96000, 192000)})
