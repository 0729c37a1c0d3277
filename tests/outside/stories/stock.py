"""Promises 1 and 2 for stock WebRTC and TURN clients, while their relays are killed, paused and out of reach."""

import asyncio
import signal
import time

from calls import until
from judge import AFTERMATH_S, DENIAL_S, longest_gap
from stock_clients import Ice, StockCall, Turn
from stories.abuse import REFRESH, RELEASE
from stories.failures import ATLANTIC
from world import Fault

SITES = ["london", "paris", "amsterdam"]
ONLY = {"only": "london/0"}, {"only": "paris/0"}


async def by_ice(loadgen, story, count, sites=SITES[:2], **options):
    return await asyncio.gather(*(StockCall.by_ice(loadgen, story, sites, "P14 P86", **options) for _ in range(count)))


async def stock_failures(testbed):
    """One fault at a time strikes the edge of a WebRTC party. At last one of the calls is denied."""
    async with testbed.fleet(sites=SITES, relays_per_site=3) as (fleet, loadgen):
        await fleet.start_all()
        calls = await by_ice(loadgen, "ice", 5) + await by_ice(loadgen, "ice-video", 1, video=True)
        [denied] = await by_ice(loadgen, "ice-denied", 1, minting=("--call", "abuse"))
        party = calls[0].clients[0]
        await asyncio.sleep(2)
        for down_s in (0, 2):
            await fleet.stop(edge := party.edge())
            await asyncio.sleep(down_s)
            await fleet.start_all()
            await asyncio.sleep(AFTERMATH_S + 2)
        await fleet.pause([party.edge()], 2)
        await asyncio.sleep(AFTERMATH_S + 2)
        async with fleet.cut(party.edge(), fleet.relays()):
            await asyncio.sleep(4)
        await asyncio.sleep(AFTERMATH_S + 2)
        host, port = party.selected[0], party.socks[None].getsockname()[1]
        async with fleet.dropping(f"one party's own path to {party.edge()} fails", f"ip daddr {host} udp sport {port}", f"ip saddr {host} udp dport {port}"):
            await asyncio.sleep(5)
        await asyncio.sleep(AFTERMATH_S)
        await fleet.run("deny", "--directory", fleet.backend, "--call", "abuse", "--wait")
        since, denied.is_judged = time.time(), False
        await asyncio.sleep(DENIAL_S + 1)
        leaked = sum(at > since + DENIAL_S for stream in denied.streams() for at in stream.arrived)
        testbed.verdicts.expect("P79 P108: a denied WebRTC call's media stops within 1 s", denied.since and not leaked, leaked)


async def stale_standby(testbed):
    """The standby is paused until the parties have forgotten it. Soon after it is back, the edge dies."""
    async with testbed.fleet(sites=SITES) as (fleet, loadgen):
        await fleet.start_all()
        calls = await by_ice(loadgen, "stale", 6)
        await asyncio.sleep(3)
        edge = calls[0].clients[0].edge()
        await fleet.pause([{"london/0": "london/1", "london/1": "london/0"}[edge]], 25)
        await asyncio.sleep(4)
        await fleet.stop(edge)
        await asyncio.sleep(6)


async def paused_edges(testbed):
    """Promise 2. Each site has one relay, which its parties can't leave, and London's is paused again and again."""
    async with testbed.fleet("--turn", "--unsigned-names", relays_per_site=1, extra="tcp=7443") as (fleet, loadgen):
        await fleet.start_all()
        relays, calls = list(fleet.hosts), []
        for protocol in ("udp", "udp", "udp", "udp", "tcp"):
            calls.append(await StockCall.by_ice(loadgen, f"ice-{protocol}", SITES[:2], "P86", True, ("--video-kbps", "4000"), (ONLY[0] | {"protocol": protocol}, ONLY[1])))
            calls[-1].video_per_tick += 2 * (protocol == "tcp")
            calls.append(await StockCall.by_turn(loadgen, f"turn-{protocol}", relays, "P83", True, (protocol, "udp")))
        await asyncio.sleep(2)
        for for_s in [3] + [0.6] * 20:
            # From another process, at a moment that has nothing to do with our own sending.
            pid, start = fleet.processes()["london/0"]["pid"], time.time()
            script = f"sleep {testbed.dice.uniform(0.02, 0.06):.4f}; kill -STOP {pid}; sleep {for_s}; kill -CONT {pid}"
            await (await asyncio.create_subprocess_shell(script)).wait()
            fleet.note(Fault(f"SIGSTOP london/0, which is the only way, for {for_s} s", start, time.time(), single=False))
            await asyncio.sleep(0.5)
        await asyncio.sleep(AFTERMATH_S + 2)


async def own_turn_server(testbed):
    """A TURN client's own server is paused. Its sibling works, so promise 1 stands, though the documents narrow it."""
    async with testbed.fleet("--turn", "--unsigned-names") as (fleet, loadgen):
        await fleet.start_all()
        await StockCall.by_turn(loadgen, "own-server", ["london/0", "paris/0"], "P13")
        await fleet.pause(["london/0"], 3)
        await asyncio.sleep(AFTERMATH_S)


async def turn_burst(testbed):
    """An audio call on links with no room for video. A client's last mile stalls for a second, and lets go of it all at once."""
    async with testbed.world("--redb", sites=["london", "paris", "new-york"], relays_per_site=2, link_mbps=1) as (_, loadgen):
        call = await StockCall.by_turn(loadgen, "burst", ["london/0", "new-york/0"], "P83")
        await asyncio.sleep(2)
        await call.clients[0].stall(1)
        call.away.append((time.time() - 1.02, start := time.time()))
        await asyncio.sleep(5)
    gap = longest_gap(call, start + 0.5, call.until)
    testbed.verdicts.expect("P23 P107: a burst of audio through TURN does not stop the audio", gap < 1, f"no audio for {gap:.1f} s")


