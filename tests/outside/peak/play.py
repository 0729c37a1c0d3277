"""Runs one world: fills it, strikes it, and writes down what happened."""

import asyncio
import contextlib
import gc
import http.client
import json
import multiprocessing
import os
import random
import re
import shutil
import time
from collections.abc import Iterator
from pathlib import Path

from world import Fault, clock

from peak.apps import AppCall
from peak.record import Event, Run, Span
from peak.rigs import HOME, LONGEST_S, Rig
from peak.traffic import Traffic

BETWEEN_S = 8  # From one fault's undoing to the next fault.
READY_S = 30
BEAT_S, STALL_S = 0.01, 0.02
GAUGES = {
    "ready": "ready",
    "serial": "directory_serial",
    "callers": "callers",
    "busy": "lane_busy_ratio",
    "overloaded": "lane_overloaded",
    "suspended": "lane_suspended_ratio",
    "reserved": "reserved_ratio",
    "refused": "relay_refused_total",
    "in_doubt": "mailbox_in_doubt",
}


def beat(core: int, file: Path) -> None:
    """Notes each time that a process which only sleeps could not run on this core."""
    os.sched_setaffinity(0, [core])
    parent = os.getppid()
    with open(file, "w", buffering=1) as log:
        while os.getppid() == parent:
            due = time.time() + BEAT_S
            time.sleep(BEAT_S)
            if time.time() > due + STALL_S:
                print(json.dumps([due, time.time()]), file=log)


@contextlib.contextmanager
def watching_cores(rig: Rig, stalls: dict[str, list[Span]]) -> Iterator[None]:
    files = {core: rig.folder / f"stalls-{core}.jsonl" for core in rig.cores}
    watchers = [multiprocessing.get_context("spawn").Process(target=beat, args=it) for it in files.items()]
    for watcher in watchers:
        watcher.start()
    try:
        yield
    finally:
        for watcher in watchers:
            watcher.kill()
    for place, file in enumerate(files.values()):
        stalls[f"core {place}"] = [json.loads(line) for line in file.read_text().splitlines()]
        file.unlink()


@contextlib.contextmanager
def noting(rig: Rig, faults: list[Fault], what: str) -> Iterator[None]:
    faults.append(fault := Fault(what, time.time(), float("inf"), single=not what.startswith(("theft", "dark"))))
    print(clock(fault.start), f"{rig.folder.name}: {what}", flush=True)
    yield
    fault.end = time.time()


async def read_metrics(rig: Rig, relay: str) -> dict[str, float]:
    """They are empty while it is down, and if it is killed as it answers."""
    with contextlib.suppress(http.client.HTTPException):
        if relay in rig.world.processes():
            return await rig.world.metrics(relay) or {}
    return {}


async def sample(rig: Rig, relay: str, samples: list[Event]) -> None:
    while True:
        asked = time.time()
        if metrics := await read_metrics(rig, relay):
            row: Event = {"at": asked, "relay": relay}
            for key, name in GAUGES.items():
                row[key] = max((value for it, value in metrics.items() if it.split("{")[0] == f"meshline_{name}"), default=0)
            samples.append(row)
        await asyncio.sleep(0.25)


async def renew_when_in_doubt(rig: Rig, samples: list[Event]) -> None:
    """As `meshline enrol` would. The doubt stays on record, and new calls have a mailbox again."""
    while True:
        await asyncio.sleep(2)
        if any(it["in_doubt"] for it in samples[-len(rig.edges) :]):
            await rig.world.succeeds("renew", "--wait", *rig.operator)


async def deny(rig: Rig, calls: list[AppCall]) -> Event:
    await rig.world.run("deny", *(word for call in calls for word in ("--call", call.a.credential()["call"])), *rig.operator)
    at, head = time.time(), await rig.world.admin("paris/0", "/v1/directory")
    return {"at": at, "serial": int(re.findall(r"serial=(\d+)", head)[0])}


async def try_denied(traffic: Traffic, call: AppCall, relay: str) -> None:
    """Both parties ask only the relay that has just come back, whose disk lacks their denial."""
    for party in call.parties:
        party.know_only(relay)
    await traffic.dial(call)
    traffic.close(call)


async def strike_relays(rig: Rig, traffic: Traffic, dice: random.Random, denied: list[AppCall]) -> None:
    for trouble in dice.sample(rig.troubles, len(rig.troubles)):
        relay = dice.choice(rig.edges)
        struck = " ".join(rig.edges) if trouble.endswith("site") else relay
        with noting(rig, rig.faults, f"{trouble}: {f'{HOME} to {rig.destinations[-1]}' if trouble == 'cut' else struck}"):
            await rig.strike(trouble, relay)
        if loses_disk(trouble):
            traffic.lines.append(asyncio.create_task(try_denied(traffic, denied.pop(), relay)))
        await asyncio.sleep(BETWEEN_S + dice.random())
        while await rig.world.admin(relay, "/readyz") is None:
            if time.time() > rig.faults[-1].end + READY_S:
                rig.stayed_out.append(rig.faults[-1].what)
                return
            await asyncio.sleep(0.2)


