"""A cell and its proxies are upgraded from $V0_2_0.

under-calls  One host at a time, while calls talk and leave mail. Every acknowledged message must come once and in order.

Control: nothing is upgraded.
"""

import os
import threading
import time
from typing import Any

from rig.stores import CONTROL, Fleet, collect, leave_mail, main, need, until

WELL: tuple[int, list[str], bool] = (3, [], True)


def replace(fleet: Any, names: list[str], program: str | None) -> None:
    for name in names:
        fleet.kill(name)
        fleet.start(name, program=program)
        need(fleet.serving(), f"{name} did not return")
        time.sleep(3)


def talk(senders: list[Any], stop: threading.Event, said: list[str]) -> None:
    while not stop.wait(0.25):
        said.append(f"message {len(said)}")
        for sender in senders:
            sender.send(said[-1:])


def under_calls() -> tuple[bool, str]:
    released = os.environ["V0_2_0"]
    with Fleet() as fleet:
        fleet.start(*fleet.address, program=released)
        need(fleet.serving(), "the fleet did not start")
        time.sleep(4)
        left = leave_mail(fleet)
        calls = [fleet.mint() for _ in range(8)]
        senders = [fleet.join(a, state=n % 2 == 0) for n, (a, _) in enumerate(calls)]
        receivers = [fleet.join(b) for _, b in calls[:4]]
        said: list[str] = []
        talking = threading.Thread(target=talk, args=(senders, stop := threading.Event(), said), daemon=True)
        talking.start()
        replace(fleet, fleet.stores + fleet.relays, released if CONTROL else None)
        stop.set()
        talking.join()
        until(lambda: all(it.told() == len(said) for it in senders), 60)
        acked = [it.told() for it in senders]
        # These messages are now only in the cell.
        for sender in senders[4:]:
            sender.kill()
        receivers += [fleet.join(b) for _, b in calls[4:]]
        is_whole = until(lambda: all(it.got() == said for it in receivers), 90)
        errors, earlier = [error for it in senders + receivers for error in it.errors()], collect(fleet, *left)
        got = [len(it.got()) for it in receivers]
        seen = f"of {len(said)} each, acknowledged {acked}, delivered {got}; errors: {errors}; earlier mail: {earlier}"
        return not is_whole or min(acked) < len(said) or bool(errors) or earlier != WELL, seen


main({"under-calls": under_calls})
