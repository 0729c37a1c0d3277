"""Calls that raise and lower their video rates, on a link with capacity for only some of them."""

import asyncio
import time

from calls import until
from judge import harm

CALLS, KBPS, LINK_MBPS = 6, 2500, 10


async def request(call, kbps):
    """Both parties ask jointly. Says of each whether it was granted, or None if it had no answer."""
    since = time.time()

    def answer(party):
        answers = [event for event in party.saw("video_granted", "video_refused") if event["at"] > since]
        return answers[-1]["event"] == "video_granted" if answers else None

    for party in call.parties:
        party.write({"video_kbps": kbps, "jointly": True})
    await until(lambda: None not in map(answer, call.parties), 8)
    return [answer(party) for party in call.parties]


def rates(call):
    return [party.saw("rate")[-1]["video_kbps"] for party in call.parties]


async def changing_rates(testbed):
    """Only audio is sent, so the link is short of reservations and of nothing else."""
    expect = testbed.verdicts.expect
    async with testbed.world("--redb", sites=["london", "new-york"], link_mbps=LINK_MBPS) as (world, loadgen):
        calls = []
        for _ in range(CALLS):
            calls.append(await loadgen.place("rates", "london", "new-york", minting=("--video-kbps", str(KBPS))))
            expect("P45: lowering a rate succeeds", await request(calls[-1], 0) == [True, True], calls[-1].name)
            await asyncio.sleep(1)
        start = time.time()
        answers = await asyncio.gather(*(request(call, KBPS) for call in calls))
        expect("P45: a joint increase is granted to both parties or to neither", all(a == b is not None for a, b in answers), answers)
        granted = [call for call, answer in zip(calls, answers) if all(answer)]
        refused = [call for call in calls if call not in granted]
        expect("P45 P46: increases are granted only while they fit", 0 < len(granted) * KBPS <= LINK_MBPS * 1e3, answers)
        await asyncio.sleep(2)
        told = [rates(call) for call in calls]
        expect("P45 P63: the rate event gives what was granted", told == [[KBPS * (call in granted)] * 2 for call in calls], told)

        await request(granted[0], 0)
        await asyncio.sleep(5)  # A refused call may ask again "in a few seconds".
        expect("P46: what one call gives up, another can have", await request(refused[0], KBPS) == [True, True], refused[0].name)
        await request(refused[0], KBPS + 500)
        await asyncio.sleep(0.5)
        expect("P45: no party gets more than its token's rate", rates(refused[0]) == [KBPS] * 2, rates(refused[0]))
        end = time.time()
    harms = [why for call in calls if (why := harm(call, start, end, loadgen.stalls))]
    testbed.verdicts.hold("P45: a refused increase leaves the call as it was", harms, len(calls))
