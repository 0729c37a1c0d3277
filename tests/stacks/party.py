"""Parties and calls. A party is a process, whose last argument is JSON:

    offers   whether it makes the offer
    kinds    which of "audio", "video" and "data" the call has
    turn     its only ICE server, if the call is by TURN
    local    the ufrag and password that it must take as its own, if any
    stun     a STUN server of the fleet, for a stack that must have one

It reads the other party's description as a line of JSON. It prints its own, each {"state": …} of its connection, and
{"got": KIND, "count": 1} for what arrives: 50 of audio each second, and 10 of the others.
"""

import collections
import json
import queue
import secrets
import subprocess
import threading
import time
from pathlib import Path

from fleet import ROOT, SITES, until

HERE, TOOLS = Path(__file__).resolve().parent, ROOT / "target/tools"
BROWSERS = ("firefox", "chromium")
COMMANDS = {
    **{name: ["node", HERE / "browser_party.mjs", name] for name in BROWSERS},
    "pion": [TOOLS / "pion-party"],
    "aiortc": [TOOLS / "aiortc/bin/python", HERE / "aiortc_party.py"],
    "gstreamer": ["/usr/bin/python3", HERE / "gstreamer_party.py"],
    **{name: ["node", HERE / "node_party.mjs", name] for name in ("libdatachannel", "werift")},
}
RATES = {"audio": 50, "video": 10, "data": 10}

# These ignore an unsigned Binding request.
NEED_SIGNED_CHALLENGES = ("pion", "libdatachannel", "werift")


class Party:
    def __init__(self, stack, log, options):
        self.stack, self.log, self.state = stack, log, "new"
        self.counts, self.longest_gaps, self.heard_at = collections.Counter(), collections.Counter(), {}
        self.descriptions = queue.Queue()
        with open(log, "w") as errors:
            command = [*COMMANDS[stack], json.dumps(options)]
            self.process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=errors, text=True)
        threading.Thread(target=self.read, daemon=True).start()

    def read(self):
        for line in self.process.stdout:
            said, now = json.loads(line) if line.startswith("{") else {}, time.monotonic()
            if "sdp" in said:
                self.descriptions.put(said)
            if kind := said.get("got"):
                self.counts[kind] += said.get("count", 1)
                self.longest_gaps[kind] = max(self.longest_gaps[kind], now - self.heard_at.get(kind, now))
                self.heard_at[kind] = now
            self.state = said.get("state", self.state)
        self.state = "dead"
        self.descriptions.put(None)

    def description(self):
        found = self.descriptions.get(timeout=120)
        assert found, f"{self.stack} ended: {self.log.read_text()[-2000:]}"
        return found

    def take(self, description):
        print(json.dumps(description), file=self.process.stdin, flush=True)

    def start_counting(self):
        self.counts, self.longest_gaps = collections.Counter(), collections.Counter()


def edited(description, ice, is_lite):
    """The edit of docs/use/webrtc.md."""
    lines = []
    for line in description["sdp"].split("\r\n"):
        if line.startswith("a=ice-ufrag:"):
            lines.append(f"a=ice-ufrag:{ice['ufrag']}")
        elif line.startswith("a=ice-pwd:"):
            lines.append(f"a=ice-pwd:{ice['pwd']}")
        elif line.startswith("a=mid:"):
            lines += [line, *(f"a={it}" for it in ice["candidates"])]
        elif line.startswith("t=") and is_lite:
            lines += [line, "a=ice-lite"]
        elif not line.startswith(("a=candidate", "a=end-of-candidates", "a=ice-lite")):
            lines.append(line)
    return {"type": description["type"], "sdp": "\r\n".join(lines)}


class Call:
    """Two parties on one stack, by "ice", "turn" or "sidecar". The second has `its_own` options too."""

    def __init__(self, fleet, stack, way, kinds=tuple(RATES), its_own=None, **options):
        self.title = " ".join([stack, "by", way, *options, *(its_own or {})])
        self.fleet, self.way, self.parties = fleet, way, []
        self.name, credentials = fleet.mint()
        for site, credential, own in zip(SITES, credentials, ({}, its_own or {}), strict=True):
            is_signed = way == "ice" and (stack in NEED_SIGNED_CHALLENGES or "signed" in options)
            settings = {
                "offers": site == SITES[0],
                "kinds": kinds,
                "turn": fleet.turn_server(site) if way == "turn" else None,
                "local": {"ufrag": "meshline" + secrets.token_hex(2), "pwd": credential["ice"]["pwd"]} if is_signed else None,
                "stun": f"stun:{fleet.relays[0].ip}:3478",
            }
            self.parties.append(Party(stack, fleet.folder / f"{self.name}-{site}.log", settings | options | own))
        if way == "sidecar":
            credentials = [fleet.tell_sidecar(f"{self.name}-{place}", credential=it) for place, it in enumerate(credentials)]
        for sender, receiver in (0, 1), (1, 0):
            description = self.parties[sender].description()
            if way == "sidecar":
                fleet.tell_sidecar(f"{self.name}-{sender}", description=description["sdp"])
            if way != "turn":
                description = edited(description, credentials[receiver]["ice"], (stack, way) == ("firefox", "ice"))
            self.parties[receiver].take(description)
        rates = RATES | {"data": 1 / options.get("data_every_s", 0.1)}
        hearers = self.parties[1:] if "only_listens" in (its_own or {}) else self.parties
        # What must arrive: at whom, of which kind, and how many a second.
        self.flows = [(party, kind, rates[kind]) for party in hearers for kind in kinds]

    def has_begun(self):
        """Whether each flow has brought as much as is sent in two seconds."""
        return all(party.counts[kind] >= rate * 2 for party, kind, rate in self.flows)

    def begins_within(self, seconds):
        until(lambda: self.has_begun() or any(party.state in ("failed", "dead") for party in self.parties), seconds)
        return self.has_begun()

    def least_share(self, seconds):
        """The least share that any flow has brought, of what is sent in so many seconds."""
        return min(party.counts[kind] / int(rate * seconds) for party, kind, rate in self.flows)

    def longest_gap(self, kinds=tuple(RATES), is_going_on=False):
        """In seconds, beyond the usual time between two arrivals."""
        now, flows = time.monotonic(), [flow for flow in self.flows if flow[1] in kinds]
        gaps = [max(now - it.heard_at[kind], 0 if is_going_on else it.longest_gaps[kind]) - 1 / rate for it, kind, rate in flows]
        return max(gaps, default=0)

    def explain(self):
        """What a person needs to see why it failed."""
        parties = [f"{it.state}, got {dict(it.counts)}\n{it.log.read_text()[-1000:]}" for it in self.parties]
        return "".join(parties) + (self.fleet.run("trace", self.name) if self.way != "turn" else "")

    def end(self):
        for party in self.parties:
            party.process.stdin.close()
