"""What every story needs: a world, a loadgen in it, and the judging of every call at the end."""

import asyncio
import contextlib
import random
import shutil
from dataclasses import dataclass
from pathlib import Path

from calls import LoadGenerator, until
from judge import Verdicts, judge
from loopback import Loopback
from world import Skipped, World, alive, with_children


@dataclass
class Testbed:
    program: Path
    folder: Path
    dice: random.Random
    verdicts: Verdicts
    earlier: Path = None  # The program from which a fleet is upgraded.
    flags: tuple = ()  # For every lab of the story.

    def world(self, *flags, **settings):
        flags += self.flags
        if "--redb" not in flags:
            needs("etcd")
        settings = {"relays_per_site": 3, "relay_mbps": 200, "link_mbps": 100, "loss_percent": 0.1} | settings
        return self.play_in(World(self.program, self.folder, settings, *flags))

    def fleet(self, *flags, kind=Loopback, **settings):
        settings = {"sites": ["london", "paris"], "relays_per_site": 2, "stores": 0} | settings
        if settings["stores"]:
            needs("etcd")
        return self.play_in(kind(self.program, self.folder, settings, *flags))

    @contextlib.asynccontextmanager
    async def play_in(self, world):
        async with world:
            loadgen = LoadGenerator(world, self.dice)
            try:
                yield world, loadgen
            finally:
                await asyncio.gather(*(call.end() for call in loadgen.calls + loadgen.others))
            self.verdicts.hold("P101: no relay or store ends by itself", world.deaths())
            pids = await with_children([entry["pid"] for entry in world.processes().values() if entry["running"]])
        loadgen.pump.cancel()
        gone = await until(lambda: not any(map(alive, pids)), 2)
        self.verdicts.expect("P98: a lab or a store that ends leaves no process behind", gone, list(filter(alive, pids)))
        self.verdicts.figures["our own stalls, ms"] += [(end - start) * 1e3 for start, end in loadgen.stalls]
        for call in list(loadgen.calls):
            loadgen.forget(call)
            loadgen.save(call)
            judge(call, loadgen.stalls, self.verdicts)
        for other in loadgen.others:
            other.judge(loadgen.stalls, self.verdicts)


def with_one_file(story):
    """The same story, with a mailbox of one file in place of a cell."""

    async def variant(testbed):
        testbed.flags = ("--redb",)
        await story(testbed)

    variant.__name__ = f"{story.__name__}_with_one_file"
    return variant


def needs(*programs):
    if missing := [program for program in programs if not shutil.which(program)]:
        raise Skipped(f"it needs {', '.join(missing)}")
