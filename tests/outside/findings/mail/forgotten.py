"""In a crowded cell, a party that joins again 13 minutes after both have hung up is told that mail may be lost.

soon   The tokens last a minute. It takes 14 minutes. --control mints them for an hour.
"""

import time

from mailrig import Cell
from rig.base import CONTROL, need
from rig.stores import main, until


def case():
    with Cell(store_keys={"shelve_above": 0}) as fleet:
        fleet.start_all()
        a, b = fleet.call("--valid-s", 3600 if CONTROL else 60)
        caller, callee = fleet.join(a, state=True), fleet.join(b, state=True)
        need(until(lambda: caller.saw("admitted") and callee.saw("admitted"), 25), "the call did not begin")
        need(caller.hang_up()["settled"] and callee.ended(30)["settled"], "the call did not end settled")
        time.sleep(780)
        again = fleet.join(b, state=True)
        ended = need(again.ended(70), "the second run did not end")
        return bool(again.errors()) or not ended["settled"], f"13 minutes after the hang-up: errors {again.errors()}, settled {ended['settled']}"


main({"soon": case})
