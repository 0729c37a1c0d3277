"""A cell and its proxies are upgraded from $RELEASED.

under-calls  One host at a time, while calls talk and leave mail. Every acknowledged message must come once and in order.
straggler    The cell has shelved a call's ledger, and then all relays are rolled back. They must not take the call for a new one.

Control: nothing is upgraded, or rolled back.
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
    released = os.environ["RELEASED"]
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


def straggler() -> tuple[bool, str]:
    with Fleet(store_keys={"shelve_above": 0}) as fleet:
        fleet.start_all()
        bodies, credential = leave_mail(fleet)
        need(until(lambda: fleet.keys(fleet.stores[0], b"s"), 60, 1), "nothing was shelved")
        early = 0, False
        if not CONTROL:
            replace(fleet, fleet.relays, os.environ["RELEASED"])
            receiver = fleet.join(credential)
            time.sleep(5)
            ended = receiver.hang_up(10)
            early = len(receiver.got()), bool(ended and ended["settled"])
            receiver.kill()
            replace(fleet, fleet.relays, None)
        outcome, later = collect(fleet, bodies, credential), collect(fleet, *leave_mail(fleet))
        seen = f"messages and settled through released relays: {early}; then: {outcome}; a later call: {later}"
        return early != (0, False) or outcome != WELL or later != WELL, seen


main({"under-calls": under_calls, "straggler": straggler})
