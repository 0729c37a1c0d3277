"""The changelog's upgrade, step by step, under calls of every kind. All that the release made or ran is still in use."""

import asyncio
import itertools
import signal
import subprocess
import time
import tomllib
from pathlib import Path

from calls import until
from conversation import A, B, Conversation
from judge import RECOVERY_S
from loopback import Loopback
from stock_clients import StockCall
from stories.abuse import REFRESH, RELEASE
from stories.operators import denies, stands
from stories.pages import Pages, needs_browsers
from stories.runbook import directory, publish, unheard
from world import Skipped

ROOT = Path(__file__).parents[3]
RELEASED = "cc437d93"  # The commit of `--earlier`. Its web package and its backend come from the repository's history.
SETTLE_S = 5  # The runbook's wait after `/readyz`.
WEB_PORT = 7443


class ReleasedFleet(Loopback):
    """Its relays serve pages. Its backend is the release's example, which fetches the directory from the relays."""

    release = RELEASED

    def enlist(self, name, line):
        super().enlist(name, line)
        address, _ = self.hosts[name]
        if "store=" not in line:
            self.hosts[name] = address, f"{line} tcp={WEB_PORT} web=ws://{address}:{WEB_PORT}"

    def unpack_release(self):
        modules = ROOT / "examples/javascript/node_modules"
        files = subprocess.run(["git", "-C", ROOT, "archive", self.release, "clients/js", "examples"], capture_output=True)
        if files.returncode or not modules.exists():
            raise Skipped(f"it needs commit {self.release}, and `npm ci` in examples/javascript")
        self.source = self.folder / "release"
        self.source.mkdir()
        subprocess.run(["tar", "x", "-C", self.source], input=files.stdout, check=True)
        (self.source / "node_modules").symlink_to(modules)

    async def mint(self, *words):
        """The example's command line names no users and no pages, so `meshline mint` does those."""
        _, source, _, target, *options, a, b = words
        if options not in ([], ["--video"]):
            return await super().mint(*words)
        urls = ",".join(self.processes()[relay]["admin"] for relay in self.relays()[:3])
        command = ["node", self.source / "examples/javascript/mint.mjs", urls, self.fleet / "issuer.key", source, target, a, b]
        await asyncio.to_thread(subprocess.run, command + ["1500"] * len(options), check=True)


class Upgrade:
    """What the operator does, and all that was confirmed on the way."""

    def __init__(self, testbed, fleet, loadgen, new):
        self.testbed, self.fleet, self.loadgen, self.expect = testbed, fleet, loadgen, testbed.verdicts.expect
        self.old, self.new = fleet.program, new
        self.denied, self.mail = [], []

    async def deny(self):
        self.denied.append(user := f"eve-{len(self.denied)}")
        is_confirmed = await denies(self.fleet, user, "--wait")
        self.expect("P95 P102: a denial is confirmed at every step of an upgrade", is_confirmed, user)
        await stands(self.testbed, self.loadgen, user, is_confirmed, f"{user}, at once")

    async def leave_mail(self):
        """An app of the release has messages acknowledged, and goes before the other party has come."""
        self.mail.append(it := await Conversation.book(self.testbed, self.loadgen, "waiting", "P95"))
        it.call.program = self.old
        await it.talk(sender := await it.join(A, state=len(self.mail) % 3 > 0), 3, size=3000)
        await sender.kill()

    async def host(self, name):
        """A relay waits for its TURN calls, so it is given one, which hangs up two seconds after the signal."""
        if name in self.fleet.stores:
            await self.fleet.stop(name, signal.SIGTERM)
        else:
            other = self.testbed.dice.choice([relay for relay in self.fleet.relays() if relay != name])
            call = await StockCall.by_turn(self.loadgen, "turn", [name, other], "P95")
            await asyncio.gather(self.fleet.stop(name, signal.SIGTERM), release_after(call, 2))
        self.fleet.start(name)
        self.expect("P95: an upgraded host serves beside those that are not", await self.fleet.serving([name]), name)
        await asyncio.gather(self.deny(), self.leave_mail(), asyncio.sleep(SETTLE_S))

    async def party(self, party):
        """The new program goes on from the state file of the release."""
        await party.kill(signal.SIGTERM)
        party.call.program = self.new
        party.revive()
        self.expect("P95: a state file of the release is resumed", await until(lambda: party.listening, 10), party.name)

    async def nothing_is_lost(self, link_mbps):
        for relay in self.fleet.relays():
            held = await self.fleet.admin(relay, "/v1/directory")
            is_kept = held == directory(self.fleet) and tomllib.loads(held)["link_mbps"] == link_mbps
            self.expect("P9 P95: a confirmed change outlasts an upgrade", is_kept, relay)
        for user in self.denied:
            await stands(self.testbed, self.loadgen, user, True, f"{user}, after the upgrade")
        for number, it in enumerate(self.mail):
            it.call.program = (self.new, self.old)[number % 2]
        receivers = [await it.join(B, True) for it in self.mail]
        await asyncio.gather(*map(Conversation.collect, self.mail, receivers))
        for life in receivers:
            self.expect("P95 P110: an upgrade leaves no cell in doubt", life.exits == [0], f"{life.name}: {life.events[-2:]}")


