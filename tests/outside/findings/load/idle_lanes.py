"""A site of two relays with many lanes is filled with video calls, and one relay is killed. Does every call keep its video?
With --control the relays have one lane. The calls are minted until they fall on the first half of the lanes, as they can by chance.
"""
import hashlib
import time

from crowd import Crowd
from rig.base import CONTROL, named_case, need, play
from rig.relays import Fleet


def story():
    lanes, mbps = named_case({"eight": (8, 40), "sixteen": (16, 100)})
    fleet = Fleet([f"{site} lanes={1 if CONTROL else lanes}" for site in ("london", "london", "paris", "paris")], "--relay-mbps", mbps)
    crowd = Crowd(fleet)

    def place(a, b, kbps, share):
        while True:
            if hashlib.sha256((call := crowd.mint(a, b, kbps)).credentials[0]["call"].encode()).digest()[6] < 128:
                return call.join(kbps, share)

    crowd.place = place
    time.sleep(6)
    calls = crowd.fill("london", "paris", 2500, refusals=12)
    time.sleep(3)
    before = sorted(video for _, video in crowd.measure(3).values())
    need(before and before[0] > 2000, f"calls with their video: {before}")
    fleet.kill("london/0"), time.sleep(15)
    after = sorted(video for _, video in crowd.measure(3).values())
    return after[0] < 1500, f"{len(calls)} calls were admitted, and got at least {before[0]} kbit/s of video; 15 s after the kill they got {after}"


play(story)
