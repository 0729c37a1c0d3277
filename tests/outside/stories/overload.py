"""Stories about promise 4: far more calls come than fit, and then the full system is struck."""

import asyncio
import time

from calls import until
from judge import AFTERMATH_S, RECOVERY_S, harm

SITES = ["london", "new-york", "toronto"]
SURGE = 24
CENSUS_S = 0.15  # For which the lab looks before it strikes.
FIT = 11  # Video calls of 1.74 Mbit/s in the 20 that one failure leaves, on links and at relays alike (docs/operate/sizing.md).


async def surge(testbed, loadgen):
    """Starts many video calls at one moment, and gives those that were admitted."""
    calls = await asyncio.gather(*(loadgen.book("surge", "london", "new-york", video=True) for _ in range(SURGE)))
    for call in calls:
        for party in call.parties:
            party.start()
            await asyncio.sleep(0.002)  # Starting a process blocks us, and the admitted calls must be fed.
    await asyncio.sleep(4)
    refusals = [refusal for call in calls for party in call.parties for refusal in party.saw("refused")]
    vague = [refusal for refusal in refusals if refusal["reason"] != "capacity" or not refusal["retry_after_ms"]]
    testbed.verdicts.hold("P40: a refusal says `capacity`, and when to try again", vague, len(refusals))
    testbed.verdicts.expect("P6: calls that do not fit are refused", refusals, "all were admitted")
    return [call for call in calls if call.since]


async def overload(testbed, **capacity):
    async with testbed.world(sites=SITES, **capacity) as (world, loadgen):
        greedy, *early = await asyncio.gather(*(loadgen.place("early", "london", "new-york", video=True) for _ in range(3)))
        start = time.time()
        admitted = early + await surge(testbed, loadgen)
        testbed.verdicts.figures[f"video calls admitted with {capacity}"].append(1 + len(admitted))
        # Its own call may lose the excess and fall silent, so that is excused.
        greedy.overdrive = 5
        await asyncio.sleep(3)
        greedy.overdrive = 1
        greedy.away.append((time.time() - 3, time.time()))
        calm = [(start, time.time())]

        await world.fault("cut", 2, target=early[0].a.route()["path"][:2])
        await asyncio.sleep(2 + AFTERMATH_S)
        # The leader keeps its site's reservation table, so its successor must not grant the same capacity again.
        london = [relay for relay in world.relays() if relay.startswith("london")]
        leader = [relay for relay in london if (await world.metrics(relay))["meshline_leader"]][0]
        await world.fault("crash", 1, target=leader, disk="empty")
        admitted += await surge(testbed, loadgen)
        admitted += await surge(testbed, loadgen)
        testbed.verdicts.expect("P6 P43: no more calls are admitted than fit", 1 + len(admitted) <= FIT, f"{1 + len(admitted)} with {capacity}")
        calm.append((world.faults[-1].end + AFTERMATH_S, time.time()))
        await world.fault("cut", 2, target="busiest")
        await asyncio.sleep(2 + AFTERMATH_S)

        await asyncio.gather(*(call.end() for call in loadgen.calls))
        await asyncio.sleep(5)  # A reservation lapses in 4.5 s.
        again = await asyncio.gather(*(loadgen.place("again", "london", "new-york", video=True) for _ in range(3)))
        testbed.verdicts.hold("P41: room comes back when calls end", [call.name for call in again if not call.since], 3)
    for span in calm:
        harms = [why for call in admitted if (why := harm(call, *span, loadgen.stalls))]
        testbed.verdicts.hold("P6 P42: admitted calls stay usable beside a surge or a greedy party", harms, len(admitted))
    for fault in world.faults:
        harms = [why for call in admitted if (why := harm(call, fault.start, fault.end + AFTERMATH_S, loadgen.stalls))]
        testbed.verdicts.figures["calls that a fault in a full system made unusable"].append(len(harms))
        lasting = [why for call in admitted if (why := harm(call, fault.start + CENSUS_S + RECOVERY_S, fault.end + AFTERMATH_S, loadgen.stalls))]
        testbed.verdicts.hold("P44 P104: a second after a fault in a full fleet, its calls are usable", [f"{why}, after {fault.what}" for why in lasting], len(admitted))
        if harms:
            print(f"noticed by {len(harms)} of {len(admitted)}, when full: {fault.what}; {harms[0]}", flush=True)


async def ring_and_refuse(testbed):
    """One party rings, and is told that its message is safe. Then the other joins, but capacity has run out."""
    async with testbed.world(sites=SITES, link_mbps=1) as (_, loadgen):
        for turn in range(4):
            call = await loadgen.book("rung", "london", "new-york", video=True, says_per_s=0)
            first, second = call.parties[:: -1 if turn % 2 else 1]
            first.start()
            for size in [0] if turn < 2 else [16384] * 4:
                first.say(size)
            await until(lambda: first.acked() == len(first.said), 10)
            second.start()
            told = await until(lambda: first.saw("refused") and second.saw("refused"), 5)
            testbed.verdicts.expect("P40 P52: both parties are told of a refusal", told, call.name)
            await until(lambda: first.saw("ended") and second.saw("ended"), 30)


async def full_links(testbed):
    await overload(testbed, link_mbps=20)


async def full_relays(testbed):
    await overload(testbed, relay_mbps=20)
