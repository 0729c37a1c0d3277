"""Rooms of up to four. We are the app's backend, `people.mjs` runs the package, and our ICE clients carry each call's media."""

import asyncio
import itertools
import json
import random
import time
from pathlib import Path

from calls import TICK_S, LoadGenerator, until
from stock_clients import StockCall

from peak.apps import call_id
from peak.record import CallRecord, Event, PartyRecord, Span
from peak.rest import ask
from peak.rigs import HOME, MINTER, Rig
from peak.stock import Browser

SITES = [HOME, "paris", HOME, "frankfurt"]  # Of a full room's people.
ANSWER_S, ENDS_S = 15, 90
SAYS_PER_S = 1
RERUNS = 4  # Of a page that ended unsettled. Each gives up after 25 s without its mailbox.
SAME_TURN_S = 0.05  # A page hangs up its calls just before it tells why.
NUMBERS = itertools.count(1)


class Pair:
    """The call between two people."""

    def __init__(self, entries: list[Event], windows: dict[str, int]) -> None:
        self.entries = sorted(entries, key=lambda it: it["credential"]["party"])
        self.name, self.placed = f"room-{next(NUMBERS)}", time.time()
        self.people = [it["user"] for it in self.entries]
        self.parties = [
            PartyRecord(self.name + side, [], firsts=[0], exits=[0], window=windows[person], has_state=True)
            for side, person in zip("ab", self.people, strict=True)
        ]
        self.media: StockCall | None = None
        self.until: float | None = None  # When either of them left the room, by our order or because it was turned away.

    def both_saw(self, name: str) -> bool:
        return all(party.saw(name) for party in self.parties)

    def is_decided(self) -> bool:
        return bool(self.media and self.media.since) or any(party.saw("ending") for party in self.parties)

    def stop(self, at: float) -> None:
        self.until = self.until or at
        if self.media:
            self.media.until = self.media.until or at

    def record(self) -> CallRecord:
        since = self.media.since if self.media and self.media.since and self.media.since < self.media.until else None
        for party, streams in zip(self.parties, self.media.sends if self.media else [], strict=False):
            party.streams = streams
        identifier = call_id(self.entries[0]["credential"])
        return CallRecord(self.name, "room", self.parties, self.placed, since, self.until, id=identifier)


