"""Video calls join one relay, which has a core of its own, with their cameras off. Then all send the video that they reserved.
Nothing fails. Has the lane kept to its limit of 74% busy? With --control they send it from the start. It needs five quiet cores.
"""
import os
import time

from crowd import Crowd, core_used, lane_threads, metrics, spare_core
from rig.base import CONTROL, named_case, play, say
from rig.relays import Fleet


def story():
    kbps, offered = named_case({"video": (int(os.environ.get("KBPS", 8000)), int(os.environ.get("CALLS", 130)))})
    core = spare_core()
    fleet = Fleet(["london"], "--relay-mbps", 10000)
    crowd, [lane] = Crowd(fleet), lane_threads(fleet.relays["london/0"])
    os.sched_setaffinity(lane, [core]), time.sleep(6)
    for _ in range(offered):
        crowd.place("london", "london", kbps, 0.85 if CONTROL else 0), time.sleep(0.1)
    time.sleep(3)
    calls = crowd.up()
    say(len(calls), "admitted; the lane takes", round(core_used(lane, 1), 2))
    [call.order("r", side, 0, 0.85) for call in calls for side in (0, 1)]
    time.sleep(1)
    before, busy, overloads = crowd.count(), [], 0
    for _ in range(16):
        time.sleep(0.5)
        page = metrics(fleet, "london/0")
        busy.append(page['lane_busy_ratio{lane="0"}'])
        overloads += page['lane_overloaded{lane="0"}']
    after, busy = crowd.count(), sorted(busy)[8]
    sent, got = (sum(after[it][side][n] - before[it][side][n] for it in before for side in (0, 1)) for n in (2, 3))
    say("the checker's longest stall:", max([0] + [length for _, length in crowd.stalls]))
    overflows = page['lane_overflows_total{lane="0"}']
    return busy > 0.85 and len(calls) == offered, f"{len(calls)} of {offered} calls were admitted; the lane was then {busy:.0%} busy, overloaded in {overloads:.0f} of 16 readings, its socket dropped {overflows:.0f} datagrams, and {max(0, 1 - got / sent):.1%} of video was lost"


play(story)
