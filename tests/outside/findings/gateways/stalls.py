"""Relays are paused for 120 ms in turn, under calls with video. Then a new call is placed.

    stalls.py [OLD]        OLD is the relays that run $V_BF85ED7C, as paris/0,london/1.  --control: none is paused
"""
import os
import signal
import time
from rig.base import CONTROL, WORDS, start_process, until
from rig.relays import VIDEO, Fleet, main

OLD = "".join(WORDS).split(",")


class MixedFleet(Fleet):
    def start(self, name):
        if name not in OLD:
            return super().start(name)
        command = [os.environ["V_BF85ED7C"], "relay", "--config", self.folder(name) + "/relay.toml"]
        self.relays[name] = start_process(command, stderr=open(self.folder(name) + "/log", "a"))


def story():
    fleet = MixedFleet(["london", "london", "paris", "paris"])
    parties = [party for _ in range(4) for party in fleet.call("london", "paris", ["--video"], video_size=1000)]
    until(lambda: all(party.hears(0, VIDEO) > 100 for party in parties), 30, "the calls")
    began = time.time()
    for name in [*fleet.ip] * 3 * (not CONTROL):
        fleet.signal(name, signal.SIGSTOP), time.sleep(0.12), fleet.signal(name, signal.SIGCONT), time.sleep(1)
    call = fleet.call("london", "paris")
    is_heard = until(lambda: all(party.hears(0) for party in call), 3)
    gaps = [max(party.gap(began, medium) for party in parties) for medium in (0, VIDEO)]
    return max(gaps) > 1 or not is_heard, f"longest gaps of audio and video {gaps}; the new call was heard: {is_heard}"


main(story)
