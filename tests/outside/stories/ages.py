"""A packet's age, on paths that make it hard to tell: none may come late, and no call may be admitted into silence."""

import asyncio
import time

from calls import until
from judge import LATE_S
from media import AUDIO
from nat import Nat
from stories.networks import LINK
from stories.shedding import delivered


async def behind(loadgen, story, sites, a, b):
    """A call whose parties' last miles take so many seconds more, up and down."""
    call = await loadgen.book(story, *sites, says_per_s=0)
    Nat(call.a, *a), Nat(call.b, *b)
    for party in call.parties:
        party.about = "P15"
        party.start()
    await until(lambda: call.since or call.refused(), 15)
    return call


async def uneven_last_miles(testbed):
    """A's uplink and B's downlink are steadily slower than the way back. Then the link slows, until the path is too long."""
    async with testbed.world("--redb", sites=LINK, relays_per_site=2, access_ms=2) as (world, loadgen):
        for a, b in (((0.04, 0), (0, 0.04)), ((0.04, 0), (0.02, 0.02)), ((0.02, 0.02), (0.02, 0.02))):
            await behind(loadgen, "uneven", LINK, a, b)
        await asyncio.sleep(4)
        for extra_ms in range(270, 340, 10):
            await world.fault("degrade", 1.5, single=False, target=LINK, add_delay_ms=extra_ms)  # No path is in time.
            await asyncio.sleep(2)
        await asyncio.sleep(5)


async def slow_and_jittery(testbed):
    """No fault at all, and every packet could be in time. Each call must be heard, or else refused."""
    async with testbed.world("--redb", sites=[*LINK, "sydney"], relays_per_site=2, jitter_ms=15, loss_percent=0) as (_, loadgen):
        ways = [(LINK, 0.085, 0.085), (LINK, 0.19, 0), (["london", "sydney"], 0.06, 0.06), (["london", "sydney"], 0.02, 0.02)]
        calls = await asyncio.gather(*(behind(loadgen, f"slow-{a}", sites, (a, a), (b, b)) for sites, a, b in ways))
        await asyncio.sleep(15)
        for call in calls:
            share = call.since and delivered(call, AUDIO, call.since, time.time() - 1)
            testbed.verdicts.expect("P6 P103: a call on a slow path is heard, or refused", call.refused() and not call.since or share and share > 0.95, f"{call.name}: {share}")
        testbed.verdicts.expect("P1 P103: a call between London and Sydney is admitted despite jitter", calls[-1].since, calls[-1].a.events[:1])


async def told_of_lateness(testbed):
    """The only link grows so long that packets run out of time at the last step, between the library and the app."""
    async with testbed.world("--redb", sites=LINK, relays_per_site=2, loss_percent=0) as (world, loadgen):
        call = await loadgen.place("late", *LINK, says_per_s=0)
        await asyncio.sleep(5)
        audio = call.a.streams[AUDIO]
        usual_ms = min(at - audio.sent[number] for number, at in zip(audio.numbers, audio.arrived)) * 1e3
        for age_ms in (370, 373, 376):
            await world.fault("degrade", 8, single=False, target=LINK, add_delay_ms=round(age_ms - usual_ms))  # `only_just` judges its media.
            await asyncio.sleep(10)
            start, end = world.faults[-1].start + 2, world.faults[-1].end - 0.5
            lost = 100 * (1 - delivered(call, AUDIO, start, end))
            told = [event["loss_percent"] for party in call.parties for event in party.saw("quality") if start < event["at"] < end + 2]
            testbed.verdicts.expect("P64: `quality` reports what was late", max(told, default=0) >= lost - 20, f"{age_ms} ms: {lost:.0f}% was lost, and it said {told}")


async def told_of_loss(testbed):
    """The only link is cut, and later made too long. What was lost must be reported, and what was late counted."""
    async with testbed.world("--redb", sites=LINK, relays_per_site=2, loss_percent=0) as (world, loadgen):
        call = await loadgen.place("told", *LINK, says_per_s=0)
        video = await loadgen.place("told", *LINK, video=True, says_per_s=0, follows_rate=True)
        await asyncio.sleep(3)
        for for_s in (1, 2, 5):
            await world.fault("cut", for_s, single=False, target=LINK)  # No path is left.
            await asyncio.sleep(for_s + 6)
            for party in call.parties + video.parties:
                told = [event["loss_percent"] for event in party.saw("quality") if event["at"] > world.faults[-1].start]
                testbed.verdicts.expect("P64: `quality` reports what an outage lost", max(told, default=0) >= 5, f"{party.name}, cut for {for_s} s: {told}")
        await video.end()
        names = [event["event"] for event in call.a.saw("interrupted", "restored")]
        testbed.verdicts.expect("P63: a party is told of an interruption, and of its end", names[-2:] == ["interrupted", "restored"], names)

        before = await world.count("relay_late")
        start = time.time()
        await call.b.pause(1.5)
        await asyncio.sleep(2)
        await call.end()
        [ended], audio = call.b.saw("ended"), call.a.streams[AUDIO]
        missing = sum(start - LATE_S < at < call.until - LATE_S for at in audio.sent) - sum(start - LATE_S < audio.sent[n] < call.until - LATE_S for n in audio.numbers)
        counted = ended["late_dropped"] + await world.count("relay_late") - before
        testbed.verdicts.expect("P4: packets that are dropped as late are counted", 0 < missing <= counted, f"{missing} are missing, and {counted:.0f} were counted")


async def too_far(testbed):
    """The only link takes 420 ms each way."""
    ends = ["london", "sydney"]
    async with testbed.world("--redb", sites=ends, relays_per_site=2, link=[dict(between=ends, rtt_ms=840)]) as (_, loadgen):
        call = await loadgen.place("too-far", *ends, says_per_s=0)
        reasons = [event["reason"] for party in call.parties for event in party.saw("refused")]
        testbed.verdicts.expect("P124: a call that would not be heard is refused as `unreachable`", not call.since and set(reasons) == {"unreachable"}, call.a.events[:2])
