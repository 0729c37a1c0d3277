"""A site fails, with one follower store and one proxy. The operator removes the dead proxy. A minute later the two stores that are
left restart their etcd, and the cell is down.

down   --control leaves the dead proxy listed.
"""

import itertools
import threading
import time

from mailrig import Cell
from rig.base import CONTROL, need
from rig.stores import main, until


def case():
    with Cell(sites=("london", "paris"), store_sites=("london", "london", "paris"), tls=True) as fleet:
        fleet.start_all()
        fleet.run("publish", "--wait")
        sender, sent = fleet.join(fleet.call()[0]), []

        def talk():
            while sender.is_running() and len(sent) < 1000:
                sent.append(time.time())
                sender.send(["ring"])
                time.sleep(0.2)

        threading.Thread(target=talk, daemon=True).start()
        need(until(lambda: sender.told() > 5, 30), "nothing is acknowledged")
        fleet.kill("paris-1", "store-0-2")
        time.sleep(8)  # Any election is over.
        began = time.time()
        if not CONTROL:
            del fleet.lines["paris-1"]
            fleet.apply()
            fleet.run("publish")
        time.sleep(90)
        def gaps(times):
            return max(later - earlier for earlier, later in itertools.pairwise([began, *(it for it in times if it > began), time.time()]))
        pause, stall = gaps(it["at"] for it in sender.saw("acked")), gaps(list(sent))
        need(stall < 2, f"this script stood still for {stall:.1f} s")
        restarts = [name for name in fleet.stores[:2] if "certificate is revoked" in fleet.log(name)]
        return pause > 3, f"with one follower down nothing was acknowledged for {pause:.1f} s; restarted: {restarts}; the sender paused {stall:.1f} s at most"


main({"down": case})