async def strike_stores(rig: Rig, dice: random.Random) -> None:
    """Beside the relays' faults, and by a clock of its own."""
    for trouble in dice.sample(rig.store_troubles, len(rig.store_troubles)):
        await asyncio.sleep(dice.uniform(2, 8))
        rest = asyncio.create_task(asyncio.sleep(10))
        with noting(rig, rig.store_faults, f"{trouble}: store"):
            await rig.strike_store(trouble, dice)
        await rest
        if any("store" in it for it in rig.stayed_out):
            return  # Another fault would be two at once.


def loses_disk(trouble: str) -> bool:
    return trouble.endswith(("old", "empty"))


async def traced(rig: Rig, *words: object) -> list[Event]:
    """The verdicts on the admitted calls that `meshline trace` finds. It fails if it finds nothing."""
    with contextlib.suppress(RuntimeError):
        records = map(json.loads, (await rig.world.run("trace", *words)).splitlines())
        return [{key: it[key] for key in ("call", "is_complete", "blame")} for it in records if "parties" in it]
    return []


async def users_calls(rig: Rig, traffic: Traffic) -> dict[str, list[str]]:
    await asyncio.sleep(1)  # For the last records to reach their files.
    users = [call.parties[0].name for call in traffic.records if call.kind == "library" and call.since]
    turns = asyncio.Semaphore(4)

    async def find(user: str) -> list[str]:
        async with turns:
            return [it["call"] for it in await traced(rig, "--user", user, "--json", *rig.operator)]

    return dict(zip(users, await asyncio.gather(*map(find, users)), strict=True))


def go_first() -> None:
    """A stall of this thread is a gap in every call. So it runs before all that it starts, if the user may ask for that."""
    with contextlib.suppress(PermissionError):
        os.sched_setscheduler(0, os.SCHED_OTHER | os.SCHED_RESET_ON_FORK, os.sched_param(0))
        os.nice(-15)


async def play(rig: Rig, seed: int) -> None:
    dice = random.Random(f"{seed} {rig.folder.name}")
    samples: list[Event] = []
    stalls: dict[str, list[Span]] = {}
    gc.disable()  # A collection would stall us for tens of milliseconds.
    go_first()
    async with rig.running():
        with watching_cores(rig, stalls):
            traffic = Traffic(rig, dice)
            relay_dice, store_dice = traffic.fork(), traffic.fork()
            count = 1 + sum(map(loses_disk, rig.troubles))
            live, *denied = [await traffic.book("denied", traffic.fork(), to=HOME) for _ in range(count)]
            await traffic.dial(live)
            samplers = [asyncio.create_task(sample(rig, relay, samples)) for relay in rig.edges]
            samplers.append(asyncio.create_task(renew_when_in_doubt(rig, samples)))
            await traffic.begin()
            await rig.fill(seed)
            denial = await deny(rig, [live, *denied])
            await asyncio.sleep(3)
            traffic.close(live)
            async with asyncio.timeout(LONGEST_S):
                await asyncio.gather(strike_relays(rig, traffic, relay_dice, denied), strike_stores(rig, store_dice))
            # If the load keeps a cell down, that is on record by then. Without the load we learn whether mail was also lost.
            relief = asyncio.get_running_loop().call_later(READY_S, rig.stop_load)
            await traffic.finish()
            relief.cancel()
            rig.stop_load()
            history = await users_calls(rig, traffic) if getattr(rig.world, "minter_token", "") else {}
            for sampler in samplers:
                sampler.cancel()
                with contextlib.suppress(asyncio.CancelledError):
                    await sampler
            deaths = rig.deaths()
    stalls["checker"] = traffic.feeder.stalls
    if traffic.rooms:
        stalls["pages"] = traffic.rooms.stalls
    logged = await traced(rig, "--log", *rig.folder.glob("*.log"), *rig.folder.glob("logs/*")) if rig.is_current else None
    faults = rig.faults, rig.store_faults
    Run(rig.folder.name, seed, traffic.records, *faults, samples, stalls, denial, logged, history, deaths, rig.stayed_out).save(
        rig.folder
    )
    for bulky in ("old", "load"):
        shutil.rmtree(rig.folder / bulky, ignore_errors=True)
