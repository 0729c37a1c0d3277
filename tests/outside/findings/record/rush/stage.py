"""A world and its callers in one process, for the short cases."""
# ruff: noqa: B023  # Each closure here is meant for the round of its loop that is running.
import asyncio
import os

from rig.base import scratch_folder

from . import clients
from .calls import Caller
from .clients import now, until
from .world import World


class Stage:
    def __init__(self, sites, **options):
        self.world = World(scratch_folder(), sites, **{"stores": False} | options)
        os.mkdir(self.world.folder + "/parties")
        self.stalls = []

    def run(self, story):
        async def whole():
            self.caller = Caller({"folder": self.world.folder, "seed": os.getpid(), "number": 0, "ns": self.world.ns})
            self.talking = asyncio.create_task(clients.talk(self.stalls))
            return await story(self)
        return asyncio.new_event_loop().run_until_complete(whole())

    def dial(self, kind, a, b, kbps=0, **more):
        """Returns the call, whose `parties` soon appear."""
        call = {"kind": kind, "sites": [a, b], "users": [os.urandom(4).hex() for _ in "ab"], "kbps": kbps, "length": 1000, "began": now(), "parties": []} | more
        call["task"] = asyncio.create_task(getattr(self.caller, kind.split("-")[0])(call, call["parties"]))
        return call

    async def fill(self, kind, a, b, rates):
        """Dials at each rate until two calls in a row are refused. Returns those that got in."""
        calls = []
        for kbps in rates:
            refusals = 0
            while refusals < 2:
                call = self.dial(kind, a, b, kbps)
                await until(lambda: is_up(call) or any(it.saw("refused") for it in call["parties"]), 6)
                refusals = 0 if is_up(call) else refusals + 1
                calls.append(call) if is_up(call) else hang_up(call)
        return calls

    def ledger(self, site, to=None):
        """The share of a site's bandwidth, or of its link, that its leader has reserved."""
        found = [it for name in self.world.at(site) for it in self.world.status(name).get("ledgers", []) if it["to"] == to]
        return max((round(it["peak_mbps"] / it["capacity_mbps"], 2) for it in found), default=None)


def is_up(call):
    return len(call["parties"]) == 2 and all(it.hears() for it in call["parties"])


def hang_up(call):
    call["task"].cancel()
    for it in call["parties"]:
        it.hang_up() if hasattr(it, "child") else it.close()


def lost(call, start, end, medium):
    """The larger share, of the two directions, that did not come within 300 ms."""
    shares = [0]
    for sender, receiver in call["parties"], call["parties"][::-1]:
        got = dict(receiver.log["got"][medium])
        sent = [(n, at) for n, at in enumerate(sender.log["sent"][medium]) if start < at < end]
        sent and shares.append(sum(got.get(n, at + 1) > at + 0.3 for n, at in sent) / len(sent))
    return round(max(shares), 3)


def gap(call, start, end):
    """The longest time without audio, in either direction."""
    times = [[start, *sorted(at for _, at in it.log["got"][0] if start < at < end), end] for it in call["parties"]]
    return round(max(b - a for all in times for a, b in zip(all, all[1:], strict=False)), 2)
