"""Runs a trial once for each seed, each on a new fleet. `SEEDS=20..40` chooses others than the case's own."""
import os
import random
import shutil
from collections.abc import Callable
from pathlib import Path
from typing import Any

from rig.base import say
from rig.stores import Fleet

Trial = Callable[[Any, random.Random], str | None]


def campaign(trial: Trial, count: int) -> tuple[bool, str]:
    """A trial returns what went wrong. With `FAILED=FOLDER`, the logs of such a trial are kept there."""
    first, end = map(int, os.environ.get("SEEDS", f"0..{count}").split(".."))
    failed = []
    for seed in range(first, end):
        with Fleet() as fleet:
            try:
                fault = trial(fleet, random.Random(seed))
            except Exception as error:
                fault = f"it did not finish: {error!r}"
            say(f"seed {seed}: {'FAILED, ' + fault if fault else 'held'}")
            if fault:
                failed.append(seed)
            if fault and "FAILED" in os.environ:
                for log in fleet.folder.glob("*.log"):
                    shutil.copy(log, Path(os.environ["FAILED"]) / f"{seed}-{log.name}")
    return bool(failed), f"{end - first - len(failed)} of {end - first} held; failed: {failed}"
