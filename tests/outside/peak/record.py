"""The record of one world's run: all that the judge may look at. It is judged only after it has been read back from disk."""

import gzip
import json
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from media import Stream
from world import Fault

Event = dict[str, Any]
Span = tuple[float, float]


@dataclass
class PartyRecord:
    """What one party sent and was told. A *life* is one run of its process."""

    name: str
    streams: list[Stream]
    said: list[str] = field(default_factory=list)
    said_at: list[float] = field(default_factory=list)
    events: list[Event] = field(default_factory=list)  # As printed, with our `at` and `life`.
    exits: list[int] = field(default_factory=list)
    firsts: list[int] = field(default_factory=list)  # For each life, the place in `said` of its message number 1.
    done_at: dict[str, float] | None = None  # With `--receipts`: when the app first gave one, by the message's title.
    window: int | None = None
    has_state: bool = False

    def saw(self, *names: str) -> list[Event]:
        return [event for event in self.events if event["event"] in names]


@dataclass
class CallRecord:
    name: str
    kind: str  # "library", "restarting", "mail", "denied", "probe", "webrtc", "misplaced", "sidecar", "room" or "turn".
    parties: list[PartyRecord]
    placed: float
    since: float | None  # From when both were admitted,
    until: float | None  # until the first hang-up.
    away: list[Span] = field(default_factory=list)  # While we had killed a party, or it was between two networks.
    id: str = ""  # As in the relays' logs.
    follows_rate: bool = False
    world: Any = None  # Its run, where `judge.py` looks for the faults.

    def streams(self) -> list[Stream]:
        return [stream for party in self.parties for stream in party.streams]

    def saw(self, *names: str) -> list[Event]:
        return [event for party in self.parties for event in party.saw(*names)]


@dataclass
class Run:
    name: str
    seed: int
    calls: list[CallRecord]
    faults: list[Fault]  # Of relays and links.
    store_faults: list[Fault]  # These excuse no harm to media.
    samples: list[Event]  # Of the relays' /metrics.
    stalls: dict[str, list[Span]]  # By what stalled: the checker's loop, or a core.
    denial: Event  # When `meshline deny` succeeded, and the directory's serial then.
    logged: list[Event] | None  # The id and verdict of each record that `meshline trace --log` made.
    history: dict[str, list[str]]  # The ids from `meshline trace --user`, for each user that we asked about.
    deaths: list[str]  # Relays and stores that ended by themselves.
    stayed_out: list[str]  # Those that did not serve again after a fault.

    def save(self, folder: Path) -> None:
        def plain(value: object) -> object:
            return value.__getstate__() if isinstance(value, Stream) else vars(value)

        (folder / "record.json.gz").write_bytes(gzip.compress(json.dumps(self, default=plain).encode(), 3))

    @classmethod
    def load(cls, folder: Path) -> "Run":
        saved = json.loads(gzip.decompress((folder / "record.json.gz").read_bytes()))
        for key in ("faults", "store_faults"):
            saved[key] = [Fault(**fault) for fault in saved[key]]
        run = cls(**saved | {"calls": []})
        for call in saved["calls"]:
            parties = [PartyRecord(**party | {"streams": list(map(stream_from, party["streams"]))}) for party in call["parties"]]
            run.calls.append(CallRecord(**call | {"parties": parties, "away": list(map(tuple, call["away"])), "world": run}))
        return run


def stream_from(state: list[Any]) -> Stream:
    stream: Stream = Stream.__new__(Stream)
    stream.__setstate__(state)
    return stream


def title(body: str) -> str:
    """A message without its padding: its sender's name, and its number among all that the sender said."""
    return " ".join(body.split(" ")[:2])
