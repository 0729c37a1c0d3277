"""Someone with a proxy's access to etcd deletes all mail. Its receiver must be told.

at-once: just after it was acknowledged. restarted: after each store has restarted, so that none saw it written. Control: nothing is deleted."""
import time

from rig.base import CONTROL, need
from rig.stores import Fleet, collect, leave_mail, main


def story(restarts: bool) -> tuple[bool, str]:
    with Fleet() as fleet:
        fleet.start_all()
        mail = leave_mail(fleet)
        for name in fleet.stores * restarts:
            fleet.kill(name)
            fleet.start(name)
            need(fleet.serving(), "the store did not return")
        if not CONTROL:
            fleet.etcd(fleet.leader(), "kv/deleterange", key="bQ==", range_end="bg==")
        time.sleep(0.5)
        got, errors, settled = collect(fleet, *mail, 5)
        is_right = got == 3 and settled and not errors if CONTROL else errors and not settled
        return not is_right, f"3 acknowledged, {got} delivered, errors {errors}, settled {settled}"


main({"at-once": lambda: story(False), "restarted": lambda: story(True)})
