"""Promise 4 when the fleet may have lost count: it is filled with video calls, and then is struck while new ones keep coming."""

import asyncio
import contextlib

from calls import until
from stories.networks import LINK
from stories.rates import KBPS, request


async def crowd(testbed, loadgen, sites, happening, about, before_s=0):
    """None of the new calls should get in, and the first ones should end as they began."""
    await asyncio.sleep(3)
    old = []
    while (call := await loadgen.place("first", *sites, video=True, says_per_s=0, follows_rate=True)).since:
        old.append(call)
    assert old, "nothing was admitted"
    new = [await loadgen.book("later", *sites[:: (1, -1)[n % 2]], video=True, says_per_s=0, follows_rate=True) for n in range(28)]
    await asyncio.sleep(2)
    async with happening(old):
        await asyncio.sleep(before_s)
        for call in new:
            call.a.start(), call.b.start()
            await asyncio.sleep(0.25)
    await asyncio.sleep(10)
    live, rates = [call for call in old + new if call.since and not call.refused()], [party.kbps for call in old for party in call.parties]
    testbed.verdicts.expect(f"P6 {about} P130: no more calls are admitted than fit", len(live) <= len(old), f"{len(old)} fit, and {len(live)} are admitted")
    testbed.verdicts.expect(f"P6 {about}: the first calls keep their video", min(rates) == 1500, f"{rates} kbit/s")


async def full_fleet_restarts(testbed):
    async with testbed.world("--redb", sites=LINK, link_mbps=12) as (world, loadgen):

        @contextlib.asynccontextmanager
        async def restart(_):
            await asyncio.gather(*(world.fault("crash", 1, single=False, target=relay) for relay in world.relays()))
            yield

        await crowd(testbed, loadgen, LINK, restart, "P44 P94")


async def away_for_a_while(testbed):
    """Both parties of each call are stopped for 45 s, which is within their minute."""
    async with testbed.world("--redb", sites=LINK, link_mbps=12) as (_, loadgen):

        @contextlib.asynccontextmanager
        async def away(calls):
            pauses = asyncio.gather(*(party.pause(45) for call in calls for party in call.parties))
            yield
            await pauses

        await crowd(testbed, loadgen, LINK, away, "P22", before_s=41)


def split(fleet, sites):
    @contextlib.asynccontextmanager
    async def leaders_alone(_):
        async with contextlib.AsyncExitStack() as stack:
            for site in sites:
                siblings = [relay for relay in fleet.relays() if relay.startswith(site)]
                await stack.enter_async_context(fleet.cut(await fleet.leader(site), siblings, single=len(sites) == 1))
            yield

    return leaders_alone


async def leaders_cut_off(testbed):
    """The leader of each site is cut off from its siblings. On loopback nothing enforces the capacity, so only the count tells."""
    async with testbed.fleet("--link-mbps", "12", sites=LINK, relays_per_site=3) as (fleet, loadgen):
        await fleet.start_all()
        await crowd(testbed, loadgen, LINK, split(fleet, LINK), "P43")


async def full_site_splits(testbed):
    """The same with calls inside London, whose relays are what is full."""
    async with testbed.fleet("--relay-mbps", "15", sites=LINK, relays_per_site=3) as (fleet, loadgen):
        await fleet.start_all()
        await crowd(testbed, loadgen, LINK[:1] * 2, split(fleet, LINK[:1]), "P43")


async def asking_together(testbed):
    """Six calls, placed from both ends, ask for video at one moment. As many must get it as do when they ask in turn."""
    async with testbed.world("--redb", sites=LINK, link_mbps=10) as (_, loadgen):
        calls = [await loadgen.book("together", *LINK[:: (1, -1)[n % 2]], minting=("--video-kbps", str(KBPS))) for n in range(6)]
        for call in calls:
            for party in call.parties:
                party.flags = ["--video-kbps", "0"]
                party.start()
            await until(lambda: call.since, 10)
        fit = [await request(call, KBPS) for call in calls].count([True, True])
        for _ in range(3):
            await asyncio.gather(*(request(call, 0) for call in calls))
            await asyncio.sleep(5)
            granted = (await asyncio.gather(*(request(call, KBPS) for call in calls))).count([True, True])
            testbed.verdicts.expect("P46: increases that come together are refused only for lack of capacity", 0 < granted == fit, f"{fit} fit, and {granted} were granted")
