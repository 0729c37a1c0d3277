"""Call records, held against our own record of the same calls."""

import asyncio
import contextlib
import json

from judge import harm

SITES = ["london", "paris", "amsterdam"]
IN_FLIGHT = 5  # Packets that may still arrive after a party has reported its counts.


async def trace(fleet, call):
    with contextlib.suppress(RuntimeError):
        return json.loads(await fleet.run("trace", "--directory", fleet.backend, "--json", call.a.credential()["call"]))


def disagreements(call, record, dead, stalls):
    if not harm(call, call.since, call.until, stalls) and record["blame"]:
        yield f"it was usable, but {record['blame']} is blamed"
    for party, half in zip(call.parties, record["parties"]):
        edges = [event["edge"] for event in party.saw("admitted", "route")]
        recorded = [placement["edge"] for placement in half["placements"]]
        if [recorded[0], recorded[-1]] != [edges[0], edges[-1]]:
            yield f"{party.name} was told {edges}, not {recorded}"
        if edges[0] == dead and not record["is_hit"]:
            yield f"{party.name} lost its edge, but was not hit"
        heard, counted = len(party.peer.streams[0].numbers), half["at_party"]["audio"]["received"]
        if not heard - IN_FLIGHT <= counted <= heard:
            yield f"{party.name} heard {heard} packets, not {counted}"


async def records(testbed):
    """An edge is killed for good during the calls, and afterwards the relay that logged most of their records."""
    hold = testbed.verdicts.hold
    async with testbed.fleet(sites=SITES, relays_per_site=3) as (fleet, loadgen):
        await fleet.start_all()
        calls = [await loadgen.place("recorded", "london", "paris") for _ in range(12)]
        await asyncio.sleep(3)
        await fleet.stop(dead := calls[0].b.route()["edge"])
        await asyncio.sleep(4)
        await asyncio.gather(*(call.end() for call in calls))
        await asyncio.sleep(2)

        found = {call: record for call in calls if (record := await trace(fleet, call))}
        hold("P96: a call's record outlives its edge", [call.name for call in calls if call not in found], len(calls))
        wrong = [f"{call.name}: {why}" for call, record in found.items() for why in disagreements(call, record, dead, loadgen.stalls)]
        hold("P96: a record agrees with what the parties were told and heard", wrong, len(found))

        logs = {relay: (fleet.folder / f"{fleet.home(relay).name}.log").read_text() for relay in fleet.relays()}
        lines = {call.name: "".join(logs.values()).count(f'call ended call="{record["call"]}"') for call, record in found.items()}
        hold("P96: a call is logged and counted once", [f"{name}: {count} lines" for name, count in lines.items() if count != 1], len(lines))
        counted = await fleet.count("calls_ended")
        testbed.verdicts.expect("P96: a call is logged and counted once", counted == len(calls), f"{counted} of {len(calls)} were counted")

        await fleet.stop(max(logs, key=lambda relay: logs[relay].count("call ended")))
        hold("P96: a record outlives the relay that logged it", [call.name for call in found if await trace(fleet, call) != found[call]], len(found))
