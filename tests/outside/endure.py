#!/usr/bin/env python3
"""An hour of call churn with a random fault every few seconds: are the promises kept, and does anything leak?"""

import argparse
import asyncio
import contextlib
import itertools
import json
import random
import re
import statistics
import sys
import tempfile
import time
from pathlib import Path

from calls import LoadGenerator
from judge import AFTERMATH_S, Verdicts, judge
from world import World, clock

SITES = ["london", "paris", "frankfurt", "new-york"]
SETTINGS = {"sites": SITES, "relays_per_site": 3, "relay_mbps": 200, "link_mbps": 100, "loss_percent": 0.1}
CALLS = 16
QUIET_S = 45  # Time for soft state to run out once the last call has gone.
CALM_S = 44  # Calls go on for so long after the last fault. A fault can lose a hang-up, and that reservation is then kept for 74 s.


def immortal(relay):
    """A restart would hide a leak, so one relay of each site suffers every fault but death."""
    return relay.endswith("/0")


def draw_fault(dice, relays):
    relay, mortal = dice.choice(relays), dice.choice([relay for relay in relays if not immortal(relay)])
    link, disk = dice.sample(SITES, 2), dice.choice(["kept", "old", "empty"])
    return dice.choice([
        dict(kind="crash", target=mortal, disk=disk),
        dict(kind="drain", target=mortal),
        dict(kind="pause", target=relay),
        dict(kind="isolate", target=relay),
        dict(kind="lossy", target=relay, loss_percent=dice.choice([5, 30])),
        dict(kind="clock", target=relay, offset_s=dice.choice([-3600, 3600])),
        dict(kind="cut", target=link, one_way=dice.random() < 0.3),
        dict(kind="degrade", target=link, loss_percent=5, jitter_ms=20, duplicate_percent=10, corrupt_percent=2),
        dict(kind="congest", target=link, mbps=1),
        dict(kind="store-crash", target=dice.choice(["leader", "any"]), disk=disk),
        dict(kind="store-pause", target="leader"),
    ])


async def harm(world, dice, end, verdicts):
    next_store_fault = 0
    while time.time() < end:
        fault, for_s = draw_fault(dice, world.relays()), round(dice.uniform(0.3, 2.5), 1)
        if fault["kind"].startswith("store"):
            if time.time() < next_store_fault:
                continue
            next_store_fault = time.time() + 20  # The store promises to survive one bad disk at a time.
        try:
            await world.fault(for_s=for_s, **fault)
        except RuntimeError as error:
            print(clock(time.time()), "no fault:", error, flush=True)
        else:
            verdicts.figures["faults, ms"].append(for_s * 1e3)
        await asyncio.sleep(AFTERMATH_S + dice.uniform(0, 2))


async def churn(loadgen, dice, end, length_s, video, verdicts):
    world = loadgen.world
    while time.time() < end:
        call = await loadgen.place("churn", dice.choice(SITES), dice.choice(SITES), video=video)
        await asyncio.sleep(min(dice.expovariate(1 / length_s), end - time.time()))
        dice.choice(call.parties).hang_up()
        await asyncio.sleep(dice.uniform(0, 0.3))
        await call.end()
        loadgen.forget(call)
        before = verdicts.failures()
        judge(call, loadgen.stalls, verdicts)
        if call.refused():
            print("refused:", verdicts.refusals[-1], flush=True)
        if verdicts.failures() > before:
            loadgen.save(call)
        else:
            for file in (world.folder / "calls").glob(f"{call.name}[ab].*"):
                file.unlink()


def heap_kib(pid):
    """Not all that is resident: the kernel takes back the program's own pages, which would hide a leak."""
    return int(re.search(r"RssAnon:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[1])


async def sample(world, relay):
    metrics = await world.metrics(relay)
    with contextlib.suppress(OSError, TypeError):  # It is dead or stopped.
        row = {
            "at": time.time(),
            "relay": relay,
            "kib": heap_kib(world.processes()[relay]["pid"]),
            "descriptors": metrics["process_open_fds"],
            "callers": metrics["meshline_callers"] + metrics["meshline_standbys"],
            "reserved": sum(value for name, value in metrics.items() if name.startswith("meshline_reserved_ratio")),
        }
        with open(world.folder / "samples.jsonl", "a") as log:
            print(json.dumps(row), file=log)
        return row


async def watch(world, end, verdicts):
    rows = []
    for turn in itertools.count(1):
        if time.time() > end:
            return [row for row in rows if row]
        await asyncio.sleep(5)
        rows += [await sample(world, relay) for relay in world.relays()]
        if turn % 60 == 0:
            broken = {claim: len(failures) for claim, failures in verdicts.broken.items() if failures}
            print(clock(time.time()), len(world.faults), "faults so far; broken:", broken or "nothing", flush=True)


def judge_levels(relay, rows, idle, verdicts):
    """Compares the second quarter of the run, by when it has warmed up, with the last."""
    quarter = len(rows) // 4
    for key, slack in (("kib", 2048), ("descriptors", 2)):
        early, late = (statistics.median(row[key] for row in part) for part in (rows[quarter : 2 * quarter], rows[-quarter:]))
        print(f"{relay:14}{key:12}{early:8.0f} ->{late:8.0f}", "(never restarted)" * immortal(relay))
        verdicts.expect(f"P75: level: {key}", late <= early + slack, f"{relay}: {early} -> {late}")
    verdicts.expect("P41: level: nothing is held at the end", idle and not idle["reserved"] and not idle["callers"], f"{relay}: {idle}")


async def endure(args):
    verdicts, seeds = Verdicts(), random.Random(args.seed)
    fork = lambda: random.Random(seeds.random())
    async with World(args.program, args.out / "world", SETTINGS) as world:
        loadgen, end = LoadGenerator(world, fork()), time.time() + args.minutes * 60
        print(clock(time.time()), f"seed {args.seed}, in {args.out}, until {clock(end + CALM_S + QUIET_S)}", flush=True)
        callers = [churn(loadgen, fork(), end + CALM_S, args.length_s, slot < 2, verdicts) for slot in range(CALLS)]
        rows, *_ = await asyncio.gather(watch(world, end, verdicts), harm(world, fork(), end, verdicts), *callers)
        await asyncio.sleep(QUIET_S)
        for relay in world.relays():
            judge_levels(relay, [row for row in rows if row["relay"] == relay], await sample(world, relay), verdicts)
    verdicts.figures["our own stalls, ms"] = [(end - start) * 1e3 for start, end in loadgen.stalls]
    return verdicts.conclude(args.out)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", type=Path, default=Path(__file__).resolve().parents[2] / "target/release/meshline")
    parser.add_argument("--out", type=Path, default=Path(tempfile.gettempdir()) / f"endure-{int(time.time())}")
    parser.add_argument("--minutes", type=float, default=60)
    parser.add_argument("--length-s", type=float, default=12, help="of the mean call; shorter ones test admission more")
    parser.add_argument("--seed", type=int, default=random.randrange(10**6))
    sys.exit(asyncio.run(endure(parser.parse_args())))
