"""The changelog's upgrade from 6a4c57e6, and its way back, under calls of every kind.

Each step leaves mail, denials and records behind. All are looked for once the fleet is upgraded, and again once it has gone back.
"""

import asyncio
import contextlib
import itertools
import json
import secrets
import subprocess
import urllib.request
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from calls import Call, LoadGenerator, until
from conversation import A, B
from loopback import Loopback
from stock_clients import StockCall
from stories.pages import Pages, needs_browsers
from stories.records import disagreements, trace
from stories.runbook import directory, publish, unheard
from stories.upgrade import ReleasedFleet, Upgrade, chat, judge_pages, release_after
from testbed import Testbed
from world import Skipped

MINTER = "127.0.0.1:9402"
LINK_MBPS = 900


class LastRelease(ReleasedFleet):
    """The release's three backends mint in turn: its examples in JavaScript and Python, and its minting service."""

    release = "6a4c57e6"
    turns = itertools.count()

    @contextlib.contextmanager
    def minting_service(self) -> Iterator[None]:
        self.token = secrets.token_urlsafe(32)
        (self.folder / "minter.key").write_text(self.token)
        command = [self.program, "minter", "--token-file", "minter.key", "--listen", MINTER]
        with open(self.folder / "minter.log", "w") as log, subprocess.Popen(command, cwd=self.folder, stdout=log, stderr=log) as it:
            try:
                yield
            finally:
                it.terminate()

    async def mint(self, *words: str) -> None:
        _, source, _, target, *options, a, b = words
        turn = next(self.turns) % 3
        if options or turn == 0:
            await super().mint(*words)
        elif turn == 1:
            urls = ",".join(self.processes()[relay]["admin"] for relay in self.relays()[:3])
            example = ["/usr/bin/python3", self.source / "examples/python/mint.py", urls, self.fleet / "issuer.key"]
            await asyncio.to_thread(subprocess.run, [*example, source, target, a, b], check=True)
        else:
            body = json.dumps({"a": {"site": source, "user": "ada"}, "b": {"site": target, "user": "bob"}}).encode()
            request = urllib.request.Request(f"http://{MINTER}/v1/calls", body, {"Authorization": f"Bearer {self.token}"})
            opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
            minted = await asyncio.to_thread(lambda: json.load(opener.open(request, timeout=5)))
            for party, file in (("a", a), ("b", b)):
                Path(file).write_text(json.dumps(minted[party]))


def changes(before: Any, after: Any, path: str = "") -> Iterator[str]:
    """Where a value of `before` differs in `after`. Fields that only one version knows are left out."""
    if isinstance(before, dict) and isinstance(after, dict):
        for key in before.keys() & after.keys():
            yield from changes(before[key], after[key], f"{path}.{key}")
    elif isinstance(before, list) and isinstance(after, list) and len(before) == len(after):
        for place, pair in enumerate(zip(before, after, strict=True)):
            yield from changes(*pair, f"{path}[{place}]")
    elif before != after:
        yield f"{path} was {before}, and is {after}"


class Rollout(Upgrade):
    """Also leaves a record and a denied call at every step."""

    def __init__(self, testbed: Testbed, fleet: Loopback, loadgen: LoadGenerator, new: str) -> None:
        super().__init__(testbed, fleet, loadgen, new)
        self.records: dict[Call, dict] = {}
        self.files: dict[Path, bytes] = {}
        self.denied_calls: list[Call] = []

    async def leave_mail(self) -> None:
        await asyncio.gather(super().leave_mail(), self.leave_record(), self.deny_call())

    async def leave_record(self) -> None:
        call = await self.loadgen.place("recorded", "london", "paris")
        await asyncio.sleep(1)
        await call.end()
        for _ in range(20):
            await asyncio.sleep(0.5)
            if (record := await trace(self.fleet, call)) and record["is_complete"]:
                self.records[call] = record
                break
        self.expect("P95 P96: a call has a record at every step of an upgrade", call in self.records, call.name)

    async def deny_call(self) -> None:
        call = await self.loadgen.book("denied", "paris", "london", says_per_s=0)
        self.loadgen.calls.remove(call)
        self.denied_calls.append(call)
        name = call.a.credential()["call"]
        is_confirmed = await self.fleet.succeeds("deny", "--directory", self.fleet.backend, "--call", name, "--wait")
        self.expect("P95 P102: a denial is confirmed at every step of an upgrade", is_confirmed, call.name)

    async def host(self, name: str) -> None:
        self.files |= {file: file.read_bytes() for file in self.fleet.home(name).rglob("records/*.jsonl")}
        await super().host(name)

    async def nothing_is_lost(self, link_mbps: int) -> None:
        await super().nothing_is_lost(link_mbps)
        self.mail.clear()
        hold = self.testbed.verdicts.hold
        cut = [str(file) for file, held in self.files.items() if not (file.exists() and file.read_bytes().startswith(held))]
        hold("P95 P96: an upgrade leaves the files of records whole", cut, len(self.files))
        for call, before in self.records.items():
            after = await trace(self.fleet, call)
            if after and self.fleet.program == self.old and abs(after["seconds"] - before["seconds"]) == 1:
                after["seconds"] = before["seconds"]  # The release's `trace` subtracts two dates, each in whole seconds.
            hold("P95 P96: a record reads the same after an upgrade", [f"{call.name}: {it}" for it in changes(before, after)])
        for call in self.denied_calls:
            call.a.events.clear()
            call.a.start()
            await until(lambda party=call.a: party.saw("admitted", "refused"), 6)
            await call.a.kill()
            is_refused = call.a.saw("refused") and not call.a.saw("admitted")
            self.expect("P9 P95 P102: a denied call stays denied after an upgrade", is_refused, f"{call.name}: {call.a.events}")


