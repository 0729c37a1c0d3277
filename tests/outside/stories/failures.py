"""Stories about media: one failure at a time, and then everything that might make a packet late or double."""

import asyncio
import select
import time

from calls import until
from judge import AFTERMATH_S, harm
from media import VIDEO
from world import alive

ATLANTIC = ["london", "paris", "frankfurt", "new-york", "toronto"]


def single_faults(call):
    """Each is aimed, when its turn comes, at whatever then carries `call`."""
    edge, link = lambda: call.a.route()["edge"], lambda: call.a.route()["path"][:2]
    yield dict(kind="drain", target=edge())
    yield dict(kind="clock", target=edge(), offset_s=-86400)
    for disk in ("kept", "empty", "old"):
        yield dict(kind="crash", target=edge(), disk=disk)
    yield dict(kind="crash", target=call.b.route()["standby"])
    yield dict(kind="crash", target="busiest-transit", disk="empty")
    yield dict(kind="pause", target="busiest-transit")
    yield dict(kind="pause", target=edge())
    yield dict(kind="isolate", target=edge())
    yield dict(kind="lossy", target=edge(), loss_percent=60)
    yield dict(kind="cut", target=link())
    yield dict(kind="cut", target="busiest", one_way=True)
    yield dict(kind="cut", target=call.a.route()["path"][-2:])
    yield dict(kind="degrade", target="busiest", add_delay_ms=450)
    yield dict(kind="degrade", target="busiest", loss_percent=40, burst_ms=200)
    yield dict(kind="degrade", target="busiest", duplicate_percent=50, reorder_percent=30, corrupt_percent=10)
    yield dict(kind="congest", target="busiest", load_share=0.2)


async def one_at_a_time(testbed):
    """Promise 1. London is big enough for edges that are not gateways, and reaches Toronto best by a third site."""
    layout = dict(site=[dict(name="london", relays=6)], link=[dict(between=["london", "toronto"], rtt_ms=140)])
    async with testbed.world(sites=ATLANTIC, **layout) as (world, loadgen):
        pairs = [("london", "toronto")] * 4 + [testbed.dice.choices(ATLANTIC, k=2) for _ in range(20)]
        calls = await asyncio.gather(*(loadgen.place("single", *pair, video=n % 8 == 0) for n, pair in enumerate(pairs)))
        testbed.verdicts.hold("P6: an idle fleet admits a call", [call.name for call in calls if not call.since], len(calls))
        calls = [call for call in calls if call.since]
        await asyncio.sleep(2)
        for fault in single_faults(calls[0]):
            pid = fault["kind"] == "drain" and world.processes()[fault["target"]]["pid"]
            await world.fault(for_s=5 if pid else 1.5, **fault)
            if pid:
                testbed.verdicts.expect("P88: SIGTERM ends a relay within 5 s", await until(lambda: not alive(pid), 5), pid)
            await asyncio.sleep(world.faults[-1].end + AFTERMATH_S - time.time())
        await world.pause([calls[0].b.route()["edge"]], 0.45)
        await asyncio.sleep(AFTERMATH_S)
        world.kill(calls[0].a.route()["edge"])
        await asyncio.sleep(AFTERMATH_S)
    for fault in world.faults:
        harms = [why for call in calls if (why := harm(call, fault.start, fault.end + AFTERMATH_S, loadgen.stalls))]
        testbed.verdicts.figures[f"calls of {len(calls)} that a single fault made unusable"].append(len(harms))
        if harms:
            print(f"noticed by {len(harms)}: {fault.what}; {harms[0]}", flush=True)
        if fault.what.startswith(("drain", "clock")):
            testbed.verdicts.hold("P37 P88: neither SIGTERM nor a jump of the clock harms a call", harms, len(calls))


