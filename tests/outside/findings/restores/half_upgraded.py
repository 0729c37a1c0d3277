"""The stores are upgraded from $RELEASED, and the relays not yet. Then every host goes back to a snapshot.

The snapshot is older than `longest_outage_s`, by which the released stores told a loss. Control: the stores are not upgraded.
"""

import os
import signal
import time

from rig.stores import CONTROL, Fleet, collect, leave_mail, main, need
from two_versions import cp


def restore() -> tuple[bool, str]:
    released = os.environ["RELEASED"]
    stores = released if CONTROL else None
    with Fleet(store_keys={"longest_outage_s": 10}) as fleet:
        fleet.start(*fleet.address, program=released)
        need(fleet.serving(), "the fleet did not start")
        time.sleep(4)
        for name in fleet.stores:
            fleet.kill(name)
            fleet.start(name, program=stores)
            need(fleet.serving(), f"{name} did not return")
        for name in fleet.address:
            fleet.signal(name, signal.SIGSTOP)
        cp(fleet.out, snapshot := fleet.folder / "snapshot")
        for name in fleet.address:
            fleet.signal(name, signal.SIGCONT)
        mail = leave_mail(fleet)
        time.sleep(20)
        fleet.kill(*fleet.address)
        cp(snapshot, fleet.out)
        fleet.start(*fleet.stores, program=stores)
        fleet.start(*fleet.relays, program=released)
        need(fleet.serving(), "the fleet did not come back")
        time.sleep(15)  # A check is said to end within 10 s.
        outcome = collect(fleet, *mail, 5)
        return outcome[0] < 3 and not outcome[1], f"3 were acknowledged; messages, errors, settled: {outcome}"


main({"restore": restore})
