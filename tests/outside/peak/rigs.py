"""The worlds: what is full in each, and how its relays, links and stores are struck."""

import asyncio
import base64
import contextlib
import json
import os
import random
import shutil
import signal
import subprocess
import time
from abc import ABC, abstractmethod
from collections.abc import AsyncIterator
from pathlib import Path
from typing import Any

from calls import until
from host import copy
from loopback import Loopback
from world import Fault, World, toml

from peak.rest import ask

HOME = "london"  # Of every call's party A, and of the relays that are struck.
DOWN_S, LONGEST_S = 3, 480  # Of a fault, and of all of them together.
PAUSES_S = {"hiccup": 0.15, "pause": 0.6, "long pause": DOWN_S}
MINTER = "127.0.0.1", 9402
THIEVES = 3  # Busy loops, which leave a relay a quarter of its core.
KEPT_FILES = ("relay.toml", "store.toml")  # With the keys, they are what a host with an empty disk is given.
Address = tuple[str, int]


class Rig(ABC):
    """A world, the calls that we place in it, and its faults by name."""

    world: Any
    edges: list[str]
    destinations: list[str]  # The last is the far end of the link that is cut.
    lines: dict[str, int]  # How many of each of `Traffic`'s scripts run at once.
    stock_length_s: float
    troubles: list[str]
    store_troubles: list[str]
    operator: list[Any]  # How a command finds the fleet.
    networks = "127.0.0.1", "127.0.0.2"  # Our stock clients' address, and the one that a TURN user changes to.
    floating: dict[str, str] = {}  # The relay that each floating address belongs to.

    def __init__(self, program: Path, folder: Path, cores: list[int]) -> None:
        self.program, self.folder, self.cores, self.sidecar = program, folder, cores, folder / "sidecar"
        self.faults: list[Fault] = []
        self.store_faults: list[Fault] = []
        self.stayed_out: list[str] = []
        self.helpers: dict[str, subprocess.Popen[bytes]] = {}
        # `61ee3f41` is run to show that the check can fail. It has no minter, sidecar, `drain`, windows, receipts or history.
        self.is_current = "minter" in subprocess.check_output([program, "--help"], text=True)
        if not self.is_current:
            self.lines, self.troubles = self.lines | {"sidecar": 0, "room": 0}, [it for it in self.troubles if "drain" not in it]

    @contextlib.asynccontextmanager
    async def running(self) -> AsyncIterator[None]:
        async with self.world:
            try:
                await self.start()
                if self.is_current:
                    self.spawn("sidecar", self.program, "sidecar", "--dir", self.sidecar)
                    await until((self.sidecar / "api.sock").exists, 5)
                yield
            finally:
                for helper in self.helpers.values():
                    helper.kill()
                    helper.wait()

    def spawn(self, name: str, *command: Any) -> None:
        with open(self.folder / f"{name}.txt", "w") as log:
            self.helpers[name] = subprocess.Popen(command, stdout=log, stderr=log)

    def stop_load(self) -> None:
        if (load := self.helpers.get("load")) and load.poll() is None:
            self.helpers.pop("load").kill()
            load.wait()

    async def drain(self, *what: str) -> None:
        await self.world.run("drain", *what, *self.operator)
        await asyncio.sleep(DOWN_S)
        await self.world.run("drain", "--undo", *what, *self.operator)

    def deaths(self) -> list[str]:
        ended = [f"{name} exited with {it.returncode}" for name, it in self.helpers.items() if it.poll() is not None]
        return [*self.world.deaths(), *ended]

    async def is_shelved(self, call: str) -> bool:
        """Whether party A's ledger has left its own key in etcd, for a shelf."""
        return False

    @abstractmethod
    async def start(self) -> None: ...

    @abstractmethod
    async def fill(self, seed: int) -> None:
        """Returns once the world should be full."""

    @abstractmethod
    async def strike(self, trouble: str, relay: str) -> None:
        """Returns as the fault is undone."""

    @abstractmethod
    async def strike_store(self, trouble: str, dice: random.Random) -> None:
        """Returns once the cell can bear another fault."""