async def late_or_twice(testbed):
    """Promise 2, where packets wait: in stopped processes, on slow links, in queues and behind partitions."""
    sites, dice = ["london", "new-york", "singapore"], testbed.dice
    links = [[one, other] for one in sites for other in sites if one < other]
    async with testbed.world(sites=sites, relays_per_site=2) as (world, loadgen):

        def place(n):
            return loadgen.place("late", sites[n % 3], sites[n // 3 % 3], video=n % 6 == 1)

        async def everywhere(kind, for_s, **keys):
            await asyncio.gather(*(world.fault(kind, for_s, single=False, target=link, **keys) for link in links))

        async def stutter(call):
            for _ in range(6):
                await dice.choice(call.parties).pause(dice.choice([0.25, 0.35, 0.39, 0.45, 1.2]))
                await asyncio.sleep(dice.uniform(1.1, 1.5))

        calls = await asyncio.gather(*map(place, range(12)))
        await asyncio.gather(*map(stutter, calls))
        for for_s in (0.3, 0.38, 0.6, 2.5):
            await world.pause(world.relays(), for_s, single=False)
            await asyncio.sleep(1.5)
        for delay_ms in (250, 320, 500):
            await everywhere("degrade", 3, add_delay_ms=delay_ms, jitter_ms=40, duplicate_percent=30, loss_percent=3)
            await asyncio.sleep(4)
        # Clocks are compared when a session starts, so start some behind slow links and full queues.
        for kind, keys in (("degrade", dict(add_delay_ms=260)), ("congest", dict(mbps=1))):
            await everywhere(kind, 6, **keys)
            await world.fault("crash", 0.5, single=False, target=calls[1].a.route()["edge"], disk="old")
            await asyncio.sleep(7)
        await world.fault("partition", 3, single=False, sides=[sites[:1], sites[1:]])
        await asyncio.sleep(3 + AFTERMATH_S + 1.5)
        await world.fault("outage", 4, single=False, target="london")
        await asyncio.sleep(4 + AFTERMATH_S + 2)
    outage = world.faults[-1]
    for call in calls:
        heard = all(any(outage.start + 3 < at < outage.end for at in stream.arrived) for stream in call.streams())
        testbed.verdicts.expect("P29: the callers of a dark site carry on at another", heard, call.name)


async def thin_and_far(testbed):
    """Promise 1 at its hardest: long hops, sites of one relay, and calls struck in the moment of their admission."""
    sites = ["london", "frankfurt", "new-york", "toronto", "singapore", "tokyo", "los-angeles"]
    layout = dict(relays_per_site=1, site=[dict(name=name, relays=2) for name in ("singapore", "tokyo", "los-angeles")])
    async with testbed.world("--redb", sites=sites, loss_percent=1, **layout) as (world, loadgen):
        for turn in range(9):
            pair = [("london", "new-york"), ("singapore", "frankfurt"), ("tokyo", "toronto")][turn % 3]
            call = await loadgen.place("young", *pair, video=turn < 2, about="P28")
            route = testbed.dice.choice(call.parties).route()
            if turn < 3:
                await world.pause([route["edge"]], 1.5)
            elif turn < 6:
                await world.fault("cut", 1.5, target=route["path"][:2], one_way=turn == 4)
            else:
                await world.fault("crash", 1.5, target=route["edge"], disk="empty")
            await asyncio.sleep(world.faults[-1].end + AFTERMATH_S - time.time())


async def edge_gone(testbed):
    """Parties restart from their state files just before or after their edge dies."""
    async with testbed.world("--redb", sites=["london", "paris"], relays_per_site=2) as (world, loadgen):

        async def restart(call):
            await asyncio.sleep(testbed.dice.uniform(0, 0.8))
            await call.b.kill()
            call.b.revive()

        calls = await asyncio.gather(*(loadgen.place("orphan", "london", "paris", state=True) for _ in range(24)))
        for turn in range(4):
            await asyncio.sleep(2)
            await asyncio.gather(world.fault("crash", 1 + turn // 2, target=f"paris/{turn % 2}"), *map(restart, calls), asyncio.sleep(3))
        await asyncio.sleep(2)


async def stopped_while_writing(testbed):
    """Promise 2 at its last step: the receiver is stopped just as it is handing over a backlog."""
    async with testbed.world("--redb", sites=["london", "paris"], relays_per_site=2) as (_, loadgen):
        end = time.time() + 25

        async def stutter():
            call = await loadgen.place("writing", "london", "paris", video=True)
            video = call.a.streams[VIDEO]
            await asyncio.sleep(1)
            while time.time() < end:
                await call.b.pause(0.2, before_waking=video.hear)
                select.select([video.outlet], [], [], 0.01)
                await call.b.pause(0.42)
                await asyncio.sleep(testbed.dice.uniform(0, 0.03))
            await asyncio.sleep(2)

        await asyncio.gather(*(stutter() for _ in range(12)))
