"""tcp_way_home.py [--control]: once its relay is back, a WebRTC party on TCP is drawn home, and is then unheard for seconds.

London's relay is cut off from its callers for 3 s, and later 6 s, while their calls ring. The calls connect by way of Paris.
The control has those callers on UDP.
"""

from rig.base import CONTROL, play, say
from rig.stock import loop, now
from stock_world import Browser, World


def story():
    with World(("london", "paris"), 1, stretch=2) as w:
        worst = []
        for seconds in 3, 6:
            ringing = []
            for _ in range(10):
                ours, theirs = w.call("london", "paris")
                ringing.append((Browser(ours, w.host("london", 10), "udp" if CONTROL else "tcp"), theirs)), loop.run(0.2)
            loop.run(5)
            heal = w.cut(["london/0"], [a.ip for a, _ in ringing])
            loop.run(0.7)
            calls = [(a, Browser(theirs, w.host("paris"))) for a, theirs in ringing]
            [(a.begin(b), b.begin(a)) for a, b in calls]
            loop.run(seconds - 0.7), heal()
            healed = now()
            loop.run(22)
            worst += (gaps := [round(b.silence(healed), 2) for _, b in calls])
            say(f"after a cut of {seconds} s:", gaps, w.metrics("london/0", "late"))
            [it.close() for call in calls for it in call]
        return max(worst) > 1, f"{sum(it > 1 for it in worst)} of {len(worst)} were unheard for over 1 s, up to {max(worst)} s"


play(story)
