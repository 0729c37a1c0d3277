"""The apps at the ends of our calls: one on `meshline connect`, and an ICE-lite server behind a sidecar."""

import asyncio
import hashlib
import random
import socket
import struct
import subprocess
import time
from collections.abc import AsyncIterator

from calls import Call, Party, PromptReader
from media import AUDIO, VIDEO
from stock_clients import Client, stun
from turn_client import COOKIE, attribute

from peak.record import CallRecord, Event, PartyRecord, title
from peak.rigs import Address, Rig

XOR_MAPPED_ADDRESS = 0x20
THINKS_S = [0] * 40 + [0.02] * 9 + [0.3]  # Before it gives a receipt.


class App(Party, PromptReader):
    """A party with a window, receipts and a state file, or without, as the dice fall."""

    peer: "App"
    life: asyncio.Task[None]

    def __init__(self, call: Call, side: int, media: list[int], dice: random.Random, is_current: bool) -> None:
        super().__init__(call, side, media)
        self.dice, self.reader = dice, self
        self.window, self.has_state = dice.choice([None, 16, 256]) if is_current else None, dice.random() < 0.5
        self.done_at: dict[str, float] | None = {} if is_current and dice.random() < 0.5 else None
        self.flags = ["--window", str(self.window)] * bool(self.window) + ["--receipts"] * (self.done_at is not None)
        self.said_at: list[float] = []
        self.firsts: list[int] = []

    def join(self) -> None:
        self.firsts.append(0 if self.has_state else len(self.said))
        self.start(self.has_state)

    def say(self, size: int = 0, filler: str = "x") -> None:
        super().say(size, filler)
        self.said_at += [time.time()] * (len(self.said) - len(self.said_at))

    async def lines(self, process: subprocess.Popen[bytes]) -> AsyncIterator[bytes]:
        async for line in super().lines(process):
            yield line
            if self.done_at is not None and self.events[-1]["event"] == "control":
                asyncio.get_running_loop().call_later(self.dice.choice(THINKS_S), self.give_receipt, self.events[-1])

    def give_receipt(self, message: Event) -> None:
        if self.done_at is not None and self.listening and message["life"] == len(self.exits):
            self.done_at.setdefault(title(message["body"]), time.time())
            self.write({"done": message["seq"]})

    def record(self) -> PartyRecord:
        return PartyRecord(**{key: getattr(self, key) for key in PartyRecord.__dataclass_fields__})


class AppCall(Call):
    """A call between two `App`s, whose video keeps to the rate that it is told."""

    a: App
    b: App

    def __init__(self, rig: Rig, kind: str, sites: tuple[str, str], video: bool, says_per_s: int, dice: random.Random) -> None:
        super().__init__(rig.world, kind, sites, video, says_per_s)
        for stream in self.streams():
            stream.close()
        self.apps = self.a, self.b = [App(self, side, [AUDIO, VIDEO][: 1 + video], dice, rig.is_current) for side in (0, 1)]
        self.parties, self.a.peer, self.b.peer = [self.a, self.b], self.b, self.a
        self.kind, self.follows_rate = kind, True

    def record(self) -> CallRecord:
        parties, identifier = [it.record() for it in self.apps], call_id(self.a.credential())
        return CallRecord(self.name, self.kind, parties, self.joined or 0, self.since, self.until, self.away, identifier, True)


def call_id(credential: Event) -> str:
    return hashlib.sha256(credential["call"].encode()).hexdigest()[:16]


class LiteServer(Client):
    """Answers ICE checks, and sends its media to where the last came from (RFC 8445, section 2.5)."""

    UFRAG, PASSWORD = "server", "a-password-of-24-letters"

    def __init__(self) -> None:
        super().__init__("udp")
        self.selected: Address | None = None

    def description(self) -> Event:
        host, port = self.sock(None).getsockname()
        return {"ufrag": self.UFRAG, "pwd": self.PASSWORD, "candidates": [f"candidate:1 1 udp 2130706431 {host} {port} typ host"]}

    def put(self, data: bytes) -> None:
        if self.selected:
            self.send(data, self.selected)

    def handle(self, data: bytes, source: Address, at: float) -> None:
        if data[0] > 3:
            self.take(data, at)
        elif data[:2] == b"\0\1":
            mapped = struct.pack("!HHI", 1, source[1] ^ COOKIE >> 16, int.from_bytes(socket.inet_aton(source[0])) ^ COOKIE)
            self.send(stun(0x101, attribute(XOR_MAPPED_ADDRESS, mapped), self.PASSWORD.encode(), data[8:20]), source)
            self.selected = source
