"""The one-file mailbox is copied while its relay is stopped, and later put back. In between, a receiver collects twenty messages,
and their sender sees them acknowledged. The receiver then joins again without state, with a window of 4.

hung-up  both parties had hung up, and ended settled
killed   the sender had hung up, and the receiver's process was killed

With WHOLE=1 its note goes back with it, as when a whole disk does.

The control restarts the relay with its present file.
"""

import os

from rig.base import CONTROL, need, shutil, time
from rig.stores import Fleet, main, until

RELAY, BODIES = "london-0", [f"message {n}" for n in range(1, 21)]


def restart(fleet, meanwhile):
    fleet.running[RELAY].terminate()
    fleet.running.pop(RELAY).wait()
    meanwhile()
    fleet.start(RELAY)
    need(fleet.serving(), "the relay did not return")
    time.sleep(2)


def story(hangs_up):
    with Fleet(stores=0) as fleet:
        fleet.start_all()
        names = ["mail.redb", "mail.redb.reached"] if "WHOLE" in os.environ else ["mail.redb"]
        files = [(fleet.home(RELAY) / name, fleet.folder / name) for name in names]
        a, b = fleet.mint()
        sender = fleet.join(a)
        sender.send(BODIES)
        time.sleep(5)
        restart(fleet, lambda: [shutil.copy(file, backup) for file, backup in files])
        first = fleet.join(b, "--window", "4")
        need(until(lambda: first.got() == BODIES and sender.told() == 20, 20), "the messages were not acknowledged")
        time.sleep(3)
        if not hangs_up:
            first.kill()
        need(sender.hang_up(), "the sender did not end")
        need(not hangs_up or (first.ended(20) or {}).get("settled"), "the receiver did not end settled")
        restart(fleet, lambda: CONTROL or [shutil.copy(backup, file) for file, backup in files])
        second = fleet.join(b, "--window", "4")
        until(lambda: second.got() == BODIES or second.saw("ended"), 10)
        ended = second.hang_up() or {}
        unmarked = sum(not it.get("may_be_repeat") for it in second.saw("control"))
        seen = f"{len(second.got())} of 20 acknowledged messages came again, {unmarked} of them unmarked"
        return unmarked, f"{seen}; errors {second.errors()}; settled: {ended.get('settled')}"


main({"hung-up": lambda: story(True), "killed": lambda: story(False)})
