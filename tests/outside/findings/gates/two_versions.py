"""Stock calls with video between a site of this program and one of $V_BF85ED7C. Each relay is paused for 120 ms in turn.

With --control all relays run this program.
"""
import os

from rig.base import CONTROL, play
from rig.stock import Fleet, Ice, Turn, connected, loop, now, pair


class MixedFleet(Fleet):
    def launch(self, name):
        super().launch(name, os.environ["V_BF85ED7C"] if name.startswith("paris") and not CONTROL else None)


def story():
    with MixedFleet(relays=2) as fleet:
        parties = []
        for index, protocol in enumerate(["udp", "tcp", "udp", "tcp"]):
            parties += pair(*(Turn(fleet, f"{site}/{index // 2}", protocol) for site in ("london", "paris")), video_pps=60)
            parties += pair(*(Ice(it, protocol) for it in fleet.call("london", "paris", "--video")), video_pps=60)
        connected(parties)
        loop.run(3)
        began, before = now(), [len(it.sent) for it in parties]
        for name in [*fleet.hosts] * 2:
            fleet.pause(name, 0.12)
            loop.run(2)
        ended, after = now(), [len(it.sent) for it in parties]
        loop.run(1)
        due = [(it.peer, index) for it, *ends in zip(parties, before, after, strict=True) for index in range(*ends)]
        lost = sum(index not in receiver.seen for receiver, index in due)
        wrong = sum(len(it.duplicates + it.foreign + it.altered) + sum(age > 0.4 for _, age in it.ages) for it in parties)
        gap = max(it.gap(began, ended) for it in parties)
        return wrong or gap > 1 or lost > len(due) / 50, f"of {len(due)} packets {lost} were lost; {wrong} were late, repeated or another's; the longest gap was {gap:.2f} s"


play(story)
