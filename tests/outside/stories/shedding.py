"""When there is less than was promised, who yields: links that shrink, with and without a way round."""

import asyncio
import time

from calls import until
from judge import AFTERMATH_S, LATE_S
from media import AUDIO, VIDEO

SETTLING_S = 3  # For a link's gateways to find what it carries.


def delivered(call, medium, start, end):
    """The share of what was sent between these moments that arrived."""
    sent = heard = 0
    for stream in (party.streams[medium] for party in call.parties):
        sent += sum(start <= at < end for at in stream.sent)
        heard += sum(start <= stream.sent[number] < end for number in stream.numbers)
    return heard / sent


async def squeeze(world, for_s, **keys):
    """Congests the link from London to New York, and gives the span in which things should have settled."""
    await world.fault("congest", for_s, target=["london", "new-york"], **keys)
    fault = world.faults[-1]
    await asyncio.sleep(for_s + 1)
    return fault.start + SETTLING_S, fault.end - LATE_S


async def thin_audio(world, loadgen):
    """The shares of their audio that 24 calls get through a link of 60% of their load, from the least."""
    calls = await asyncio.gather(*(loadgen.place("thin", "london", "new-york", says_per_s=0) for _ in range(24)))
    await asyncio.sleep(2)
    span = await squeeze(world, 9, too_thin=True, load_share=0.6)
    await asyncio.sleep(AFTERMATH_S)
    return sorted(round(delivered(call, AUDIO, *span), 2) for call in calls)


async def only_link(testbed):
    """There is no way round. Eight video calls need 14 Mbit/s, and their audio 0.7."""
    expect, figures = testbed.verdicts.expect, testbed.verdicts.figures
    async with testbed.world("--redb", sites=["london", "new-york"], relays_per_site=2) as (world, loadgen):
        calls = [await loadgen.place("shed", "london", "new-york", video=True) for _ in range(8)]
        await asyncio.sleep(2)
        span = await squeeze(world, 9, mbps=5)
        audio, video = ([delivered(call, medium, *span) for call in calls] for medium in (AUDIO, VIDEO))
        expect("P47: a link with no way round sheds video, and keeps 99% of audio", min(audio) >= 0.99 > min(video), f"audio {audio}, video {video}")
        rates = [rate for call in calls for rate in call.a.saw("rate")]
        slowed = [rate for rate in rates if rate["reason"] == "overlay" and rate["video_kbps"] < 1500]
        expect("P47 P63: a party is told that its video is shed", bool(slowed), "none was")

        def all_flow():
            return all(delivered(call, VIDEO, time.time() - 1.5, time.time() - 0.5) > 0.95 for call in calls)

        start = time.time()
        while not all_flow() and time.time() < start + 30:
            await asyncio.sleep(1)
        expect("P47: video comes back when the link does", all_flow(), "not in 30 s")
        figures["time for all video to come back, ms"].append((time.time() - start) * 1e3)
        await asyncio.gather(*(call.end() for call in calls))

        audio = await thin_audio(world, loadgen)
        expect("P48: a link too small for its audio shares it evenly", audio[0] > audio[-1] * 2 / 3, audio)
        figures["audio delivered by a link of 60% of its load, %"] += [share * 100 for share in audio]


async def way_round(testbed):
    """Only the excess leaves a congested link, and a call has a backup whenever it could."""
    async with testbed.world("--redb", sites=["london", "new-york", "toronto"], relays_per_site=2) as (world, loadgen):
        calls = await asyncio.gather(*(loadgen.place("excess", "london", "new-york") for _ in range(40)))
        testbed.verdicts.hold("P26: a call has a backup if a second path works", [call.name for call in calls if not call.a.route()["backup"]], len(calls))
        await asyncio.sleep(2)
        await world.fault("congest", 6, target=["london", "new-york"], load_share=0.8)
        await asyncio.sleep(5.5)
        stayed = sum(len(call.a.route()["path"]) == 2 for call in calls)
        testbed.verdicts.figures["calls of 40 that stayed on a link with room for 32"].append(stayed)
        # Eight must leave, and four more may: a link is not filled to the brim.
        testbed.verdicts.expect("P49: only the excess leaves a congested link", 28 <= stayed < 40, f"{stayed} of 40 stayed")
        await asyncio.gather(*(call.end() for call in calls))
        call = await unprotected(world, loadgen)
        testbed.verdicts.expect("P41: an idle link takes a call just after its congestion", call.since, call.a.events[:1])


async def unprotected(world, loadgen):
    await world.fault("cut", 4, target=["london", "toronto"])
    await asyncio.sleep(3)
    return await loadgen.place("unprotected", "london", "new-york")


async def no_backup(testbed):
    async with testbed.world("--redb", sites=["london", "new-york", "toronto"], relays_per_site=2) as (world, loadgen):
        call = await unprotected(world, loadgen)
        testbed.verdicts.expect("P26: a call is admitted with no backup if there is none", call.since and not call.a.route()["backup"], call.a.events[:1])
        gained = await until(lambda: call.a.route()["backup"], 30)
        testbed.verdicts.expect("P26: it gains a backup when a second path returns", gained, call.a.route())


async def one_gateway(testbed):
    """As in `only_link`, but all the audio leaves by one relay."""
    async with testbed.world("--redb", sites=["london", "new-york"], relays_per_site=1) as (world, loadgen):
        audio = await thin_audio(world, loadgen)
        testbed.verdicts.expect("P48: one gateway shares too small a link evenly", audio[0] > audio[-1] * 2 / 3, audio)
