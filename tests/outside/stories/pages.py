"""Promise 3 for web pages, in real browsers that are killed, and come back with their storage, an old copy of it, or none."""

import asyncio
import contextlib
import os
import shutil
import signal
from pathlib import Path

from calls import until
from conversation import A, B, Conversation, Life
from testbed import needs
from world import Skipped

PAGE = Path(__file__).parents[1] / "page.mjs"


class PageLife(Life):
    def numbered(self):
        """A page is told each message's number as it sends it."""
        bodies = {event["seq"]: event["body"] for event in self.saw("sent")}
        return [bodies.get(seq + 1) for seq in range(max(bodies, default=0))]

    async def kill(self):
        for browser in self.saw("browser"):
            with contextlib.suppress(ProcessLookupError):
                os.killpg(browser["pid"], signal.SIGKILL)
        await super().kill()


class Pages(Conversation):
    package = None  # The folder of another version of `clients/js`, for the pages that join from now on.

    def profile(self, side):
        return Path(f"{self.call.parties[side].path}.state")

    async def join(self, side, state=True, reader=None):
        self.call.program = PAGE
        self.lives[side].append(life := PageLife(self.call, side, None))
        life.flags = ["--package", self.package] if self.package else []
        life.start(state)
        if not await until(lambda: life.saw("joined"), 40):
            raise RuntimeError(f"the page did not start: see {life.path}.log")
        return life

    def copy(self, source, target):
        shutil.rmtree(target, ignore_errors=True)
        shutil.copytree(source, target, ignore=shutil.ignore_patterns("Singleton*"))


async def killed(it, victim, fate):
    """Both talk. One browser is killed, the other goes on talking, and the first comes back and talks."""
    lives, other, backup = [await it.join(A), await it.join(B)], 1 - victim, it.profile(victim).with_suffix(".backup")
    await asyncio.gather(*(it.talk(life, 2) for life in lives))
    if fate == "old":
        await lives[victim].kill()
        it.copy(it.profile(victim), backup)
        lives[victim] = await it.join(victim)
    await asyncio.gather(*(it.talk(life, 3) for life in lives))
    await asyncio.sleep(1)
    await lives[victim].kill()
    await it.talk(lives[other], 2)
    if fate == "old":
        it.copy(backup, it.profile(victim))
    lives[victim] = await it.join(victim, state=fate != "lost")
    await asyncio.gather(*(it.talk(life, 2) for life in lives))
    await asyncio.gather(*map(it.collect, lives))


def needs_browsers():
    needs("node", "chromium")
    if not (PAGE.parents[2] / "clients/js/node_modules").exists():
        raise Skipped("it needs `npm ci` in clients/js")


async def pages(testbed):
    needs_browsers()
    async with testbed.world(sites=["london", "paris", "amsterdam"], relays_per_site=2) as (world, loadgen):
        for victim, fate in ((A, "kept"), (B, "old"), (A, "lost")):
            it = await Pages.book(testbed, loadgen, f"page-{fate}", "P21 P87", minting=["--pages"])
            await asyncio.gather(killed(it, victim, fate), world.fault("crash", 8, target=f"london/{victim}"))
