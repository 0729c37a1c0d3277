"""Promise 1 when a failure is partial or slow: relays that callers reach and other relays don't, deep queues, and relays that are listed but not started."""

import asyncio
import math
import time

from bridged import Bridged
from judge import AFTERMATH_S
from stories.messages import collect, leave_messages
from stories.networks import LINK
from world import Fault


async def load(loadgen, count, about="", sites=("london", "paris")):
    calls = await asyncio.gather(*(loadgen.place("partial", *sites, says_per_s=1, about=about) for _ in range(count)))
    await asyncio.sleep(2)
    return calls


async def cut(fleet, relay, others, for_s=4, **options):
    async with fleet.cut(relay, others, **options):
        await asyncio.sleep(for_s)
    await asyncio.sleep(AFTERMATH_S + 1)


def busiest(calls):
    edges = [call.a.route()["edge"] for call in calls]
    return max(edges, key=edges.count)


async def cut_from_relays(testbed):
    """Every call has a sound standby and a sound path."""
    async with testbed.fleet(sites=["london", "paris", "amsterdam"], relays_per_site=3, relays={"amsterdam": 2}) as (fleet, loadgen):
        await fleet.start_all()
        calls, relays = await load(loadgen, 12, "P123"), fleet.relays()
        london = [relay for relay in relays if relay.startswith("london")]
        abroad = [relay for relay in relays if relay not in london]
        await cut(fleet, busiest(calls), relays)
        await cut(fleet, busiest(calls), abroad)
        await cut(fleet, busiest(calls), relays, deaf=True)
        await cut(fleet, await fleet.leader("london"), london)


async def cut_in_a_large_site(testbed):
    """Here it matters whether the relay is a gateway, so each has its turn."""
    async with testbed.fleet(sites=["london", "paris", "amsterdam"], relays={"london": 6, "paris": 4}) as (fleet, loadgen):
        await fleet.start_all()
        await load(loadgen, 18, "P123")
        london = [relay for relay in fleet.relays() if relay.startswith("london")]
        for relay in london:
            deaf = testbed.dice.random() < 0.3
            await cut(fleet, relay, fleet.relays() if deaf else london, 2.5, deaf=deaf)


async def cut_for_good(testbed):
    """For longer than a party waits for the other. The relay is also a proxy of the mailbox."""
    async with testbed.fleet(sites=["london", "paris", "amsterdam"], stores=3) as (fleet, loadgen):
        await fleet.start_all()
        await load(loadgen, 6, "P123")
        async with fleet.cut("london/0", fleet.relays(), seeds=True):
            await asyncio.sleep(15)
            testbed.verdicts.expect("P106: a relay that reaches no other fails `/readyz`", not await fleet.serves("london/0"), "london/0 is ready")
            await asyncio.gather(asyncio.sleep(55), collect(await leave_messages(testbed, loadgen)))
        await asyncio.sleep(AFTERMATH_S)


async def private_network(testbed):
    """London's own network fails, while every public address works."""
    async with testbed.fleet("--open-admin", kind=Bridged, sites=["london", "paris", "amsterdam"], relays={"london": 6}, stores=3) as (fleet, loadgen):
        for number in range(6):
            fleet.hosts[f"london/{number}"] = fleet.hosts[f"london/{number}"][0], f"london private=10.2.0.{number + 1}"
        await fleet.write()
        await fleet.start_all()
        await asyncio.gather(load(loadgen, 12, "P12"), load(loadgen, 3, "P12", ("london", "london")))
        left = await asyncio.gather(*(leave_messages(testbed, loadgen) for _ in range(4)))
        fleet.note(Fault("London's private network fails", time.time(), math.inf, True))
        await asyncio.to_thread(fleet.break_private_network)
        await asyncio.sleep(3)
        new = await asyncio.gather(*(loadgen.place("new", "london", "paris") for _ in range(6)))
        testbed.verdicts.hold("P12: a site whose private network has failed still admits calls", [call.name for call in new if not call.since], len(new))
        await asyncio.gather(asyncio.sleep(4), *map(collect, left))


async def deep_queues(testbed):
    """The only link narrows behind a deep queue. The senders follow their rate, and their audio fits three times over."""
    async with testbed.world("--redb", sites=LINK, relays_per_site=2) as (world, loadgen):
        for count, mbps, queue_ms in ((1, 0.3, 2000), (4, 1, 2000), (4, 1, 500)):
            calls = [await loadgen.place(f"deep-{queue_ms}", *LINK, video=True, says_per_s=0, about="P10 P47", follows_rate=True) for _ in range(count)]
            testbed.verdicts.hold("P41: an idle link takes a call just after its congestion", [call.name for call in calls if not call.since], count)
            await asyncio.sleep(3)
            await world.fault("congest", 8, target=LINK, mbps=mbps, queue_ms=queue_ms)
            await asyncio.sleep(8 + AFTERMATH_S)
            await asyncio.gather(*(call.end() for call in calls))
            await asyncio.sleep(5)


async def unstarted_relays(testbed):
    """Eight relays are added to a site of four as the runbook says: published first, and started later. No relay fails."""
    async with testbed.fleet(relays_per_site=4) as (fleet, loadgen):
        await fleet.start_all()
        await load(loadgen, 4, "P89")
        for number in range(4, 12):
            fleet.enlist(f"london/{number}", "london")
        await fleet.write()
        await fleet.run("publish", "--directory", fleet.backend)
        await asyncio.sleep(8)
