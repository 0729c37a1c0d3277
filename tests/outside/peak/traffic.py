"""The calls that we record. Each *line* places one call after another, and tries again when it is refused."""

import asyncio
import json
import random
import time
from collections.abc import Awaitable, Callable
from typing import Any

from calls import LoadGenerator, until
from stock_clients import Ice, StockCall

from peak.apps import App, AppCall, LiteServer, call_id
from peak.record import CallRecord, Event, PartyRecord
from peak.rest import ask
from peak.rigs import HOME, Rig
from peak.rooms import SITES, Rooms
from peak.stock import Browser, TurnUser

ANSWER_S = 15  # For a call to be admitted or refused.
MEAN_LENGTH_S, RETRY_S, BURST_EVERY_S = 45, 1.5, 8
MOST_OPEN = 100  # Calls pile up while the cell is down, and `media.py` has ports for about 300.
MOST_PAIRS = 12  # So do rooms' calls, whose pages share one thread.
RERUNS = 2  # Of a party that ended unsettled, to collect the rest of its mail.
Script = Callable[[random.Random], Awaitable[None]]


class Traffic:
    def __init__(self, rig: Rig, dice: random.Random) -> None:
        self.rig, self.world, self.dice = rig, rig.world, dice
        self.feeder = LoadGenerator(rig.world, self.fork())
        self.rooms = Rooms(rig, self.feeder, self.fork()) if rig.lines.get("room") else None
        self.records: list[CallRecord] = []
        self.lines: list[asyncio.Task[None]] = []
        self.is_over = False

    def fork(self) -> random.Random:
        return random.Random(self.dice.random())

    async def begin(self) -> None:
        if self.rooms:
            await self.rooms.start()
        for name, count in self.rig.lines.items():
            for _ in range(count):
                self.lines.append(asyncio.create_task(self.repeat(getattr(self, name), self.fork())))
                await asyncio.sleep(0.1)

    async def repeat(self, script: Script, dice: random.Random) -> None:
        while not self.is_over:
            if len(self.feeder.calls) < MOST_OPEN * (2 if script == self.probe else 1):
                await script(dice)
            await self.wait(dice.uniform(0.5, 1.5) * RETRY_S)

    async def finish(self) -> None:
        self.is_over = True
        while self.lines:
            await self.lines.pop()
        self.feeder.pump.cancel()
        if self.rooms:
            await self.rooms.stop()

    async def wait(self, for_s: float, is_done: Callable[[], object] = lambda: False) -> None:
        end = time.time() + for_s
        while time.time() < end and not self.is_over and not is_done():
            await asyncio.sleep(min(0.2, end - time.time()))

    # Parties that use the library.

    async def book(self, kind: str, dice: random.Random, video: bool = False, says_per_s: int = 2, to: str = "") -> AppCall:
        sites = HOME, to or dice.choice(self.rig.destinations)
        call = AppCall(self.rig, kind, sites, video, says_per_s, dice)
        await self.world.mint("--from", HOME, "--to", sites[1], *["--video"] * video, *(f"{it.path}.json" for it in call.apps))
        self.feeder.calls.append(call)
        return call

    async def dial(self, call: AppCall, patience_s: float = ANSWER_S) -> bool:
        """A rings at once, so that even a call that is refused has a message."""
        call.a.join()
        call.a.say()
        call.b.join()
        await until(lambda: call.since or call.refused(), patience_s)
        return bool(call.since)

    def close(self, call: AppCall) -> None:
        """A party may wait a minute for its cell, and its line must not."""
        self.lines.append(asyncio.create_task(self.settle(call)))

    async def settle(self, call: AppCall) -> None:
        if call.refused():
            await until(lambda: call.a.life.done() and call.b.life.done(), 5)
        await call.end()
        for party in call.apps * RERUNS:
            if not any(end["settled"] for end in party.saw("ended")):
                party.join()
                await until(party.life.done, 5)
                await call.end()
        self.keep(call)

    def keep(self, call: AppCall) -> None:
        self.feeder.forget(call)
        self.records.append(call.record())

    async def talk(self, call: AppCall, dice: random.Random, for_s: float) -> None:
        """Beside the steady messages, a party now and then sends a burst as long as the other's window."""
        end = time.time() + for_s
        while time.time() < end and not self.is_over:
            await self.wait(min(0.5, end - time.time()))
            if dice.random() < 0.5 / BURST_EVERY_S:
                party = dice.choice(call.apps)
                for _ in range(min(party.peer.window or 3, 100)):
                    party.say()

    async def audio(self, dice: random.Random, video: bool = False) -> None:
        call = await self.book("library", dice, video)
        if await self.dial(call):
            await self.talk(call, dice, 3 + dice.expovariate(1 / MEAN_LENGTH_S))
            dice.choice(call.apps).hang_up()
            await asyncio.sleep(dice.uniform(0, 0.3))
        self.close(call)

    async def video(self, dice: random.Random) -> None:
        await self.audio(dice, video=True)

    async def probe(self, dice: random.Random) -> None:
        """It hangs up at once, so that refusals are seen even when every other line has a call."""
        call = await self.book("library", dice, video=True)
        if await self.dial(call):
            self.close(call)
        else:  # Nor does it wait for the cell.
            await asyncio.gather(call.a.kill(), call.b.kill())
            call.kind = "probe"
            self.keep(call)

    async def restarting(self, dice: random.Random) -> None:
        """Its parties are killed as they talk, and join again."""
        call = await self.book("restarting", dice, says_per_s=4)
        if await self.dial(call):
            for _ in range(6):
                await self.talk(call, dice, dice.uniform(2, 8))
                if self.is_over:
                    break
                await self.restart(dice.choice(call.apps), dice.choice([0, 0.2, 2]))
            await asyncio.sleep(2)
        self.close(call)

    async def restart(self, party: App, after_s: float) -> None:
        await party.kill()
        await asyncio.sleep(after_s)
        party.call.away.append((party.died, time.time()))
        party.join()
        await until(lambda: party.listening, 10)

    async def mail(self, dice: random.Random) -> None:
        """A leaves messages and goes. For a fault or two the cell has the only copy, and then B collects."""
        call = await self.book("mail", dice, says_per_s=0)
        call.a.join()
        for size in [0, 3000, dice.choice([16384, 16384, 200])] + [0] * 9:  # A shelf takes up to 10 kB.
            call.a.say(size)
        await until(lambda: call.a.acked() == len(call.a.said) or call.a.life.done(), 20)
        await call.end()
        await self.wait(dice.uniform(5, 25))
        if call.a.acked() and await self.rig.is_shelved(call_id(call.a.credential())):
            call.b.events.append({"event": "shelved", "at": time.time(), "life": 0})
        call.b.join()
        await until(call.b.life.done, 30)
        self.close(call)

    # Stock clients.

    async def credentials(self, dice: random.Random, video: bool) -> list[Event]:
        files = [self.world.folder / "calls" / f"stock-{dice.getrandbits(48):x}.json" for _ in "ab"]
        await self.world.mint("--from", HOME, "--to", dice.choice(self.rig.destinations), *["--video"] * video, *files)
        return [json.loads(file.read_text()) for file in files]

    async def carry(self, kind: str, clients: list[Any], dice: random.Random, video: bool = False, roams: bool = False) -> None:
        """Without floating addresses a TURN call dies with either server, as the documents say. So ours ends as one is struck."""

        def strikes() -> list[float]:
            servers = [it for client in clients if kind == "turn" and not self.rig.floating for it in client.servers]
            return [it.start for it in self.rig.faults for name, since in servers if it.end > since and name in it.what]

        placed, call = time.time(), StockCall(self.feeder, kind, clients, video, "")
        await call.heard(ANSWER_S)
        answered = time.time()
        if any(stream.numbers for stream in call.streams()):
            await until(lambda: call.since, 3)
        if call.since:
            talk = self.wait(3 + dice.expovariate(1 / self.rig.stock_length_s), strikes)
            await (self.roam(call, dice, strikes) if roams else talk)
            talk.close()
        call.until = min([call.until or time.time(), *strikes()])
        await asyncio.sleep(0.5)  # For any packet that is late.
        await call.end()
        self.feeder.others.remove(call)
        parties = []
        for side, client, streams in zip("ab", clients, call.sends, strict=True):
            events = [{"event": "ice", "at": at, "what": what} for at, what in client.log]
            events += getattr(client, "moves", [])
            events += [{"event": "refused", "at": answered}] * (getattr(client, "is_refused", False) and not call.since)
            parties.append(PartyRecord(call.name + side, list(streams), events=events))
        since = call.since if call.since and call.since < call.until else None
        identifier = call_id(clients[1].credential) if isinstance(clients[1], Ice) else ""
        self.records.append(CallRecord(call.name, kind, parties, placed, since, call.until, call.away, identifier))

    async def roam(self, call: StockCall, dice: random.Random, is_struck: Callable[[], object]) -> None:
        """Every few seconds A changes its network, and takes either of its site's servers."""
        a, b = call.clients
        while True:
            await self.wait(dice.uniform(3, 8), is_struck)
            if self.is_over or is_struck():
                return
            has_moved = await a.move(dice.choice(self.rig.edges), b, dice.uniform(0.5, 1.5))
            if not has_moved:
                call.until = a.moves[-1]["left"]
                return
            call.away.append((a.moves[-1]["left"], a.moves[-1]["at"]))

    async def webrtc(self, dice: random.Random, video: bool = False) -> None:
        await self.carry("webrtc", [Browser(self.rig, it) for it in await self.credentials(dice, video)], dice, video)

    async def misplaced(self, dice: random.Random) -> None:
        """The backend has guessed London for A, who is nearer to the other sites."""
        ours, theirs = await self.credentials(dice, False)
        await self.carry("misplaced", [Browser(self.rig, ours, far_from=HOME), Browser(self.rig, theirs)], dice)

    async def webrtc_video(self, dice: random.Random) -> None:
        await self.webrtc(dice, video=True)

    async def ask_sidecar(self, method: str, party: str, body: Event | None = None) -> None:
        await ask(asyncio.open_unix_connection(self.rig.sidecar / "api.sock"), f"{method} /v1/parties/{party}", body)

    async def sidecar(self, dice: random.Random) -> None:
        (ours, theirs), server, name = await self.credentials(dice, False), LiteServer(), f"{dice.getrandbits(48):x}"
        await self.ask_sidecar("PUT", name, {"credential": ours})
        await self.ask_sidecar("PUT", name, {"server": server.description()})
        await self.carry("sidecar", [server, Browser(self.rig, theirs)], dice)
        await self.ask_sidecar("DELETE", name)

    async def turn(self, dice: random.Random, roams: bool = False) -> None:
        servers = [dice.choice(self.rig.edges), f"{self.rig.destinations[-1]}/{dice.randrange(2)}"]
        a, b = clients = [TurnUser(self.rig, server) for server in servers]
        if [await a.allocate(), await b.allocate()] == [0, 0] == list(await asyncio.gather(a.bind(b.relayed), b.bind(a.relayed))):
            await self.carry("turn", clients, dice, roams=roams)
        else:
            a.close()
            b.close()

    async def roaming(self, dice: random.Random) -> None:
        await self.turn(dice, roams=True)

    async def room(self, dice: random.Random) -> None:
        """People try to enter until there are four. Now and then one of them leaves, and another tries."""
        members: dict[str, str] = {}
        while not self.is_over:
            if len(self.rooms.pairs) > MOST_PAIRS:
                await self.wait(RETRY_S)
            elif len(members) < len(SITES):
                site = next(it for it in SITES if list(members.values()).count(it) < SITES.count(it))
                person, has_entered = await self.rooms.enter(members, site)
                members[person] = site
                if not has_entered:
                    self.see_out(person, members)
                await self.wait(dice.uniform(0.5, 1.5) * RETRY_S)
            else:
                await self.wait(dice.uniform(15, 30))
                self.see_out(dice.choice(list(members)), members)
        for person in list(members):
            self.see_out(person, members)

    def see_out(self, person: str, members: dict[str, str]) -> None:
        async def keep(pair: Any) -> None:
            self.records.append(await self.rooms.settle(pair))

        del members[person]
        self.lines += [asyncio.create_task(keep(pair)) for pair in self.rooms.leave(person, list(members))]
