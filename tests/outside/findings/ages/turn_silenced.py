"""A TURN client whose timestamps are exact loses its allocation after a fault of its last mile.

no-checks: it ignores unsigned requests, as pion does, and its peer checks only at the start, as GStreamer does.
    Its uplink has a queue of 0.7 s that loses half, for 15 s.                           Control: the peer checks each second.
no-ice: it has no ICE, and the same uplink.                                              Control: for 6 s.
"""

import random

from rig.base import CONTROL
from rig.stock import REFRESH, Fleet, Turn, attribute, connected, loop, main, now, stun
from rig.streams import TurnAsPion, TurnWithIce, join, queued, stream


class TurnAsGstreamer(TurnWithIce):
    def begin_checks(self):
        for delay in 0.1, 0.2:
            loop.at(now() + delay, lambda: self.put(stun(1, attribute(6, b"a:b"), b"password")))


def story(kind, peer, seconds):
    with Fleet() as fleet:
        a, b = join(kind(fleet, "london/0"), peer(fleet, "paris/0"))
        stream(a), stream(b)
        connected([a, b])
        loop.run(3)
        began, send = now(), queued(a.send, lambda t: max(0, min(t, 0.7, seconds + 0.7 - t)))
        a.send = lambda data: (0.7 < now() - began < seconds and random.random() < 0.5) or send(data)
        loop.run(seconds + 15)
        heard = [it.heard(now() - 1) for it in (a, b)]
        return min(heard) < 25, f"15 s after the fault they hear {heard} packets a second; Refresh gets {a.ask(REFRESH)[0]}; {fleet.metrics('london/0', 'silenced')}"


main(
    {
        "no-checks": lambda: story(TurnAsPion, TurnWithIce if CONTROL else TurnAsGstreamer, 15),
        "no-ice": lambda: story(Turn, Turn, 6 if CONTROL else 15),
    }
)
