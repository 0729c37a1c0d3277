"""Fills a world with calls, strikes it, and writes the record: calls-*.jsonl, wire, and world.json."""
import json
import os
import random
import re
import shutil
import signal
import sys
import threading
import time

from rig.base import say, until

from .world import HERE

FAULTS = ["kill kept", "kill old", "kill empty", "pause 0.15", "pause 0.6", "pause 3", "isolate both", "isolate in", "isolate out", "sever both", "sever in", "sever out", "cut both", "cut one", "term", "drain"]
STORE_FAULTS = ["kill kept", "kill old", "kill empty", "pause 3", "isolate both", "isolate in", "isolate out"]


class Play:
    downs = 0.1, 1, 3, 3, 5  # How long a fault lasts.

    def __init__(self, world, seed):
        self.world, self.seed, self.dice, self.is_over = world, seed, random.Random(seed), False
        self.record = {"seed": seed, "hosts": world.n, "site": world.site, "relays": world.relays, "drain_s": world.drain_s, "faults": [], "denials": [], "samples": [], "notes": [], "ready": []}
        self.workers, self.threads, self.command = [], [], threading.Lock()
        for name in "parties", "to-deny":
            os.mkdir(f"{world.folder}/{name}")

    def beside(self, work, *words):
        self.threads.append(thread := threading.Thread(target=work, args=words, daemon=True))
        thread.start()

    def call(self, groups, **plan):
        """Starts a process for each group of lines."""
        world = self.world
        for device in (it for lines in groups for line in lines if line["kind"].endswith("sidecar") for it in line["devices"]):
            world.spawn(f"sidecar-{device}", device, [world.program, "sidecar", "--dir", f"sidecar-{device}", "--server-side", world.ip(device)])
        for lines in groups:
            number = len(self.workers)
            whole = plan | {"folder": world.folder, "seed": self.seed * 100 + number, "number": number, "ns": world.ns, "lines": lines}
            env = os.environ | {"PYTHONPATH": f"tests:{os.path.dirname(HERE)}"}
            self.workers.append(world.spawn(f"callers-{number}", "operator", [sys.executable, "-Bm", "rush.calls", json.dumps(whole)], cwd=os.getcwd(), env=env, pass_fds=list(world.ns.values())))
        self.beside(self.sample), self.beside(self.deny)

    def sample(self):
        while not self.is_over:
            self.record["samples"].append({"at": time.time(), "shapers": [list(self.world.counts[:300]), list(self.world.counts[512:812])], "relays": {it: self.world.metrics(it) for it in self.world.relays}})
            time.sleep(3)

    def deny(self):
        while not self.is_over:
            for name in os.listdir(folder := self.world.folder + "/to-deny"):
                with self.command:
                    began, done = time.time(), self.world.run("deny", "--wait", "--call", name, must=False)
                self.record["denials"].append({"name": name, "began": began, "ended": time.time(), "status": done.returncode, "said": (done.stdout + done.stderr)[-400:]})
                os.unlink(f"{folder}/{name}")
            time.sleep(0.2)

    def back_up(self):
        for name in self.world.relays + self.world.stores:
            is_store = name in self.world.stores
            is_store and self.world.signal(name, signal.SIGSTOP)
            self.world.back_up(name)
            is_store and (self.world.signal(name, signal.SIGCONT), time.sleep(0.5))

    def strike(self, fault, name, down_s=None, program=None):
        world, (kind, _, how) = self.world, fault.partition(" ")
        down_s = self.dice.choice(self.downs) if down_s is None else down_s
        entry = {"fault": fault, "target": name, "began": time.time(), "is_store": name in world.stores, "down_s": down_s}
        say(fault, name, down_s)
        if kind in ("kill", "term"):
            entry["status"], entry["exited"] = world.stop(name, signal.SIGKILL if kind == "kill" else signal.SIGTERM), time.time()
            world.change_disk(name, how or "kept"), time.sleep(down_s * (kind == "kill")), world.start(name, program)
        elif kind == "pause":
            world.signal(name, signal.SIGSTOP), time.sleep(float(how)), world.signal(name, signal.SIGCONT)
        elif kind == "drain":
            for words in (), ("--undo",):
                with self.command:
                    done = world.run("drain", *["--link", *name] if how else ["--relay", name], *words, must=False)
                done.returncode and self.record["notes"].append(f"drain {words}: {done.stderr}")
                words or time.sleep(max(8, down_s))
        else:
            others = list(world.n) if kind == "isolate" else world.relays
            ends = [world.at(it) for it in name] if kind == "cut" else [others, [name]] if how == "in" else [[name], others]
            heal = world.cut(*ends, both=how == "both")
            time.sleep(max(down_s, 1)), heal()
        entry["ended"] = time.time()
        self.record["faults"].append(entry)
        if isinstance(name, str):
            is_back = until(lambda: world.serves(name), 90, step=0.1)
            entry["ready"] = time.time() if is_back else None
            if name in world.relays:
                entry["directory"] = re.findall(r"\b[0-9a-f]{16}\b|serial=\d+", world.get(name, "/v1/directory") or "")

    def strike_stores(self, faults=STORE_FAULTS):
        dice = random.Random(self.seed + 1)
        while not until(lambda: self.is_over, dice.uniform(4, 12)):
            self.strike(dice.choice(faults), dice.choice(self.world.stores))
            until(lambda: all(map(self.world.serves, self.world.stores)), 90, step=0.5)

    def strike_relays(self, seconds, faults=FAULTS, sites=None):
        end, sites = time.time() + seconds, sites or list(self.world.sites)
        while True:
            for fault in self.dice.sample(faults, len(faults)):
                if time.time() > end:
                    return
                site = self.dice.choice(sites)
                pair = self.dice.sample([site, self.dice.choice([it for it in self.world.sites if it != site])], 2)
                self.strike(fault, pair if fault.startswith("cut") or fault == "drain link" else self.dice.choice(self.world.at(site)))
                time.sleep(self.dice.uniform(5, 8))

    def roll(self, names, program=None):
        """The runbook's restart: one relay at a time, and 5 s after it is ready."""
        for name in names:
            self.strike("term", name, program=program)
            time.sleep(5)

    def finish(self, idle_s=0):
        world = self.world
        self.record["over"], self.is_over = time.time(), True
        open(world.folder + "/over", "w").close()
        for it in self.threads:
            it.join(100)
        until(lambda: all(it.poll() is not None for it in self.workers), 150)
        self.record["unfinished"] = [n for n, it in enumerate(self.workers) if it.poll() != 0]
        self.record["calls_ended"] = time.time()
        time.sleep(idle_s)
        self.record["deaths"] = {name: it.poll() for name, it in world.running.items() if it.poll() is not None and not name.startswith("callers")}
        self.record["last"] = {it: {"at": time.time(), "status": world.status(it), "metrics": world.metrics(it), "directory": world.get(it, "/v1/directory")} for it in world.relays}
        self.record["status"] = (done := world.run("status", must=False)).returncode, done.stdout + done.stderr
        files = [os.path.join(root, it) for root, _, names in os.walk(world.folder) for it in names if it.endswith(".jsonl") and ".old" not in root and ("/records" in root or "/shipped" in root)]
        open(world.folder + "/traced.jsonl", "w").write(world.run("trace", "--log", *files, must=False).stdout)
        json.dump(self.record, open(world.folder + "/world.json", "w"))
        for name in world.stores:
            world.stop(name), shutil.rmtree(world.home(name), ignore_errors=True), shutil.rmtree(world.home(name) + ".old", ignore_errors=True)
