"""A proxy is removed while one store is paused, for 15 s. When that store goes on, the other two must not restart etcd together.

    paused   their restarts must be a second apart, and nothing may then go unacknowledged for over 3 s

With --control the relay that is removed is no proxy.
"""

import itertools
import os
import re
import signal
import threading
import time
from datetime import datetime

from rig.base import BEGAN, CONTROL, need, until
from rig.hosts import Fleet
from rig.upkeep import Party, main

PAUSED = "store-0-0"


def restarts(fleet, name):
    return [datetime.fromisoformat(it).timestamp() for it in re.findall(r"(?m)^(\S+) .*certificate is revoked", fleet.log(name))]


def story(folder):
    fleet = Fleet(folder)
    for name in ("london/0", "london/1", "paris/0", "dublin/0", "dublin/1"):
        fleet.add(name)
    for node, site in enumerate(("london", "london", "paris")):
        fleet.add(f"store-0-{node}", f"{site} store=0")
    fleet.write()
    fleet.up(patience_s=90)
    time.sleep(3)
    fleet.op("publish", "--wait")
    sender, sent = Party(fleet.mint("ringing", "dublin", "london")[0]), []

    def talk():
        while True:
            sent.append(time.time() - BEGAN)
            sender.write(send="ring")
            time.sleep(0.2)

    threading.Thread(target=talk, daemon=True).start()
    until(lambda: sender.acked() > 5, 30, "acknowledgements")
    os.killpg(fleet.running[PAUSED].pid, signal.SIGSTOP)
    time.sleep(3)
    del fleet.hosts[removed := "dublin/1" if CONTROL else "london/1"]
    fleet.write()
    need(fleet.op("publish").returncode == 0, "the removal was not confirmed")
    fleet.stop(removed)
    time.sleep(12)
    began = time.time() - BEGAN
    os.killpg(fleet.running[PAUSED].pid, signal.SIGCONT)
    time.sleep(25)

    def longest(times):
        times = [began, *(it for it in times if it > began), time.time() - BEGAN]
        return max(later - earlier for earlier, later in itertools.pairwise(times))

    pause, stall = longest(it["at"] for it in sender.saw("acked")), longest(list(sent))
    need(stall < 1, f"this script stood still for {stall:.1f} s")
    times = {name: [round(it - BEGAN - began, 2) for it in restarts(fleet, name)] for name in fleet.stores()}
    are_together = any(abs(a - b) < 1 for a in times["store-0-1"] for b in times["store-0-2"])
    return are_together or pause > 3, f"nothing was acknowledged for {pause:.1f} s; each store restarted etcd so long after the pause: {times}"


main(story)
