"""What every story needs: a world, a crowd in it, and the judging of every call at the end."""

import asyncio
import contextlib
import random
from dataclasses import dataclass
from pathlib import Path

from calls import Crowd, until
from judge import Verdicts, judge
from world import World, alive, with_children


@dataclass
class Stage:
    program: Path
    folder: Path
    dice: random.Random
    verdicts: Verdicts

    @contextlib.asynccontextmanager
    async def world(self, *flags, **settings):
        settings = {"relays_per_site": 3, "relay_mbps": 200, "link_mbps": 100, "loss_percent": 0.1} | settings
        async with World(self.program, self.folder, settings, *flags) as world:
            crowd = Crowd(world, self.dice)
            try:
                yield world, crowd
            finally:
                await asyncio.gather(*(call.end() for call in crowd.calls))
            pids = await with_children([entry["pid"] for entry in world.processes().values() if entry["running"]])
        crowd.pump.cancel()
        gone = await until(lambda: not any(map(alive, pids)), 2)
        self.verdicts.expect("`lab up` stops all that it started", gone, list(filter(alive, pids)))
        self.verdicts.figures["our own stalls, ms"] += [(end - start) * 1e3 for start, end in crowd.stalls]
        for call in list(crowd.calls):
            crowd.forget(call)
            crowd.save(call)
            judge(call, crowd.stalls, self.verdicts)
