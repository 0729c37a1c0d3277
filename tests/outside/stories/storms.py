"""A fleet of many sites, with processor time to spare, must return to its earlier load after a short pause."""

import asyncio
import os
import time
from pathlib import Path

from judge import AFTERMATH_S
from world import Skipped

SITES, CORES, RETURN_S = [f"s{number}" for number in range(32)], 3, 10


async def busy(fleet, for_s):
    """The share of their cores that the relays use."""

    def used():
        ticks = (Path(f"/proc/{process.pid}/stat").read_text().rsplit(")")[-1].split()[11:13] for process in fleet.running.values())
        return sum(int(user) + int(system) for user, system in ticks) / os.sysconf("SC_CLK_TCK")

    before, start = used(), time.time()
    await asyncio.sleep(for_s)
    return (used() - before) / (time.time() - start) / CORES


async def link_state_storm(testbed):
    """96 relays have three cores, and we and the callers have the rest. Half of the sites are stopped for 3 s."""
    cores = sorted(os.sched_getaffinity(0))
    if len(cores) <= CORES:
        raise Skipped("it needs four cores")
    places = {site: f"at={40 + number // 8},{number % 8}" for number, site in enumerate(SITES)}
    async with testbed.fleet(sites=SITES, relays_per_site=3, places=places) as (fleet, loadgen):
        for relay in fleet.hosts:
            fleet.start(relay, "taskset", "-c", ",".join(map(str, cores[:CORES])))
        os.sched_setaffinity(0, cores[CORES:])
        is_up = await fleet.serving(fleet.hosts)
        testbed.verdicts.expect("P11 P94: a fleet of many sites starts all at once", is_up, f"not in 30 s; it is {await busy(fleet, 1):.0%} busy")
        if not is_up:
            return
        await asyncio.sleep(3)
        calls = [await loadgen.place("stormy", *testbed.dice.sample(SITES, 2), says_per_s=1, about="P11") for _ in range(10)]
        testbed.verdicts.hold("P11: a fleet of many sites that has just started admits calls", [call.name for call in calls if not call.since], len(calls))
        before = await busy(fleet, 3)
        await fleet.pause([relay for relay in fleet.hosts if relay.split("/")[0] in SITES[::2]], 3, single=False)
        fleet.faults[-1].end += RETURN_S - AFTERMATH_S
        await asyncio.sleep(RETURN_S)
        after = await busy(fleet, 4)
        testbed.verdicts.expect("P11 P38: its load returns within 10 s of a pause", after < min(before + 0.2, 0.9), f"{before:.0%} busy before, and {after:.0%} after")
        testbed.verdicts.figures["load of 96 relays on three cores before a pause, %"].append(before * 100)
