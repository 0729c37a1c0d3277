"""Call records, held against our own record of the same calls."""

import asyncio
import contextlib
import json
import subprocess
from pathlib import Path

from calls import until
from judge import AFTERMATH_S, harm
from loopback import replace
from nat import Nat, lose
from testbed import needs

SITES = ["london", "paris", "amsterdam"]
RULES = Path(__file__).parents[3] / "deploy/alerts.yml"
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
    """An edge is killed for good during the calls, and afterwards every other relay."""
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

        counted = await fleet.count("calls_ended")
        testbed.verdicts.expect("P96: each leg is counted once", counted == 2 * len(calls), f"{counted} legs of {len(calls)} calls were counted")

        await asyncio.gather(*map(fleet.stop, fleet.relays()))
        logged = list(map(json.loads, (await fleet.run("trace", "--log", *fleet.folder.glob("*.log"))).splitlines()))
        testbed.verdicts.expect("P96: the logs have one record of each call", len(logged) == len(calls), f"{len(logged)} of {len(calls)}")
        hold("P96: a record outlives the relays that logged it", [call.name for call, record in found.items() if record not in logged], len(found))


async def blame(testbed):
    """One call loses a party's downlink for 1.5 s, another its uplink, and a third the only link between its sites."""
    async with testbed.fleet() as (fleet, loadgen):
        await fleet.start_all()
        london, paris = ("{ %s }" % ", ".join(fleet.hosts[f"{site}/{number}"][0] for number in (0, 1)) for site in fleet.sites)
        for what, due in (("downlink", {"last-mile": "b"}), ("uplink", {"last-mile": "b"}), ("link", "overlay")):
            call = await loadgen.book("blamed", "london", "paris", says_per_s=0)
            nat = Nat(call.b)
            call.a.start(), call.b.start()
            await until(lambda: call.since, 5)
            await asyncio.sleep(2)
            cut = [f"ip saddr {london} ip daddr {paris}", f"ip saddr {paris} ip daddr {london}"] * (what == "link")
            async with fleet.dropping(f"the {what} fails, and there is no other", *cut, single=False):
                setattr(nat, what, lose)
                await asyncio.sleep(1.5)
                setattr(nat, what, lambda _: 0)
            await asyncio.sleep(AFTERMATH_S)
            await call.end()
            nat.close()
            await asyncio.sleep(2)
            record = await trace(fleet, call) or {}
            testbed.verdicts.expect("P97: a record blames the stretch that failed", record.get("blame") == due, f"the {what}: {record.get('blame')}")


async def alerts(testbed):
    """A real Prometheus has the project's rules. It is quiet while all is well. Then one relay dies, and another is given a bad file."""
    needs("prometheus")
    async with testbed.fleet() as (fleet, loadgen):
        await fleet.start_all()
        await loadgen.place("watched", "london", "paris")
        scrape = {"job_name": "meshline", "static_configs": [{"targets": [f"{address}:9400" for address, _ in fleet.hosts.values()]}]}
        settings = {"global": {"scrape_interval": "2s", "evaluation_interval": "2s"}, "rule_files": [str(RULES)], "scrape_configs": [scrape]}
        (fleet.folder / "prometheus.yml").write_text(json.dumps(settings))
        command = ["prometheus", "--config.file=prometheus.yml", "--web.listen-address=127.0.0.1:9090", "--storage.tsdb.path=series"]

        async def raised(*states):
            page = await asyncio.to_thread(subprocess.check_output, ["curl", "-s", "--noproxy", "*", "http://127.0.0.1:9090/api/v1/alerts"])
            return {alert["labels"]["alertname"] for alert in json.loads(page)["data"]["alerts"] if alert["state"] in states}

        with subprocess.Popen(command, cwd=fleet.folder, stderr=subprocess.DEVNULL) as server:
            try:
                await asyncio.sleep(30)
                testbed.verdicts.hold("P97: a sound fleet raises no alert", await raised("pending", "firing"))
                await fleet.stop("paris/1")
                replace(fleet.configuration("london/1"), "nonsense")
                await asyncio.sleep(315)
                firing = await raised("firing")
                testbed.verdicts.expect("P97: the alerts for these faults fire, and no other", firing == {"MeshlineRelayDown", "MeshlineReloadRejected"}, firing)
            finally:
                server.kill()