async def address_reused(testbed):
    """A party closes its tab, and a party of another call gets its address and port, as behind a busy NAT."""
    async with testbed.fleet() as (fleet, loadgen):
        await fleet.start_all()
        [first] = await by_ice(loadgen, "closed", 1)
        await asyncio.sleep(2)
        address, first.is_judged = first.clients[0].socks[None].getsockname(), False
        first.clients[0].close()
        await asyncio.sleep(1)
        await by_ice(loadgen, "reused", 1, ways=({"address": address}, {}))
        await asyncio.sleep(6)


async def turn_drain(testbed):
    """A TURN server is told to stop. It keeps its allocation until that is released, and makes no other."""
    async with testbed.fleet("--turn", "--unsigned-names") as (fleet, loadgen):
        await fleet.start_all()
        call = await StockCall.by_turn(loadgen, "drained", ["london/0", "paris/0"], "P85")
        (relay := fleet.running.pop("london/0")).send_signal(signal.SIGTERM)
        await asyncio.sleep(10)
        code = await (late := Turn(fleet, "london/0")).allocate()
        testbed.verdicts.expect("P85: a relay that drains keeps its allocations, and answers 508", relay.poll() is None and code == 508, code)
        call.until = time.time()
        await call.clients[0].ask(REFRESH, RELEASE)
        testbed.verdicts.expect("P85 P88: it ends once they have", await until(lambda: relay.poll() is not None, 7), "it did not")
        relay.kill(), relay.wait(), late.close()


class Observer(Ice):
    """It has seen one check of a party's, and sends that again to each candidate, from its own address. It echoes challenges, and sends junk."""

    def __init__(self, credential, check):
        super().__init__(credential)
        self.check, self.taken = check, []

    def tick(self, now):
        if now > self.last_check + 0.2:
            self.last_check = now
            for candidate in self.candidates:
                self.frame(self.check, candidate), self.frame(b"\x80\x6f" + bytes(98), candidate)

    def take(self, packet, at):
        self.taken += [at] * (len(packet) > 90)


async def replayed_check(testbed):
    """The party talks all along, and at last its edge dies."""
    async with testbed.fleet(sites=SITES) as (fleet, loadgen):
        await fleet.start_all()
        call = await StockCall.by_ice(loadgen, "observed", SITES[:2], "P74 P129")
        party, checks = call.clients[0], []
        send, party.send = party.send, lambda data, to: (data[:2] == b"\0\1" and checks.append(data), send(data, to))
        await until(lambda: checks, 5)
        observer = Observer(party.credential, checks[0])
        for turn in range(1000):
            observer.tick(time.time())
            if turn == 700:
                await fleet.stop(party.edge())
            await asyncio.sleep(0.02)
        observer.close()
        testbed.verdicts.expect("P2 P74 P129: a replayed check draws none of a party's media", not observer.taken, f"{len(observer.taken)} packets")


async def stock_one_at_a_time(testbed):
    """As `one_at_a_time`, for WebRTC parties, over real distances. Faults strike links, and the edges of the first call."""
    async with testbed.world("--redb", sites=ATLANTIC) as (world, loadgen):
        pairs = [("london", "new-york")] * 3 + [testbed.dice.sample(ATLANTIC, 2) for _ in range(5)]
        calls = await asyncio.gather(*(StockCall.by_ice(loadgen, "far", pair, "P14 P86", video=n == 1) for n, pair in enumerate(pairs)))
        await asyncio.sleep(8)  # Until each party has checked all its candidates.
        links = [dict(kind="cut"), dict(kind="cut", one_way=True), dict(kind="degrade", add_delay_ms=450), dict(kind="degrade", loss_percent=40, burst_ms=200),
                 dict(kind="degrade", duplicate_percent=50, reorder_percent=30, corrupt_percent=10), dict(kind="congest", load_share=0.2)]
        relays = [dict(kind="crash", disk="old"), dict(kind="pause"), dict(kind="isolate"), dict(kind="lossy", loss_percent=60), dict(kind="sever"), dict(kind="sever", direction="out")]
        for fault in testbed.dice.sample(links + relays, len(links + relays)):
            await world.fault(for_s=2, target="busiest" if fault in links else testbed.dice.choice(calls[0].clients).edge(), **fault)
            await asyncio.sleep(2 + AFTERMATH_S + 2)


async def denied_webrtc_user(testbed):
    async with testbed.fleet() as (fleet, loadgen):
        await fleet.start_all()
        await by_ice(loadgen, "allowed", 2, minting=("--users", "ada", "bob"))
        [denied] = await by_ice(loadgen, "denied", 1, minting=("--users", "eve", "bob"))
        await fleet.run("deny", "--directory", fleet.backend, "--user", "eve", "--wait")
        since, denied.is_judged = time.time(), False
        [later] = await by_ice(loadgen, "barred", 1, minting=("--users", "bob", "eve"), patience_s=4)
        later.is_judged = False
        await asyncio.sleep(DENIAL_S + 1)
        leaked = sum(at > since + DENIAL_S for stream in denied.streams() for at in stream.arrived) + sum(len(stream.arrived) for stream in later.streams())
        testbed.verdicts.expect("P79 P136: a denied user's WebRTC call stops within 1 s, and no new one starts", denied.since and not leaked, leaked)
