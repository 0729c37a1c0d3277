"""What the pages on clients and control say of a healthy call, and of its first and last moments."""

import asyncio
import time

from calls import until
from judge import AFTERMATH_S
from media import AUDIO
from stories.shedding import delivered

SITES = ["london", "paris", "new-york"]
COSTS = "mailbox_stored", "mailbox_fetches"


async def costs_and_pace(testbed, world, loadgen):
    expect = testbed.verdicts.expect
    call = await loadgen.book("pace", "london", "paris", says_per_s=0)
    call.a.start(), call.b.start()
    await until(lambda: call.since, 5)
    await asyncio.sleep(1)
    call.says_per_s, on_joining = 5, await world.count("mailbox_stored")
    await asyncio.sleep(3)
    stored, fetches = await world.count("mailbox_stored"), await world.count("mailbox_fetches")
    expect("P133: a healthy call costs the store two writes for each party", stored <= 2, f"{stored} before they had left")
    expect("P61: a healthy call's messages cost the store no write", stored == on_joining, stored - on_joining)
    testbed.verdicts.figures["reads that a healthy call cost the store"].append(fetches)
    call.says_per_s, start = 0, time.time()
    for _ in range(12):  # More than may be unacknowledged, so `connect` must stop reading.
        call.a.say(16384)
    await until(lambda: call.a.acked() == len(call.a.said), 15)
    pace = 12 * 16.384 / (time.time() - start)
    expect("P61: messages are paced to about 28 kB a second", 20 < pace < 40, pace)
    await asyncio.sleep(1)
    before = await world.count("mailbox_stored")
    whole = await loadgen.place("whole", "london", "paris", says_per_s=0)
    await asyncio.sleep(1)
    await whole.end()
    stored = await world.count("mailbox_stored") - before
    expect("P133: a healthy call costs the store two writes for each party", whole.since and stored <= 4, f"{stored} by its end")
    await call.end()
    before = [await world.count(counter) for counter in COSTS]
    twelve = await loadgen.place("twelve", "london", "paris", says_per_s=0)
    for party in twelve.parties * 6:
        await asyncio.sleep(0.5)
        party.say()
    await asyncio.sleep(1)
    await twelve.end()
    writes, reads = [await world.count(counter) - earlier for counter, earlier in zip(COSTS, before)]
    expect("P61: a call of 12 messages costs the store 4 writes and 16 reads", writes <= 4 and reads <= 16, f"{writes} and {reads}")


async def counts(testbed, loadgen):
    """A party is stopped for a second, so that what we send it grows stale at its own port."""
    call = await loadgen.place("counts", "london", "paris")
    await asyncio.sleep(1)
    await call.a.pause(1)
    await asyncio.sleep(1)
    call.until = time.time()
    await asyncio.sleep(0.5)
    await call.end()
    [ended], heard = call.a.saw("ended"), len(call.b.streams[AUDIO].numbers)
    right = ended["received"] == heard and 25 <= ended["stale_input"] <= 35 and ended["settled"]
    testbed.verdicts.expect("P4 P62: `ended` counts what was received and what was stale", right, f"{ended}; we heard {heard}")


async def rejoin(testbed, loadgen):
    call = await loadgen.place("rejoin", "london", "new-york", says_per_s=0)
    for party in call.parties:
        await asyncio.sleep(2)
        await party.kill()
        party.revive(state=False)
        start = time.time()
        await until(lambda: len(party.saw("admitted")) == 2, 2)
        testbed.verdicts.figures["time to rejoin without state over a 74 ms round trip, ms"].append((party.saw("admitted")[-1]["at"] - start) * 1e3)


async def going_home(testbed, world, loadgen):
    call = await loadgen.place("home", "paris", "new-york")
    await asyncio.sleep(1)
    await world.fault("outage", 2, single=False, target="paris")
    await asyncio.sleep(2)
    home = await until(lambda: call.a.route()["edge"].startswith("paris"), 15)
    away_s = time.time() - world.faults[-1].end
    testbed.verdicts.expect("P29: a caller goes home, but not within 5 s", home and away_s >= 5, away_s)
    testbed.verdicts.figures["time from a site's return until its caller is home, ms"].append(away_s * 1e3)
    await call.end()


async def details(testbed):
    async with testbed.world("--redb", sites=SITES, relays_per_site=2, loss_percent=0) as (world, loadgen):
        await costs_and_pace(testbed, world, loadgen)
        await asyncio.gather(counts(testbed, loadgen), rejoin(testbed, loadgen))
        await asyncio.gather(*(call.end() for call in loadgen.calls))
        await going_home(testbed, world, loadgen)


async def patience(testbed):
    """A party waits ten minutes for the other, but not for ever."""
    async with testbed.world("--redb", sites=SITES, relays_per_site=2) as (_, loadgen):
        late, never = [await loadgen.book("patient", "london", "paris", says_per_s=0) for _ in range(2)]
        left = await loadgen.place("left", "london", "paris", says_per_s=0)
        late.a.start(), never.a.start()
        await left.b.kill()
        await asyncio.sleep(590)
        late.b.start()
        testbed.verdicts.expect("P31: a party waits ten minutes for the other", await until(lambda: late.since, 2), late.a.events)
        await until(never.a.life.done, 60)
        for call in (left, never):
            waited_s = [end["at"] - call.joined for end in call.a.saw("ended") if end["reason"] == "lost"]
            testbed.verdicts.expect("P31: one that waits in vain ends as `lost`, with status 1", waited_s and call.a.exits == [1], call.a.events)
            testbed.verdicts.figures[f"time until a party is `lost` whose other {'vanished' if call is left else 'never came'}, s"] += waited_s
            await loadgen.withdraw(call)


async def only_just(testbed):
    """Is the limit on age bought by dropping what would have been in time? Such a path works, so promise 1 stands."""
    async with testbed.world("--redb", sites=SITES[::2], relays_per_site=2, loss_percent=0) as (world, loadgen):
        call = await loadgen.place("just", "london", "new-york")
        await asyncio.sleep(5)
        audio = call.a.streams[AUDIO]
        usual_ms = min(at - audio.sent[number] for number, at in zip(audio.numbers, audio.arrived)) * 1e3
        for age_ms in (370, 385):
            await world.fault("degrade", 6, target=SITES[::2], add_delay_ms=round(age_ms - usual_ms))
            await asyncio.sleep(6 + AFTERMATH_S)
            share = delivered(call, AUDIO, world.faults[-1].start + 2, world.faults[-1].end - 0.5)
            testbed.verdicts.figures[f"delivered by a path of {age_ms} ms, %"].append(share * 100)
            testbed.verdicts.expect("P1 P15: a path that is only just in time carries 95%", share >= 0.95, f"{age_ms} ms: {share:.0%}")
