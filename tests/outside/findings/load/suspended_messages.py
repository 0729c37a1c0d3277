"""A lone relay with 120 audio calls is left a sixth of the time that it needs, and suspends most of them.
Does the newest call keep its control messages? With --control the relay keeps its core.
"""
import collections
import os
import time

from crowd import Crowd, core_used, lane_threads, metrics, spare_core, starve
from rig.base import CONTROL, named_case, need
from rig.relays import Fleet, main, until


def story():
    part, core = named_case({"stall": 1 / 6}), spare_core()
    fleet = Fleet(["london"])
    crowd, [lane] = Crowd(fleet), lane_threads(fleet.relays["london/0"])
    os.sched_setaffinity(lane, [core]), time.sleep(3)
    need(len(crowd.fill("london", "london", most=120)) == 120, "120 calls"), time.sleep(2)
    a, b = fleet.call("london", "london")
    until(lambda: a.got("admitted"), 5, "the newest call")
    end = starve(lane, core, 0.5 if CONTROL else core_used(lane, 2) * part, 40)
    CONTROL and end()
    sent, suspended, waits = [], [], []
    for number in range(12):
        sent.append(time.time()), a.tell(send=str(number)), time.sleep(2)
        page = metrics(fleet, "london/0")
        suspended.append(page.get('lane_suspended_ratio{lane="0"}', 0)), waits.append(page.get('lane_input_wait_seconds{lane="0"}', 0))
    end(), until(lambda: len(b.got("control")) == len(sent), 10)
    delays = [round(it["at"] - sent[int(it["body"])], 1) for it in b.got("control")]
    reasons = dict(collections.Counter(it["reason"] for it in a.got("interrupted")))
    return len(delays) < len(sent) or max(delays) > 8, f"{sorted(suspended)[6]:.0%} of calls were suspended, and input waited {sorted(waits)[6]:.2f} s; messages took {delays} s; interruptions: {reasons}"


main(story)
