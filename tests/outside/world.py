"""A world of real relays, reached only through `meshline lab`, cluster.json and the admin API."""

import asyncio
import contextlib
import json
import os
import signal
import subprocess
import time
import urllib.request
from dataclasses import dataclass
from pathlib import Path


class Skipped(Exception):
    """The story can't be run on this machine."""


@dataclass
class Fault:
    what: str
    start: float
    end: float
    single: bool  # One relay or link at most, so the promise of recovery stands.
    too_thin: bool = False  # It leaves no path with room for all the audio, so a trickle is the most that can be asked.
    starves: bool = False  # It leaves no relay with time for video.


class World:
    def __init__(self, program, folder, settings, *flags):
        self.program, self.folder, self.settings = str(program), Path(folder), settings
        self.flags, self.sites, self.faults = flags, settings["sites"], []

    async def __aenter__(self):
        self.folder.mkdir(parents=True)
        scenario = self.folder / "world.toml"
        scenario.write_text(f"duration_s = 60\n[world]\n{toml(self.settings, chr(10))}\n")
        with open(self.folder / "lab.log", "w") as log:
            command = [self.program, "lab", "up", scenario, "--dir", self.folder, *self.flags]
            self.lab = subprocess.Popen(command, stdout=log, stderr=log)
        while not (self.folder / "cluster.json").exists():
            if self.lab.poll() is not None:
                raise RuntimeError(f"the lab did not start: see {self.folder}/lab.log")
            await asyncio.sleep(0.1)
        return self

    async def __aexit__(self, *_):
        self.lab.terminate()
        await asyncio.to_thread(self.lab.wait)

    def processes(self):
        """The relays and store nodes of cluster.json, by name."""
        cluster = json.loads((self.folder / "cluster.json").read_text())
        return {entry["name"]: entry for entry in cluster["relays"] + cluster.get("stores", [])}

    def relays(self):
        return [name for name, entry in self.processes().items() if "admin" in entry]

    def turn_server(self, relay):
        host, port = self.processes()[relay]["turn"].split(":")
        return host, int(port)

    def turn_secret(self):
        return json.loads((self.folder / "cluster.json").read_text())["turn_secret"]

    async def run(self, *words):
        """What a command of the program prints."""
        done = await asyncio.to_thread(subprocess.run, [self.program, *words], capture_output=True, text=True)
        if done.returncode:
            raise RuntimeError(f"{words}: {done.stderr.strip()}")
        return done.stdout.strip()

    async def succeeds(self, *words):
        done = await asyncio.to_thread(subprocess.run, [self.program, *words], capture_output=True, text=True)
        with open(self.folder / "commands.txt", "a") as log:
            print(clock(time.time()), *words, f"exited with {done.returncode}\n{done.stdout}{done.stderr}", file=log)
        return not done.returncode

    async def leader(self, site):
        return [relay for relay in self.relays() if relay.startswith(f"{site}/") and (await self.metrics(relay) or {}).get("meshline_leader")][0]

    async def ask_lab(self, verb, *words):
        return await self.run("lab", verb, "--dir", self.folder, *words)

    async def mint(self, *words):
        await self.ask_lab("call", *words)

    async def fault(self, kind, for_s, single=True, too_thin=False, **keys):
        """Starts a fault, which the lab undoes after `for_s`."""
        line, start = toml({"kind": kind, **keys, "for_s": for_s}, ", "), time.time()
        struck = await self.ask_lab("fault", line)
        self.note(Fault(f"{struck} ({line})", start, time.time() + for_s, single, too_thin))
        return struck

    async def pause(self, names, for_s, single=True):
        """Stops relays or store nodes behind the lab's back."""
        pids = await with_children([self.processes()[name]["pid"] for name in names])
        self.note(Fault(f"SIGSTOP {' '.join(names)} for {for_s} s", time.time(), time.time() + for_s, single))
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        await asyncio.sleep(for_s)
        for pid in pids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGCONT)

    @contextlib.asynccontextmanager
    async def stopped(self, names, single=True):
        """As `pause`, for as long as the body takes."""
        pids = await with_children([self.processes()[name]["pid"] for name in names])
        self.note(fault := Fault(f"SIGSTOP {' '.join(names)}", time.time(), time.time(), single))
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        try:
            yield
        finally:
            for pid in pids:
                os.kill(pid, signal.SIGCONT)
            fault.end = time.time()

    def kill(self, name):
        """Kills a relay for good, behind the lab's back."""
        self.note(Fault(f"SIGKILL {name}", time.time(), time.time(), True))
        os.kill(self.processes()[name]["pid"], signal.SIGKILL)

    def deaths(self):
        """The relays and stores whose logs tell of a panic."""
        logs = [*self.folder.glob("*.log"), *self.folder.glob("logs/*")]
        return [f"{log.name}: {line}" for log in logs for line in log.read_text(errors="replace").splitlines() if "panicked at" in line]

    def note(self, fault):
        self.faults.append(fault)
        with open(self.folder / "faults.log", "a") as log:
            print(clock(fault.start), fault.what, file=log)

    async def admin(self, relay, path, token=None):
        """A page of the relay's admin API, or None if it is not given."""

        def fetch(url):
            request = urllib.request.Request(url, headers={"Authorization": f"Bearer {token}"} if token else {})
            with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=1) as page:
                return page.read().decode()

        with contextlib.suppress(OSError):
            return await asyncio.to_thread(fetch, self.processes()[relay]["admin"] + path)

    async def metrics(self, relay):
        """The relay's /metrics, or None if it does not answer."""
        text = await self.admin(relay, "/metrics")
        rows = (line.rsplit(" ", 1) for line in (text or "").splitlines() if not line.startswith("#"))
        return text and {name: float(value) for name, value in rows}

    async def count(self, counter):
        """A counter, summed over the relays that answer."""
        pages = await asyncio.gather(*map(self.metrics, self.relays()))
        return sum(value for page in pages if page for name, value in page.items() if name.startswith(f"meshline_{counter}_total"))


def toml(keys, separator):
    def text(value):
        if isinstance(value, dict):
            return "{" + toml(value, ", ") + "}"
        return f"[{', '.join(map(text, value))}]" if isinstance(value, list) else json.dumps(value)

    return separator.join(f"{key} = {text(value)}" for key, value in keys.items())


async def with_children(pids):
    """A store node runs etcd as its child."""
    found = await asyncio.to_thread(subprocess.run, ["pgrep", "-P", ",".join(map(str, pids))], capture_output=True)
    return pids + [int(child) for child in found.stdout.split()]


def alive(pid):
    with contextlib.suppress(OSError):
        return Path(f"/proc/{pid}/stat").read_text().rsplit(") ")[-1][0] != "Z"
    return False


def clock(moment):
    return time.strftime("%H:%M:%S", time.gmtime(moment)) + f".{int(moment % 1 * 1000):03}"
