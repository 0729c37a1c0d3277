"""In a quiet cell that packs, with a short memory_s, a follower restarts. It then takes an expiry for a theft, and the cell is in doubt.

restart   About three minutes. --control restarts nothing.
"""

import time

from mailrig import Cell
from rig.base import CONTROL, need
from rig.stores import main, until


def case():
    with Cell(store_keys={"shelve_above": 0}, limits={"retention_s": 5, "memory_s": 1}) as fleet:
        fleet.start_all()

        def leave():
            sender = fleet.join(fleet.call("--valid-s", 60)[0])
            sender.send(["ring"])
            until(lambda: sender.told() or sender.errors(), 15)
            return sender

        began = time.time()
        while time.time() < began + 46:
            need((sender := leave()).told() and sender.hang_up(), "no mail was left")
            time.sleep(2)
        need(until(lambda: fleet.census()["ledgers"] == 0, 30, 0.5), "nothing was packed")
        time.sleep(max(3, began + 63 - time.time()))
        def clock():
            return fleet.keys(fleet.stores[0], b"k")
        before = clock()
        until(lambda: clock() != before, 35, 0.3)  # The cell's clock now moves every 30 s.
        time.sleep(21)
        follower = next(it for it in fleet.stores[1:] if it != fleet.leader())
        if not CONTROL:
            fleet.kill(follower)
            fleet.start(follower)
            need(fleet.serving(), "the follower did not return")
        time.sleep(18)  # The next step of that clock expires some of the calls.
        sender, alarms = leave(), [it for it in fleet.stores if "the cell has lost mail" in fleet.log(it)]
        return not sender.told(), f"a new call's message is acknowledged: {bool(sender.told())}; errors {sender.errors()}; a theft is reported by {alarms}"


main({"restart": case})
