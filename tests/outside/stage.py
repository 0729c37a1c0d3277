"""What every story needs: a world, a crowd in it, and the judging of every call at the end."""

import asyncio
import contextlib
import random
from dataclasses import dataclass
from pathlib import Path

from calls import Crowd, until
from judge import Verdicts, judge
from loopback import Loopback
from world import World, alive, with_children


@dataclass
class Stage:
    program: Path
    folder: Path
    dice: random.Random
    verdicts: Verdicts

    def world(self, *flags, **settings):
        settings = {"relays_per_site": 3, "relay_mbps": 200, "link_mbps": 100, "loss_percent": 0.1} | settings
        return self.play_in(World(self.program, self.folder, settings, *flags))

    def fleet(self, *flags, **settings):
        settings = {"sites": ["london", "paris"], "relays_per_site": 2, "stores": 0} | settings
        return self.play_in(Loopback(self.program, self.folder, settings, *flags))

    @contextlib.asynccontextmanager
    async def play_in(self, world):
        async with world:
            crowd = Crowd(world, self.dice)
            try:
                yield world, crowd
            finally:
                await asyncio.gather(*(call.end() for call in crowd.calls))
            pids = await with_children([entry["pid"] for entry in world.processes().values() if entry["running"]])
        crowd.pump.cancel()
        gone = await until(lambda: not any(map(alive, pids)), 2)
        self.verdicts.expect("a lab or a store that ends leaves no process behind", gone, list(filter(alive, pids)))
        self.verdicts.figures["our own stalls, ms"] += [(end - start) * 1e3 for start, end in crowd.stalls]
        for call in list(crowd.calls):
            crowd.forget(call)
            crowd.save(call)
            judge(call, crowd.stalls, self.verdicts)
