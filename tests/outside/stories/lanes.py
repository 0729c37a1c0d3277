"""A fleet whose relays have different numbers of lanes."""

import asyncio
import shutil
import signal

from judge import AFTERMATH_S
from stories.runbook import crash, unheard

SITES = ["london", "paris", "amsterdam"]
LANES = {"london/0": 1, "london/1": 4, "paris/0": 3, "paris/1": 2, "amsterdam/0": 8, "amsterdam/1": 1}


async def give_lanes(fleet, lanes):
    for relay, count in lanes.items():
        fleet.hosts[relay] = fleet.hosts[relay][0], f"{relay.split('/')[0]} lanes={count}"
    await fleet.write()


async def mixed_lanes(testbed):
    """Each relay fails in turn. Then London's change their lanes as docs/design/lanes.md says, under calls that must outlast that."""
    async with testbed.fleet(sites=SITES) as (fleet, loadgen):
        await give_lanes(fleet, LANES)
        await fleet.start_all()
        calls = [await loadgen.place("mixed", *testbed.dice.sample(SITES, 2), video=n == 0, says_per_s=5) for n in range(16)]
        testbed.verdicts.hold("P89: a fleet of mixed lane counts admits every call", [call.name for call in calls if not call.since], len(calls))
        for number, relay in enumerate(testbed.dice.sample(list(LANES), len(LANES))):
            if number % 2:
                await fleet.pause([relay], 1.5)
                await asyncio.sleep(AFTERMATH_S)
            else:
                await crash(fleet, relay)
        await asyncio.gather(*(call.end() for call in calls))

        changes = {"london/0": 5, "london/1": 2}
        async with unheard(testbed, loadgen, "P89: changing a relay's lanes harms no call"):
            for relay, count in changes.items():
                await fleet.stop(relay, signal.SIGTERM)
                await give_lanes(fleet, {relay: count})
                await fleet.run("publish", "--directory", fleet.backend, "--wait")
                shutil.copy(fleet.backend, fleet.home(relay))
                await fleet.start_all()
                await asyncio.sleep(5)
        running = {relay: (await fleet.metrics(relay))["meshline_lanes"] for relay in LANES}
        testbed.verdicts.expect("P89: each relay runs the lanes that the directory gives it", running == LANES | changes, running)
