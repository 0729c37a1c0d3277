"""Some of Paris's relays lose their way to London, and nothing else, under calls between the two.

    lost_link.py SIZES LOST [OLD]

SIZES is the number of relays at London, Paris and Madrid, as 2,4 or 2,4,2. LOST is Paris's relays, as 0,1.
OLD is those of Paris's relays that run $V_BF85ED7C.  --control: nothing is cut
"""
import os
import time
from rig.base import CONTROL, WORDS, start_process, until
from rig.relays import Fleet, main

CALLS = 10
SIZES, LOST, OLD = ([int(it) for it in word.split(",") if it] for word in [*WORDS, ""][:3])


class MixedFleet(Fleet):
    def start(self, name):
        if name not in [f"paris/{it}" for it in OLD]:
            return super().start(name)
        command = [os.environ["V_BF85ED7C"], "relay", "--config", self.folder(name) + "/relay.toml"]
        self.relays[name] = start_process(command, stderr=open(self.folder(name) + "/log", "a"))


def story():
    fleet = MixedFleet([site for site, size in zip(["london", "paris", "madrid"], SIZES, strict=False) for _ in range(size)])
    parties = [party for _ in range(CALLS) for party in fleet.call("london", "paris")]
    until(lambda: all(party.hears(0) > 100 for party in parties), 30, "the calls")
    time.sleep(2)
    began = time.time()
    if not CONTROL:
        fleet.cut([f"paris/{it}" for it in LOST], fleet.at("london"))
    time.sleep(12)
    gaps = sorted(party.gap(began) for party in parties)
    heard = sorted(party.hears(time.time() - 4) for party in parties)
    numbers = [[number for _, _, number in party.heard[0]] for party in parties]
    repeats = sum(len(it) - len(set(it)) for it in numbers)
    return gaps[-1] > 1 or heard[0] < 170 or repeats, f"longest gaps {gaps[-6:]}; least heard of the last 200 {heard[:6]}; {repeats} repeats"


main(story)