class Rooms:
    process: asyncio.subprocess.Process

    def __init__(self, rig: Rig, feeder: LoadGenerator, dice: random.Random) -> None:
        self.rig, self.feeder, self.dice = rig, feeder, dice
        self.pairs: list[Pair] = []
        self.windows: dict[str, int] = {}
        self.turned_away: set[str] = set()
        self.stalls: list[Span] = []  # Of the pages' process.

    async def start(self) -> None:
        pipe, script = asyncio.subprocess.PIPE, Path(__file__).with_name("people.mjs")
        with open(self.rig.folder / "people.txt", "w") as log:
            self.process = await asyncio.create_subprocess_exec("node", script, stdin=pipe, stdout=pipe, stderr=log)
        self.listener = asyncio.create_task(self.listen())
        self.feeder.others.append(self)

    async def stop(self) -> None:
        if self.process.returncode is not None:
            self.rig.stayed_out.append(f"the pages' process, which exited with {self.process.returncode}")
        self.process.stdin.close()
        await self.listener

    def order(self, order: str, person: str = "", **more: object) -> None:
        self.process.stdin.write(json.dumps({"order": order, "person": person, **more}).encode() + b"\n")

    async def listen(self) -> None:
        async for line in self.process.stdout:
            event = {"life": 0} | json.loads(line) | {"at": time.time()}
            person, peer = event.pop("person"), event.pop("peer")
            if event["event"] == "stall":
                self.stalls.append(event["span"])
            if event["event"] == "turned_away":
                self.turned_away.add(person)
                for pair in self.pairs_of(person):
                    pair.stop(event["at"] - SAME_TURN_S)
            for pair in self.pairs_of(person):
                if peer in pair.people:
                    self.note(pair, pair.parties[pair.people.index(person)], event)

    def note(self, pair: Pair, party: PartyRecord, event: Event) -> None:
        if event["event"] == "said":
            party.said.append(event["body"])
            party.said_at.append(event["at"])
            return
        party.events.append(event)
        if event["event"] == "connect" and pair.both_saw("connect") and not pair.media and not pair.until:
            clients = [Browser(self.rig, it["credential"]) for it in pair.entries]
            pair.media = StockCall(self.feeder, "room", clients, False, "")

    def pairs_of(self, person: str) -> list[Pair]:
        return [pair for pair in self.pairs if person in pair.people]

    def feed(self, tick: int) -> None:
        """Has people talk, and tells their connections what our clients have heard."""
        readings = {}
        for pair in (it for it in self.pairs if not it.until):
            for side, (person, peer) in enumerate(itertools.permutations(pair.people)):
                if self.dice.random() < SAYS_PER_S * TICK_S:
                    self.order("say", person, peer=peer, name=pair.parties[side].name, size=self.dice.choice([0] * 9 + [2000]))
                if pair.media and (client := pair.media.clients[side]).selected:
                    arrived, (address, port) = client.hears[0].arrived, client.selected
                    at = arrived[-1] if arrived else 0
                    readings[f"{person} {peer}"] = {"address": address, "port": port, "count": len(arrived), "at": at}
        if tick % 2:
            self.order("readings", readings=readings)

    def update(self, people: list[str]) -> None:
        entries = [entry for pair in self.pairs if not pair.until for entry in pair.entries]
        for person in people:
            self.order("update", person, entries=[it for it in entries if it["user"] == person])

    async def enter(self, members: dict[str, str], site: str) -> tuple[str, bool]:
        """Gives the newcomer's name, and whether all its calls were admitted. `members` has each one's site."""
        person = f"person-{next(NUMBERS)}"
        self.windows[person] = self.dice.choice([1, 16])
        body = {"members": [{"user": it, "site": at} for it, at in members.items()], "newcomer": {"user": person, "site": site}}
        answer = await ask(asyncio.open_connection(*MINTER), "POST /v1/rooms", body, self.rig.world.minter_token)
        pairs = [Pair([it for it in answer["entries"] if other in (it["user"], it["peer"])], self.windows) for other in members]
        self.pairs += pairs
        self.order("enter", person, window=self.windows[person])
        self.update([*members, person])
        await until(lambda: person in self.turned_away or all(it.is_decided() for it in pairs), ANSWER_S)
        return person, person not in self.turned_away and all(it.media and it.media.since for it in pairs)

    def leave(self, person: str, members: list[str]) -> list[Pair]:
        """Gives the calls that are over by that."""
        pairs = [it for it in self.pairs_of(person) if set(it.people) <= {person, *members}]
        for pair in pairs:
            pair.stop(time.time())
        self.order("hang up", person)
        self.update(members)
        return pairs

    async def settle(self, pair: Pair) -> CallRecord:
        await asyncio.sleep(0.5)  # For any packet that is late.
        if pair.media:
            await pair.media.end()
            self.feeder.others.remove(pair.media)
        await asyncio.gather(*(self.collect(*it) for it in zip(pair.parties, pair.entries, strict=True)))
        self.pairs.remove(pair)
        return pair.record()

    async def collect(self, party: PartyRecord, entry: Event) -> None:
        while await until(lambda: len(party.saw("ended")) == len(party.exits), ENDS_S):
            is_hopeless = any(it["life"] and "can't tell" in it["message"] for it in party.saw("error"))  # The cell is in doubt.
            if party.saw("ended")[-1]["settled"] or is_hopeless or len(party.exits) > RERUNS:
                return
            self.order("collect", entry["user"], peer=entry["peer"], credential=entry["credential"], life=len(party.exits))
            party.exits.append(0)
            party.firsts.append(0)