class SpreadCell(Loopback):
    """A store at each site, and so proxies at each, as the manual asks. Else one relay would be half of the proxies."""

    minter_token = ""  # Once a minting service runs, every credential comes from it.

    def enlist(self, name: str, line: str) -> None:
        super().enlist(name, f"{self.sites[int(name[-1])]} store=0" if name.startswith("store") else line)
        if not name.startswith("store"):
            address = self.hosts[name][0]
            self.hosts[name] = address, f"{line} tcp=8443 web=ws://{address}:8443"

    async def mint(self, *words: Any) -> None:
        """Takes the words of `meshline mint`. Each party's user is named after its file."""
        if not self.minter_token:
            await super().mint(*words)
            return
        files, rate = dict(zip("ab", map(Path, words[-2:]), strict=True)), 1500 * ("--video" in words)
        sites = {"a": words[words.index("--from") + 1], "b": words[words.index("--to") + 1]}
        body = {side: {"user": file.stem, "site": sites[side], "video_kbps": rate} for side, file in files.items()}
        answer = await ask(asyncio.open_connection(*MINTER), "POST /v1/calls", body, self.minter_token)
        for side, file in files.items():
            file.write_text(json.dumps(answer[side]))


class FullCores(Rig):
    """London's two relays have a core each, and `meshline load` offers them far more calls than they have time for."""

    SITES = [HOME, "frankfurt", "paris"]
    OFFERED = {"library": 1000, "webrtc": 500}
    MBPS = 20_000  # So that bandwidth refuses nothing.
    CELL, FLAGS = SpreadCell, ()

    edges, destinations, stock_length_s = [f"{HOME}/0", f"{HOME}/1"], [HOME, "paris"], 30
    lines = {
        "audio": 7,
        "video": 3,
        "restarting": 4,
        "mail": 4,
        "webrtc": 6,
        "webrtc_video": 2,
        "sidecar": 2,
        "turn": 2,
        "roaming": 2,
        "misplaced": 1,
        "room": 1,
        "probe": 3,
    }
    troubles = ["kill, kept", "kill, old", "kill, empty", *PAUSES_S, "isolate", "sever", "cut", "SIGTERM", "drain", "theft"]
    store_troubles = ["kill, old", "kill, empty", "long pause", "isolate", "kill all", "kill, old", "kill, empty"]

    def __init__(self, program: Path, folder: Path, cores: list[int]) -> None:
        super().__init__(program, folder, cores)
        rates = "--relay-mbps", str(self.MBPS), "--link-mbps", str(self.MBPS)
        settings = {"sites": self.SITES, "relays_per_site": 2, "stores": 3}
        flags = "--turn", *["--unsigned-names"] * self.is_current, *self.FLAGS, *rates
        self.world = self.CELL(program, folder, settings, *flags)
        self.operator = ["--directory", folder / "fleet/directory.toml"]

    def core(self, name: str) -> int:
        return self.cores[self.edges.index(name) if name in self.edges else 2]

    def launch(self, name: str) -> None:
        """The load gives the cell over half of the calls that four cores are to take, so the stores go where there is time."""
        cores = self.cores[3:] if name in self.world.stores else [self.core(name)]
        self.world.start(name, "taskset", "-c", ",".join(map(str, cores)))

    async def start(self) -> None:
        os.sched_setaffinity(0, self.cores[-2:])
        self.world.configure(self.edges, drain_s=0)  # Or on SIGTERM they would serve TURN for an hour.
        if self.is_current:
            for file in map(self.world.configuration, self.world.stores):
                file.write_text(f"shelve_above = 0\n{file.read_text()}")  # The cell is crowded from its first call.
        for name in self.world.hosts:
            self.launch(name)
        await self.world.start_all()
        if self.is_current:
            await self.start_minter()

    async def start_minter(self) -> None:
        key, deadline = self.folder / "minter.key", time.time() + 10
        await self.world.run("keygen", "--kind", "shared", key)
        self.spawn("minter", self.program, "minter", "--token-file", key, *self.operator)
        self.world.minter_token = key.read_text().strip()
        while time.time() < deadline:
            with contextlib.suppress(OSError, RuntimeError):
                await self.world.mint("--from", HOME, "--to", HOME, os.devnull, os.devnull)
                return
            await asyncio.sleep(0.1)

    async def is_shelved(self, call: str) -> bool:
        body = {"key": base64.b64encode(b"m" + bytes.fromhex(call) + b"\0").decode(), "keys_only": True}
        for store in self.world.stores if not self.world.tls else ():
            with contextlib.suppress(OSError, RuntimeError, ValueError):
                connection = asyncio.open_connection(self.world.hosts[store][0], 2379)
                return "kvs" not in await asyncio.wait_for(ask(connection, "POST /v3/kv/range", body), 1)
        return False

    def backup(self, name: str) -> Path:
        return self.folder / "old" / name.replace("/", "-")

    async def fill(self, seed: int) -> None:
        (self.folder / "old").mkdir()
        for name in self.edges:
            await copy(self.world.home(name), self.backup(name))
        for name in self.world.stores:
            async with self.world.stopped([name]):
                await copy(self.world.home(name), self.backup(name))
        group = {"from": HOME, "to": "same-site", "mean_length_s": 30, "video_share": 0.25, "ramp_s": 12, "control_per_s": 0.02}
        scenario = {
            "seed": seed,
            "duration_s": LONGEST_S,
            "world": {"sites": self.SITES, "relays_per_site": 2, "relay_mbps": self.MBPS, "link_mbps": self.MBPS, "access_ms": 0},
            "calls": [group | {"name": client, "client": client, "count": count} for client, count in self.OFFERED.items()],
        }
        (self.folder / "load.toml").write_text(toml(scenario, "\n") + "\n")
        placing = "taskset", "-c", ",".join(map(str, self.cores[3:])), "nice"
        options = "--start", str(int(time.time()) + 3), "--threads", "3", "--out", self.folder / "load", *self.operator
        self.spawn("load", *placing, self.program, "load", self.folder / "load.toml", *options)
        await asyncio.sleep(18)

    async def kill(self, names: list[str], disk: str, how: signal.Signals = signal.SIGKILL) -> None:
        await asyncio.gather(*(self.world.stop(name, how) for name in names))
        down = asyncio.create_task(asyncio.sleep(DOWN_S if how == signal.SIGKILL else 0))
        for name in names:
            if disk == "old":
                await copy(self.backup(name), self.world.home(name))
            elif disk == "empty":
                await asyncio.to_thread(empty, self.world.home(name))
        await down
        for name in names:
            self.launch(name)

    def addresses(self, prefix: str) -> str:
        return "{ " + ", ".join(address for name, (address, _) in self.world.hosts.items() if name.startswith(prefix)) + " }"

    async def strike(self, trouble: str, relay: str) -> None:
        if trouble.startswith("kill, "):
            await self.kill([relay], trouble.removeprefix("kill, "))
        elif trouble == "SIGTERM":
            await self.kill([relay], "kept", signal.SIGTERM)
        elif trouble in PAUSES_S:
            await self.world.pause([relay], PAUSES_S[trouble])
        elif trouble == "theft":
            spin = "timeout", str(DOWN_S), "taskset", "-c", str(self.core(relay)), "sh", "-c", "while :; do :; done"
            await asyncio.gather(*(asyncio.to_thread(subprocess.run, spin) for _ in range(THIEVES)))
        elif trouble == "drain":
            await self.drain("--relay", relay)
        else:
            ends = [self.addresses(HOME), self.addresses(self.destinations[-1])]
            cuts = {
                "isolate": lambda: self.world.dropping(
                    trouble, *(f"ip {it} {self.addresses(relay)}" for it in ("saddr", "daddr"))
                ),
                "sever": lambda: self.world.cut(relay, self.world.relays()),
                "cut": lambda: self.world.dropping(trouble, *(f"ip saddr {a} ip daddr {b}" for a, b in (ends, ends[::-1]))),
            }
            async with cuts[trouble]():
                await asyncio.sleep(DOWN_S)

    async def strike_store(self, trouble: str, dice: random.Random) -> None:
        stores = self.world.stores
        await (self.kill(stores, "kept") if trouble == "kill all" else self.strike(trouble, dice.choice(stores)))
        if not await self.world.serving(stores, 60):
            self.stayed_out.append(f"a store, after {trouble}")


