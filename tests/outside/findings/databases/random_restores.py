"""200 restores by the runbook, from one to three backups, with clocks up to 2 s apart and pauses as the stores start.
The cell must deliver the backup's mail, tell of the loss, and acknowledge new calls. Control: no pauses, and right clocks."""
import os
import random
import shutil
import signal
import sys
import time
from pathlib import Path
from typing import Any

from campaign import campaign
from cells import copy, stop
from rig.base import CONTROL, need
from rig.stores import collect, leave_mail, main, until

sys.path.append(str(Path(__file__).parent.parent / "restores"))
from two_versions import clocks


def pause_at_random(fleet: Any, chance: random.Random) -> None:
    """Pauses a gate, or a gate and its etcd, again and again until all three serve."""
    for _ in range(0 if CONTROL else 12):
        time.sleep(chance.uniform(0, 0.5))
        process, send = fleet.running[chance.choice(fleet.stores)].pid, chance.choice([os.kill, os.killpg])
        send(process, signal.SIGSTOP)
        time.sleep(chance.uniform(0, 1.2))
        send(process, signal.SIGCONT)
        if all(map(fleet.serves, fleet.stores)):
            return


def trial(fleet: Any, chance: random.Random) -> str | None:
    clock, wrapper = clocks(fleet)
    fleet.start_all()
    kept, saved = leave_mail(fleet), chance.sample(fleet.stores, chance.randint(1, 3))
    for name in saved:
        stop(fleet, name)
        copy(fleet.data(name), fleet.folder / name)
        fleet.start(name)
        need(fleet.serving(), "the store did not return")
    _, lost = leave_mail(fleet)
    stop(fleet, *fleet.stores)
    for name in fleet.stores:
        shutil.rmtree(fleet.data(name))
        if name in saved:
            (fleet.folder / name).rename(fleet.data(name))
        clock(name, 0 if CONTROL else chance.randint(-1, 1))
        fleet.start(name, wrapper=wrapper(name))
    pause_at_random(fleet, chance)
    if not fleet.serving(None, 90):
        return f"from backups of {saved}, only {list(filter(fleet.serves, fleet.stores))} serve"
    fleet.renew()
    receivers = fleet.join(kept[1]), fleet.join(lost)
    until(lambda: receivers[0].got() == kept[0] and receivers[1].errors(), 20)
    later = collect(fleet, *leave_mail(fleet))
    if receivers[0].got() == kept[0] and receivers[1].errors() and later == (3, [], True):
        return None
    return f"of the backup: {receivers[0].got()}; told of the loss: {receivers[1].errors()}; a later call: {later}"


main({"all": lambda: campaign(trial, 200)})
