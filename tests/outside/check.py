#!/usr/bin/env python3
"""Checks Meshline's promises from outside, in about seven minutes. Exits with 1 if any was broken."""

import argparse
import asyncio
import os
import random
import sys
import tempfile
import time
import traceback
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from judge import Verdicts
from saboteur import sabotage
from testbed import Testbed
from stories import commands, details, disks, failures, lanes, limits, mayhem, messages, networks, overload
from stories import power, publishing, rates, readers, records, runbook, shedding, starving, states, strangers, tls, turn

LONG = [messages.stores, failures.one_at_a_time, failures.late_or_twice, messages.parties, disks.damaged_disks, disks.another_history]
MIDDLING = [
    mayhem.mayhem, failures.thin_and_far, overload.full_links, overload.full_relays, shedding.only_link, runbook.rotating_keys,
    states.not_let_in, details.details, runbook.changing_the_fleet, readers.slow_readers, starving.starved, turn.turn,
    failures.stopped_while_writing, strangers.strangers, states.state_files, failures.edge_gone, details.only_just,
    networks.real_queues, publishing.publishing, lanes.mixed_lanes,
]
SHORT = [
    limits.limits_of_redb, limits.limits_of_etcd, limits.redb_on_a_full_disk, limits.etcd_on_full_disks, limits.etcd_at_its_quota,
    limits.etcd_at_its_quota_with_short_leases, disks.restored, disks.silent_rot, tls.store_with_tls, readers.stuck_and_orphaned,
    turn.turn_video, strangers.roaming, shedding.way_round, shedding.one_gateway, shedding.no_backup, overload.ring_and_refuse,
    commands.commands, commands.tokens, commands.no_state, commands.simulator, rates.changing_rates,
    networks.bad_routes, networks.shared_cable, publishing.denials, publishing.joining, publishing.admin_tokens,
    publishing.near_cells, records.records, sabotage,
]
SHORT += [power.power_cuts] * (os.geteuid() == 0)
USUAL = [story.__name__ for story in LONG + MIDDLING + SHORT]
STORIES = {story.__name__: story for story in LONG + MIDDLING + SHORT + [details.patience]}


def tell(name, args):
    testbed, errors = Testbed(args.program, args.out / name, random.Random(f"{args.seed} {name}"), Verdicts()), []
    start = time.time()
    try:
        asyncio.run(STORIES[name](testbed))
    except Exception:
        errors.append(f"{name}: {traceback.format_exc()}")
    testbed.verdicts.hold("own: each story ran to its end", errors)
    print(f"{name}: {testbed.verdicts.failures()} failures, in {time.time() - start:.0f} s", flush=True)
    return testbed.verdicts


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("stories", nargs="*", default=USUAL, help=f"any of {', '.join(STORIES)}; by default, all but patience")
    parser.add_argument("--program", type=Path, default=Path(__file__).resolve().parents[2] / "target/release/meshline")
    parser.add_argument("--out", type=Path, default=Path(tempfile.gettempdir()) / f"outside-{int(time.time())}")
    parser.add_argument("--seed", type=int, default=random.randrange(10**6))
    parser.add_argument("--jobs", type=int, default=4, help="how many worlds run at once")
    args, verdicts = parser.parse_args(), Verdicts()
    print(f"seed {args.seed}; logs, faults and every party's events are in {args.out}", flush=True)
    with ProcessPoolExecutor(args.jobs) as pool:
        for told in pool.map(tell, args.stories, [args] * len(args.stories)):
            verdicts.absorb(told)
    sys.exit(verdicts.conclude(args.out, whole=args.stories == USUAL))
