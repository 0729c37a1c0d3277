"""The choices that the documents describe: of a site, of a route, and of what a bad last mile carries."""

import asyncio
import time

from calls import until
from judge import AFTERMATH_S, LATE_S
from media import AUDIO
from nat import Narrow, Nat
from stories.shedding import SETTLING_S, delivered
from world import Fault

ENDS = ["london", "new-york"]


async def nearer_site(testbed):
    """The backend takes a caller to be in London. Its last mile is 30 ms longer to every site but one."""
    async with testbed.fleet(sites=["london", "paris", "amsterdam"]) as (fleet, loadgen):
        await fleet.start_all()
        for site in fleet.sites:
            call = await loadgen.book("guessed", "london", "paris", about="P35")
            nat = Nat(call.a, 0.002, 0.002)
            nat.farther_s = {address: 0.03 for name, (address, _) in fleet.hosts.items() if not name.startswith(site)}
            call.a.start(), call.b.start()
            await until(lambda: call.since, 5)
            await asyncio.sleep(2)
            testbed.verdicts.expect("P35: a caller finds the site that is nearest", call.since and call.a.route()["edge"].startswith(site), f"{site}: {call.a.events[:2]}")
            await call.end()
            nat.close()


async def prices(testbed):
    """The direct link to New York is dear, and that to Chicago is narrow. Then a relay that has just come back is left alone."""
    links = [dict(between=ENDS, price=10), dict(between=["london", "chicago"], mbps=10)]
    async with testbed.world("--redb", sites=[*ENDS, "toronto", "chicago"], relays_per_site=2, link_mbps=1000, link=links) as (world, loadgen):
        for site, is_direct in (("new-york", False), ("chicago", False), ("toronto", True)):
            call = await loadgen.place("priced", "london", site, video=True)
            testbed.verdicts.expect("P36: video avoids a link that is dear or narrow, and no other", (len(call.a.route()["path"]) == 2) == is_direct, call.a.route())
        await asyncio.gather(*(call.end() for call in loadgen.calls))
        calls = [await loadgen.place("returned", "london", "toronto") for _ in range(6)]
        await asyncio.sleep(2)
        await world.fault("crash", 2, target=(edge := calls[0].a.route()["edge"]))
        await asyncio.sleep(world.faults[-1].end + 4.5 - time.time())
        early = [call.name for call in calls if call.a.route()["edge"] == edge]
        testbed.verdicts.hold("P36: no call goes back to a relay within 5 s of its return", early, len(calls))


async def bad_last_miles(testbed):
    """Each call has one bad direction: too narrow for its video, or lossy. Plain UDP would lose audio there in proportion."""
    async with testbed.fleet() as (fleet, loadgen):
        await fleet.start_all()
        dice, cases = testbed.dice, []
        for direction in ("uplink", "downlink"):
            links = {"1 Mbit/s": Narrow(1000, 0.2), "400 kbit/s behind 1 s": Narrow(400, 1), "10% loss": lambda _: None if dice.random() < 0.1 else 0}
            for what, link in links.items():
                call = await loadgen.book("last-mile", "london", "paris", video=isinstance(link, Narrow), says_per_s=0, about="P39")
                cases.append((call, Nat(call.a, 0.01, 0.01), direction, what, link))
                call.a.start(), call.b.start()
                await until(lambda: call.since, 5)
        await asyncio.sleep(3)
        start, end = time.time(), time.time() + 15
        fleet.note(Fault("the last miles turn bad", start, end, single=True, starves=True))
        for _, nat, direction, _, link in cases:
            setattr(nat, direction, link)
        await asyncio.sleep(end - time.time())
        for call, nat, direction, what, _ in cases:
            setattr(nat, direction, lambda _: 0)
            audio = delivered(call, AUDIO, start + SETTLING_S, end - LATE_S)
            testbed.verdicts.expect("P39: a bad last mile keeps 99% of audio", audio >= 0.99, f"{direction} of {what}: {audio:.3f}")
        await asyncio.sleep(AFTERMATH_S - 1)
        await asyncio.gather(*(call.end() for call, *_ in cases))
        for _, nat, *_ in cases:
            nat.close()