async def roll(testbed: Testbed, rollout: Rollout, program: str, hosts: list[str]) -> None:
    """Restarts each host with that program. Pages and the library talk all along, and each has left mail beforehand."""
    fleet, loadgen = rollout.fleet, rollout.loadgen
    missed, talking = [await Pages.book(testbed, loadgen, it, "P95", minting=["--pages"]) for it in ("missed-page", "page")]
    missed.package = talking.package = fleet.source / "clients/js"
    await missed.talk(caller := await missed.join(A), 3, size=3000)
    await caller.kill()
    lives, is_over = [await talking.join(A), await talking.join(B)], asyncio.Event()
    chatting = asyncio.create_task(chat(talking, lives, is_over))
    stock = [await StockCall.by_ice(loadgen, "stock", ["london", "amsterdam"], "P95", video=it) for it in (False, True)]
    loadgen.programs = [rollout.old]
    resumed = await loadgen.place("resumed", "amsterdam", "paris", state=True, says_per_s=5)
    loadgen.programs = [rollout.old, rollout.new]

    async with unheard(testbed, loadgen, "P95: a rolling upgrade harms no call") as kept:
        fleet.program = program
        for name in hosts:
            await rollout.host(name)
        await publish(fleet, directory(fleet), "--wait")
        for party in resumed.parties:
            await rollout.party(party)
        await release_after(await StockCall.by_turn(loadgen, "turn", ["london/0", "paris/0"], "P95", video=True), 3)

    is_over.set()
    await asyncio.gather(chatting, resumed.end(), *(call.end() for call in stock))
    judge_pages(testbed, lives)
    await lives[A].kill()
    talking.package = None  # It comes back with the new package, and the storage that the old one left.
    lives[A] = await talking.join(A)
    await asyncio.gather(*(talking.talk(life, 2) for life in lives))
    await asyncio.gather(*map(talking.collect, lives))
    await missed.collect(await missed.join(B))
    for call in kept:
        record = await trace(fleet, call)
        wrong = list(disagreements(call, record, None, loadgen.stalls)) if record and record["is_complete"] else [record]
        testbed.verdicts.hold("P95 P96: a call that outlasts an upgrade has a true record", [f"{call.name}: {it}" for it in wrong])
    await rollout.nothing_is_lost(LINK_MBPS)


async def there_and_back(testbed: Testbed) -> None:
    """`--earlier` must be the program of 6a4c57e6. Nine relays, so that some do not vote."""
    if not testbed.earlier:
        raise Skipped("it needs --earlier")
    needs_browsers()
    new, testbed.program = str(testbed.program), testbed.earlier
    shape = {"sites": ["london", "paris", "amsterdam"], "relays_per_site": 3, "stores": 3}
    async with testbed.fleet("--turn", "--unsigned-names", kind=LastRelease, **shape) as (fleet, loadgen):
        fleet.unpack_release()
        await fleet.start_all()
        with fleet.minting_service():
            rollout = Rollout(testbed, fleet, loadgen, new)
            await publish(fleet, directory(fleet).replace("link_mbps = 1000.0", f"link_mbps = {LINK_MBPS}.0"), "--wait")
            await asyncio.gather(rollout.deny(), rollout.leave_mail())
            await roll(testbed, rollout, new, fleet.stores + testbed.dice.sample(sorted(fleet.relays()), 9))
            await asyncio.gather(rollout.deny(), rollout.leave_mail())
            await roll(testbed, rollout, rollout.old, testbed.dice.sample(sorted(fleet.relays()), 9) + fleet.stores)
