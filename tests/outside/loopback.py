"""A fleet that we run ourselves, as an operator would, on addresses of 127/8. It has no delay, but its files and disks are ours."""

import asyncio
import contextlib
import itertools
import json
import os
import re
import shutil
import signal
import subprocess
import time

from world import Fault, Skipped, World

TABLES = itertools.count()


class Loopback(World):
    network = None

    async def __aenter__(self):
        """Only writes the fleet, so that a story can edit it before `start_all`."""
        self.folder.mkdir(parents=True)
        self.fleet, self.hosts, self.running = self.folder / "fleet", {}, {}
        self.homes = {}  # The folders of hosts that joined, which are apart from the operator's.
        self.backend = self.fleet / "directory.toml"  # The copy from which calls are minted.
        self.tls = None  # With which to ask a store's start-up gate.
        self.network = self.network or f"127.{100 + os.getpid() // 256 % 100}.{os.getpid() % 256}"  # Apart from other checkers' and from labs'.
        for site in self.sites:
            for number in range(self.settings.get("relays", {}).get(site, self.settings["relays_per_site"])):
                self.enlist(f"{site}/{number}", f"{site} {self.settings.get('extra', '')} {self.settings.get('places', {}).get(site, '')}".strip())
        self.stores = [f"store-0-{number}" for number in range(self.settings["stores"])]
        for name in self.stores:
            self.enlist(name, f"{self.sites[0]} store=0")
        await self.write()
        return self

    async def __aexit__(self, *_):
        await asyncio.gather(*map(self.stop, list(self.running)))
        for name in self.stores:
            shutil.rmtree(self.home(name))  # Its disk and backups are large.

    def enlist(self, name, line):
        taken = [int(address.split(".")[-1]) for address, _ in self.hosts.values()]
        self.hosts[name] = f"{self.network}.{max(taken, default=0) + 1}", line

    async def write(self):
        (self.folder / "hosts").write_text("".join(f"{address} {line}\n" for address, line in self.hosts.values()))
        await self.run("fleet", self.folder / "hosts", "--out", self.fleet, *self.flags)

    def home(self, name):
        return self.homes.get(name, self.fleet / name.replace("/", "-"))

    def processes(self):
        return {
            name: {"pid": process.pid, "running": process.poll() is None}
            | ({} if name in self.stores else {"admin": f"http://{self.network}.{self.number(name)}:9400"})
            for name, process in self.running.items()
        }

    def turn_server(self, relay):
        return self.hosts[relay][0], 3478

    def turn_secret(self):
        return (self.fleet / "turn.secret").read_text().strip()

    def number(self, name):
        return self.hosts[name][0].split(".")[-1]

    def configuration(self, name):
        return self.home(name) / ("store.toml" if name in self.stores else "relay.toml")

    def configure(self, names, **keys):
        """Gives new values, as TOML, to those of these keys that the hosts' files have."""
        for file in map(self.configuration, names):
            text = file.read_text()
            for key, value in keys.items():
                text = re.sub(rf"(?m)^{key} = .*", f"{key} = {value}", text)
            replace(file, text)

    def start(self, name, *wrapper):
        file = self.configuration(name)
        with open(self.folder / f"{self.home(name).name}.log", "a") as log:
            command = [*wrapper, self.program, file.stem, "--config", file]
            self.running[name] = subprocess.Popen(command, stdout=log, stderr=log, process_group=0)

    async def start_all(self):
        for name in self.hosts.keys() - self.running.keys():
            self.start(name)
        if not await self.serving(self.hosts):
            raise RuntimeError(f"the fleet did not start: see {self.folder}")

    async def stop(self, name, how=signal.SIGKILL):
        process = self.running.pop(name)
        self.note(Fault(f"{how.name} {name}", time.time(), time.time(), True))
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, how)
        await asyncio.to_thread(process.wait)

    @contextlib.asynccontextmanager
    async def dropping(self, what, *matches, single=True):
        """Silently drops what these nft matches describe, in the story's own network namespace."""
        table, start = f"cut{next(TABLES)}", time.time()
        rules = "".join(f"{match} drop\n" for match in matches)
        await nft(f"table inet {table} {{ chain it {{ type filter hook input priority 0;\n{rules}}}\n}}\n")
        self.note(fault := Fault(what, start, start, single))
        try:
            yield fault
        finally:
            await nft(f"delete table inet {table}\n")
            fault.end = time.time()

    def cut(self, name, others, deaf=False, single=True, seeds=False):
        """Cuts a relay from other relays, while callers still reach it. With `seeds`, their admin ports are out of reach too."""
        one, rest = self.hosts[name][0], "{ %s }" % ", ".join(self.hosts[other][0] for other in others if other != name)
        matches = [f"ip saddr {source} ip daddr {target} meta l4proto udp" for source, target in [(rest, one), (one, rest)][: 2 - deaf]]
        what = f"{name} {'hears nothing' if deaf else 'is cut'} from {' '.join(other for other in others if other != name)}"
        return self.dropping(what, *matches, *[f"ip daddr {rest} tcp dport 9400"] * seeds, single=single)

    def deaths(self):
        """Also those that have ended by themselves."""
        return super().deaths() + [f"{name} exited with {process.returncode}" for name, process in self.running.items() if process.poll() is not None]

    async def serves(self, name):
        if name not in self.stores:
            return await self.admin(name, "/readyz") is not None
        with contextlib.suppress(OSError, ValueError):
            reader, writer = await asyncio.open_connection(self.hosts[name][0], 2381, ssl=self.tls)
            with contextlib.closing(writer):
                return json.loads(await asyncio.wait_for(reader.readline(), 1))["store_status"]["serving"]

    async def serving(self, names, patience_s=30):
        deadline = time.time() + patience_s
        while not all(await asyncio.gather(*map(self.serves, names))):
            if time.time() > deadline:
                return False
            await asyncio.sleep(0.2)
        return True

    async def mint(self, *words):
        await self.run("mint", "--directory", self.backend, *words)

    async def renew(self):
        """What the operator does when a cell may have lost mail."""
        await self.run("renew", "--directory", self.backend, "--wait")


async def nft(script):
    if not shutil.which("nft") or not os.environ.get("OUTSIDE_OWN_NETWORK"):
        raise Skipped("it needs `nft`, and a network namespace of its own")
    await asyncio.to_thread(subprocess.run, ["nft", "-f", "-"], input=script, text=True, check=True)


def replace(file, text):
    """By renaming, so that nobody reads half of it."""
    spare = file.with_suffix(".new")
    spare.write_text(text)
    spare.chmod(0o600)
    spare.rename(file)
