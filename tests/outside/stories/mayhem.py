"""Everything at once. No time is promised in this, but every answer must be right and every call must survive."""

import asyncio
import time

from endure import SITES, draw_fault
from judge import AFTERMATH_S
from stories.messages import come_and_go

DURATION_S = 35


async def mayhem(testbed):
    dice = testbed.dice
    async with testbed.world(sites=SITES, loss_percent=1) as (world, loadgen):
        end = time.time() + DURATION_S

        async def stutter(video):
            call = await loadgen.place("stutter", *dice.sample(SITES, 2), video=video, says_per_s=5)
            await asyncio.sleep(2)
            while time.time() < end:
                await dice.choice(call.parties).pause(dice.uniform(0.2, 0.6))
                await asyncio.sleep(dice.uniform(0, 0.5))

        async def strike():
            await asyncio.sleep(2)
            while time.time() < end:
                delay = dict(kind="degrade", target=dice.sample(SITES, 2), add_delay_ms=dice.randrange(100, 450))
                for fault in (draw_fault(dice, world.relays()), delay):
                    if not fault["kind"].startswith("store"):
                        await world.fault(for_s=round(dice.uniform(0.1, 3), 1), single=False, **fault)

        restless = [come_and_go(testbed, loadgen, lambda: time.time() > end) for _ in range(8)]
        await asyncio.gather(strike(), *restless, *(stutter(n < 2) for n in range(8)))
        await asyncio.sleep(max(fault.end for fault in world.faults) + AFTERMATH_S + 2 - time.time())
