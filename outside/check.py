#!/usr/bin/env python3
"""Checks Meshline's promises from outside, in about four minutes. Exits with 1 if any was broken."""

import argparse
import asyncio
import random
import sys
import tempfile
import time
import traceback
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from judge import Verdicts
from saboteur import sabotage
from stage import Stage
from stories import commands, disks, failures, limits, mayhem, messages, overload, readers, states

LONGEST_FIRST = [
    messages.stores, disks.damaged_disks, failures.one_at_a_time, failures.late_or_twice, messages.parties, disks.another_history,
    mayhem.mayhem, failures.thin_and_far, overload.full_links, overload.full_relays, failures.stopped_while_writing,
    readers.slow_readers, states.state_files, states.not_let_in, limits.limits_of_redb, limits.limits_of_etcd, limits.full_redb, limits.full_etcd,
    overload.ring_and_refuse, commands.commands, commands.tokens, commands.no_state, sabotage,
]
STORIES = {story.__name__: story for story in LONGEST_FIRST}


def tell(name, args):
    stage, errors = Stage(args.program, args.out / name, random.Random(f"{args.seed} {name}"), Verdicts()), []
    try:
        asyncio.run(STORIES[name](stage))
    except Exception:
        errors.append(f"{name}: {traceback.format_exc()}")
    stage.verdicts.hold("each story ran to its end", errors)
    print(f"{name}: {stage.verdicts.failures()} failures", flush=True)
    return stage.verdicts


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("stories", nargs="*", default=list(STORIES), help=f"any of {', '.join(STORIES)}; by default, all")
    parser.add_argument("--program", type=Path, default=Path(__file__).parent.parent / "target/release/meshline")
    parser.add_argument("--out", type=Path, default=Path(tempfile.gettempdir()) / f"outside-{int(time.time())}")
    parser.add_argument("--seed", type=int, default=random.randrange(10**6))
    parser.add_argument("--jobs", type=int, default=3, help="how many worlds run at once")
    args, verdicts = parser.parse_args(), Verdicts()
    print(f"seed {args.seed}; logs, faults and every party's events are in {args.out}", flush=True)
    with ProcessPoolExecutor(args.jobs) as pool:
        for told in pool.map(tell, args.stories, [args] * len(args.stories)):
            verdicts.absorb(told)
    sys.exit(verdicts.conclude(args.out))
