"""Many calls of the C library, on a fleet of `rig.relays`. It needs gcc."""
import collections
import glob
import http.client
import math
import json
import os
import re
import subprocess
import threading
import time

from rig.base import BEGAN, admin_page, end_process, need, start_process
from rig.relays import spawn, until

Event = collections.namedtuple("Event", "at kind number text")


class Call:
    def __init__(self, crowd, number, credentials, sites):
        self.crowd, self.number, self.credentials, self.sites = crowd, number, credentials, sites
        self.events, self.counts, self.placed, self.hung_up = ([], []), [None, None], time.time(), None
        self.admitted = self.refused = self.ended = None

    def join(self, kbps=0, share=0.9, sides=(0, 1)):
        for side in sides:
            self.crowd.tell(f"j {2 * self.number + side} {kbps if isinstance(kbps, int) else kbps[side]} {share} {json.dumps(self.credentials[side])}")
        self.placed = time.time()
        return self

    def order(self, order, side, *more):
        self.crowd.tell(" ".join(map(str, (order, 2 * self.number + side, *more))))

    def hang_up(self, side=0):
        self.hung_up = time.time()
        self.order("h", side)

    def got(self, *kinds, since=0, sides=(0, 1)):
        return [it for side in sides for it in self.events[side] if it.kind in kinds and it.at >= since]

    def edge(self, side=0):
        return re.search(r"\S+/\d+", self.got("admitted", "route", sides=[side])[-1].text)[0]

    def rate(self, side=0):
        return ([0] + [it.number for it in self.got("rate", sides=[side])])[-1]

    def show(self, since=0):
        for at, side, it in sorted((it.at, n, it) for n in (0, 1) for it in self.events[n] if it.at >= since):
            print(f"    {at - BEGAN:7.2f} {self.number}{'ab'[side]}", *it[1:], flush=True)


class Crowd:
    def __init__(self, fleet):
        self.fleet, self.calls, self.stalls, self.lock = fleet, [], [], threading.RLock()
        library = os.environ.get("LIBRARY_DIR", os.path.abspath("target/release"))
        header = os.path.dirname(glob.glob("crates/runtime/ffi/**/meshline.h", recursive=True)[0])
        source = os.path.dirname(os.path.abspath(__file__)) + "/crowd.c"
        subprocess.run(["gcc", "-O2", "-w", "-o", fleet.dir + "/crowd", source, "-I", header, "-L", library, "-lmeshline_ffi", "-Wl,-rpath," + library, "-lpthread"], check=True)
        self.process = start_process([fleet.dir + "/crowd"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        self.minter = None
        threading.Thread(target=self.read, daemon=True).start()

    def use_minter(self):
        """For more calls a second than `meshline mint` can make."""
        self.fleet.run("keygen", "--kind", "shared", "minter.key")
        spawn("minter", "--token-file", "minter.key", cwd=self.fleet.dir, stderr=subprocess.DEVNULL)
        until(lambda: admin_page("127.0.0.1", "/readyz", 9402) is not None, 15, "the minter")
        self.minter, self.token = http.client.HTTPConnection("127.0.0.1", 9402), open(self.fleet.dir + "/minter.key").read().strip()

    def tell(self, line):
        with self.lock:
            self.process.stdin.write(line + "\n"), self.process.stdin.flush()

    def read(self):
        for line in self.process.stdout:
            at, party, kind, number, *text = line.split()
            if kind == "stall":
                self.stalls.append((float(at), float(number)))
                continue
            call, side = self.calls[int(party) // 2], int(party) % 2
            if kind == "counts":
                call.counts[side] = [float(it) for it in (number, *text, at)]  # Audio sent and got, video sent and got, last audio, now.
                continue
            call.events[side].append(event := Event(float(at), kind, float(number), " ".join(text)))
            if kind in ("admitted", "refused", "ended") and not getattr(call, kind):
                setattr(call, kind, event)

    def mint(self, a, b, kbps=0):
        with self.lock:
            if self.minter:
                self.minter.close()
                self.minter.request("POST", "/v1/calls", json.dumps({side: {"site": site, "video_kbps": kbps, "user": f"{side}{len(self.calls)}"} for side, site in zip("ab", (a, b), strict=False)}), {"Authorization": "Bearer " + self.token})
                answer = json.load(self.minter.getresponse())
                credentials = answer["a"], answer["b"]
            else:
                credentials = [json.load(open(it)) for it in self.fleet.mint(a, b, *["--video-kbps", kbps] * bool(kbps))]
            self.calls.append(call := Call(self, len(self.calls), credentials, (a, b)))
        return call

    def place(self, a, b, kbps=0, share=0.9):
        return self.mint(a, b, kbps).join(kbps, share)

    def fill(self, a, b, kbps=0, share=0.9, most=500, refusals=3):
        calls = []
        while len(calls) < most and refusals:
            call = self.place(a, b, kbps, share)
            until(lambda call=call: call.admitted or call.refused, 15, "an answer", step=0.005)
            if call.admitted:
                calls.append(call)
            else:
                refusals -= 1
        return calls

    def up(self):
        return [it for it in self.calls if it.admitted and not it.ended and not it.hung_up]

    def count(self):
        self.tell("s"), time.sleep(0.15)
        return {it: [list(side) for side in it.counts] for it in self.up() if all(it.counts)}

    def measure(self, seconds):
        """For each call that is up: the packets of audio a second, and the kbit/s of video, in its worse direction."""
        before = self.count()
        time.sleep(seconds)
        def rate(a, b, n):
            return min((y[n] - x[n]) / max(y[5] - x[5], 1e-3) for x, y in zip(a, b, strict=False))
        return {it: (round(rate(before[it], now, 1)), round(rate(before[it], now, 3) * 8.8)) for it, now in self.count().items() if it in before}


def metrics(fleet, name):
    lines = (fleet.get(name, "/metrics") or "").splitlines()
    return {line.rsplit(" ", 1)[0].replace("meshline_", ""): float(line.rsplit(" ", 1)[1]) for line in lines if line and line[0] != "#"}


def lane_threads(process):
    tasks = f"/proc/{process.pid}/task"
    return sorted(int(it) for it in os.listdir(tasks) if open(f"{tasks}/{it}/comm").read().startswith("lane-"))


def core_used(thread, seconds):
    def used():
        return int(open(f"/proc/{thread}/schedstat").read().split()[0]) / 1e9
    before = used()
    time.sleep(seconds)
    return (used() - before) / seconds


def starve(thread, core, share, seconds):
    """A noisy neighbour leaves the thread about this share of a core, within a few seconds. Returns a function that ends it."""
    rival = start_process(["taskset", "-c", core, "timeout", seconds, "sh", "-c", "while :; do :; done"])
    os.sched_setaffinity(thread, [core])
    for nice in range(min(19, round(math.log(1 / share - 1, 1.25))) + 1):
        os.setpriority(os.PRIO_PROCESS, thread, nice), time.sleep(0.2)
    return lambda: end_process(rival)


def spare_core():
    """Keeps all that is started from now on off one core, and returns that."""
    *others, core = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, need(others, "it needs two cores"))
    return core
