"""turn_late_rtcp.py [--control]: through TURN, RTCP that is first in a stalled uplink is delivered late.

The sender is on TCP, talks, and answers challenges. Its server is cut off from it for 1 s, just as it sends a report.
In the control a packet of audio comes before that report.
"""

from rig.base import CONTROL, play
from rig.stock import loop
from stock_world import KINDS, RTCP, World, talk, turn_call


def story():
    with World(("london", "paris"), 1) as w:
        a, b = talk(*turn_call(w, ("london/0", w.host("london"), "tcp"), ("paris/0", w.host("paris"), "udp")))
        for _ in range(5):
            loop.run(4)
            loop.run(1, lambda: a.out[-1][1] == RTCP), loop.run(0.11)
            heal = w.cut([a.ip], ["london/0"])
            loop.run(0.05 * CONTROL)
            a.write(RTCP, b"\x80\xc8\0\6" + a.ssrcs[0].to_bytes(4), 70)
            loop.run(1), heal()
        loop.run(3)
        ages = [(KINDS[a.out[index][1]], round(at - a.out[index][0], 2)) for at, _, index, _ in b.got]
        late = [it for it in ages if it[1] > 0.4]
        return late, f"of {len(ages)} packets these came late: {late}"


play(story)
