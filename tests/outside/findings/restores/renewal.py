"""A cell that may have lost mail, and `meshline renew`.

power-cut  Every store and relay loses power. Mail must flow all the same, and be acknowledged again after the renewal. Control: the relays keep their power.
snapshots  After a renewal every disk goes back to a snapshot from seconds before it, the operator's too. The cell is renewed again. Control: nothing goes back.
paused     One proxy is paused through a snapshot, a call and the restore of all other hosts. Control: nothing goes back.
"""

import shutil
import signal
import time
import urllib.request
from pathlib import Path
from typing import Any

from rig.stores import CONTROL, Fleet, collect, leave_mail, main, need, until
from two_versions import cp

WELL: tuple[int, list[str], bool] = (3, [], True)


def in_doubt(fleet: Any) -> list[bool]:
    pages = [urllib.request.urlopen(f"http://{fleet.address[it]}:9400/metrics").read().decode() for it in fleet.relays]
    return ['meshline_mailbox_in_doubt{cell="0"} 1' in page for page in pages]


def renew(fleet: Any) -> str:
    said: str = fleet.renew()
    need(until(lambda: not any(in_doubt(fleet)), 10), f"the cell is still in doubt: {said}")
    return said


def restart(fleet: Any, names: list[str]) -> None:
    fleet.kill(*names)
    fleet.start(*names)
    need(fleet.serving(), "the fleet did not come back")
    if set(fleet.relays) <= set(names):
        need(until(lambda: all(in_doubt(fleet)), 15), "no proxy raised the alert")


def is_told(outcome: tuple[int, list[str], bool]) -> bool:
    return bool(outcome[1]) and not outcome[2]


def power_cut() -> tuple[bool, str]:
    with Fleet() as fleet:
        fleet.start_all()
        before = leave_mail(fleet)
        restart(fleet, fleet.stores if CONTROL else list(fleet.address))
        # This sender has gone before its receiver comes, so the cell must carry its mail.
        a, b = fleet.mint()
        sender = fleet.join(a)
        sender.send(before[0])
        time.sleep(5)
        acked = sender.told()
        sender.kill()
        said = renew(fleet)
        earlier, meanwhile = collect(fleet, *before), collect(fleet, before[0], b)
        later = collect(fleet, *leave_mail(fleet))
        if CONTROL:
            is_right = earlier == meanwhile == WELL and "no cell is in doubt" in said
        else:
            is_right = all(it[0] == 3 and is_told(it) for it in (earlier, meanwhile)) and not acked
        seen = f"messages, errors, settled before the cut: {earlier}; in doubt: {meanwhile}; renewed: {later}"
        return not is_right or later != WELL, seen


def snapshot(fleet: Any) -> Path:
    """Of the operator's folder, which has every host's in it."""
    for name in fleet.address:
        fleet.signal(name, signal.SIGSTOP)
    cp(fleet.out, copy := fleet.folder / "snapshot")
    for name in fleet.address:
        fleet.signal(name, signal.SIGCONT)
    return Path(copy)


def snapshots() -> tuple[bool, str]:
    with Fleet() as fleet:
        fleet.start_all()
        restart(fleet, list(fleet.address))
        copy = snapshot(fleet)
        renew(fleet)
        mail = leave_mail(fleet)
        if not CONTROL:
            fleet.kill(*fleet.address)
            cp(copy, fleet.out)
            restart(fleet, list(fleet.address))
            renew(fleet)
        outcome, later = collect(fleet, *mail, 5), collect(fleet, *leave_mail(fleet))
        seen = f"3 were acknowledged; messages, errors, settled: {outcome}; of a later call: {later}"
        return outcome[0] < 3 and outcome[2] or later != WELL, seen


def paused() -> tuple[bool, str]:
    with Fleet(relays=3) as fleet:
        fleet.start_all()
        asleep = next(it for it in fleet.relays if "[[mailbox]]" in fleet.file(it).read_text())
        others = [it for it in fleet.address if it != asleep]
        copy = snapshot(fleet)
        fleet.signal(asleep, signal.SIGSTOP)
        time.sleep(2)
        mail = leave_mail(fleet)
        fleet.kill(*others)
        for name in [] if CONTROL else others:
            shutil.rmtree(fleet.home(name))
            cp(copy / name, fleet.home(name))
        fleet.signal(asleep, signal.SIGCONT)
        restart(fleet, others)
        outcome = collect(fleet, *mail, 5)
        return outcome[0] < 3 and not is_told(outcome), f"3 were acknowledged; messages, errors, settled: {outcome}"


main({"power-cut": power_cut, "snapshots": snapshots, "paused": paused})