async def release_after(call, wait_s):
    await asyncio.sleep(wait_s)
    call.until = time.time()
    await asyncio.gather(*(client.ask(REFRESH, RELEASE) for client in call.clients))


async def chat(pages, lives, is_over):
    while not is_over.is_set():
        await asyncio.gather(*(pages.talk(life, 1) for life in lives))


def judge_pages(testbed, lives):
    """A page reports each gap of 250 ms in its audio, and each second how many packets it has had."""
    for life in lives:
        counts = [event["packets"] for event in life.saw("heard")]
        is_heard = len(counts) > 1 and all(before < after for before, after in itertools.pairwise(counts))
        gaps = [event for event in life.saw("restored") if event["gapMs"] >= RECOVERY_S * 1e3]
        is_kept = life.saw("admitted") and is_heard and not gaps and not life.saw("ended", "refused", "error")
        events = life.saw("interrupted", "restored", "ended", "refused", "error")
        testbed.verdicts.expect("P1 P95: a page's call outlasts an upgrade", is_kept, f"{life.name}: {events}, {counts}")


async def whole_upgrade(testbed):
    """Nine relays, so that some stop voting. Apps that join meanwhile are of either version."""
    if not testbed.earlier:
        raise Skipped("it needs --earlier")
    needs_browsers()
    new, testbed.program = str(testbed.program), testbed.earlier
    sites = ["london", "paris", "amsterdam"]
    async with testbed.fleet("--turn", "--unsigned-names", kind=ReleasedFleet, sites=sites, relays_per_site=3, stores=3) as (fleet, loadgen):
        fleet.unpack_release()
        await fleet.start_all()
        upgrade = Upgrade(testbed, fleet, loadgen, new)
        await publish(fleet, directory(fleet).replace("link_mbps = 1000.0", "link_mbps = 900.0"), "--wait")
        await asyncio.gather(upgrade.deny(), upgrade.leave_mail())

        pages = await Pages.book(testbed, loadgen, "page", "P95", minting=["--pages"])
        pages.package = fleet.source / "clients/js"
        lives, is_over = [await pages.join(A), await pages.join(B)], asyncio.Event()
        chatting = asyncio.create_task(chat(pages, lives, is_over))
        for video in (False, True):
            await StockCall.by_ice(loadgen, "stock", ["london", "amsterdam"], "P95", video=video)
        resumed = await loadgen.place("resumed", "amsterdam", "paris", state=True, says_per_s=5)

        async with unheard(testbed, loadgen, "P95: a rolling upgrade harms no call"):
            fleet.program, loadgen.programs = new, [new, upgrade.old]
            await publish(fleet, directory(fleet), "--wait")
            hosts = fleet.stores + testbed.dice.sample(sorted(fleet.relays()), 9)
            for name in hosts[:7]:
                await upgrade.host(name)
            await upgrade.party(resumed.a)
            for name in hosts[7:]:
                await upgrade.host(name)
            await publish(fleet, directory(fleet), "--wait")
            await upgrade.party(resumed.b)

            # The release's apps and backend must also bear what only an upgraded fleet can do.
            drain = "drain", "--directory", fleet.backend, "--wait", "--relay", resumed.a.route()["edge"]
            await fleet.run(*drain)
            await asyncio.gather(upgrade.deny(), upgrade.leave_mail(), asyncio.sleep(SETTLE_S))
            await fleet.run(*drain, "--undo")
            await release_after(await StockCall.by_turn(loadgen, "turn", ["london/0", "paris/0"], "P95"), 2)

        is_over.set()
        await chatting
        judge_pages(testbed, lives)
        await lives[A].kill()
        pages.package = None  # It comes back with the new package, and the storage that the old one left.
        lives[A] = await pages.join(A)
        await asyncio.gather(*(pages.talk(life, 2) for life in lives))
        await asyncio.gather(*map(pages.collect, lives))
        await upgrade.nothing_is_lost(link_mbps=900)