def empty(home: Path) -> None:
    for file in home.iterdir():
        if file.is_dir():
            shutil.rmtree(file)
        elif file.name not in KEPT_FILES and file.suffix not in (".key", ".secret", ".pem"):
            file.unlink()


class FullLinks(Rig):
    """A lab with an ocean's delay, whose links our own calls fill."""

    CAPACITY = {"relays_per_site": 2, "relay_mbps": 200, "link_mbps": 16}
    STORE_HEALS_S = 17

    # A stock client that has gone keeps its reservation for 20 s, which would leave the links idle. So these calls last.
    destinations, stock_length_s = ["new-york"], 1000
    lines = {
        "webrtc": 2,
        "webrtc_video": 1,
        "sidecar": 1,
        "turn": 1,
        "roaming": 1,
        "audio": 2,
        "restarting": 2,
        "mail": 2,
        "video": 8,
        "probe": 1,
    }
    troubles = ["kill, old", "kill, empty", "pause", "long pause", "isolate", "sever", "cut"]
    store_troubles = ["kill, old", "kill, empty", "long pause"]

    def __init__(self, program: Path, folder: Path, cores: list[int]) -> None:
        super().__init__(program, folder, cores)
        europe = [HOME, "paris", "frankfurt"]
        settings = {"sites": [*europe, "new-york"], "stores": [europe], "loss_percent": 0.1, **self.CAPACITY}
        settings["link"] = [{"between": ["frankfurt", "new-york"], "mbps": 0}]
        self.world, self.operator = World(program, folder, settings), ["--dir", folder]
        self.edges = [f"{HOME}/{number}" for number in range(self.CAPACITY["relays_per_site"])]

    async def start(self) -> None:
        """The lab has started everything."""

    async def fill(self, seed: int) -> None:
        await asyncio.sleep(6)

    async def strike(self, trouble: str, relay: str) -> None:
        if trouble.startswith("drain"):
            await self.drain("--site", HOME)
            return
        for_s = PAUSES_S.get(trouble, DOWN_S)
        target = {"cut": [HOME, self.destinations[-1]], "dark site": HOME}.get(trouble, relay)
        await self.world.fault(for_s=for_s, target=target, **lab_keys(trouble))
        await asyncio.sleep(for_s)

    async def strike_store(self, trouble: str, dice: random.Random) -> None:
        keys = lab_keys(trouble)
        await self.world.fault(for_s=DOWN_S, target="leader", **keys | {"kind": f"store-{keys['kind']}"})
        await asyncio.sleep(DOWN_S + self.STORE_HEALS_S)


def lab_keys(trouble: str) -> dict[str, str]:
    if trouble.startswith("kill, "):
        return {"kind": "crash", "disk": trouble.removeprefix("kill, ")}
    return {"kind": "pause" if trouble in PAUSES_S else "outage" if trouble == "dark site" else trouble}


class FullRelays(FullLinks):
    """The same, but it is the relays' own bandwidth that is full. The other sites have room for London's callers."""

    CAPACITY = {"relays_per_site": 2, "relay_mbps": 30, "link_mbps": 200}

    troubles = [*FullLinks.troubles, "drain site", "dark site"]
