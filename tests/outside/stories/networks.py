"""Links as they really are: queues of any kind, narrow and dead routes, and cables that several links share."""

import asyncio
import itertools
import json
import re
import time

from judge import AFTERMATH_S, LATE_S
from loopback import replace
from media import AUDIO, VIDEO
from stories.runbook import crash
from stories.shedding import delivered, squeeze
from stories.tls import certify

LINK = ["london", "new-york"]
QUEUES = [{"queue_ms": 10}, {"queue_ms": 2000}, {"queue": "policer", "queue_ms": 10}]


async def real_queues(testbed):
    """The first half of `only_link`, behind other queues. The deep one tests promise 2 as well."""
    async with testbed.world("--redb", sites=LINK, relays_per_site=2) as (world, loadgen):
        calls = [await loadgen.place("queued", *LINK, video=True) for _ in range(8)]
        for queue in QUEUES:
            await asyncio.sleep(5)
            span = await squeeze(world, 8, mbps=5, **queue)
            audio = [round(delivered(call, AUDIO, *span), 3) for call in calls]
            testbed.verdicts.expect("P47: a short link keeps 99% of audio behind any queue", min(audio) >= 0.99, f"{queue}: {audio}")


async def bad_routes(testbed):
    """There is no other link, so the trunks must mend these themselves. Dead routes are held to promise 1."""
    async with testbed.world("--redb", sites=LINK, relays_per_site=2) as (world, loadgen):
        calls = [await loadgen.place("routed", *LINK, video=True) for _ in range(4)]
        await asyncio.sleep(2)
        start = time.time()
        await world.fault("degrade", 4, target=LINK, mtu=1200)
        await asyncio.sleep(4 + AFTERMATH_S)
        video = [round(delivered(call, VIDEO, start, start + 4 - LATE_S), 3) for call in calls]
        testbed.verdicts.expect("P33: a fall in a link's MTU leaves 99% of video", min(video) >= 0.99, video)
        await world.fault("degrade", 4, target=LINK, flows_percent=50)
        await asyncio.sleep(4 + AFTERMATH_S)


async def shared_cable(testbed):
    """The nearest way round, by Toronto, is on the same cable as the direct link."""
    cable = [LINK, ["london", "toronto"]]
    links = [{"between": pair, "risks": ["cable"]} for pair in cable]
    async with testbed.world("--redb", sites=[*LINK, "toronto", "frankfurt"], relays_per_site=2, link=links) as (world, loadgen):
        calls = await asyncio.gather(*(loadgen.place("cabled", *LINK) for _ in range(8)))

        def on_cable(path):
            return any(sorted(hop) in cable for hop in itertools.pairwise(path))

        routes = [party.route() for call in calls for party in call.parties]
        exposed = [route for route in routes if not route["backup"] or on_cable(route["path"]) and on_cable(route["backup"])]
        testbed.verdicts.hold("P27: a backup avoids its primary's shared risks", exposed, len(routes))
        await asyncio.sleep(2)
        await world.fault("cut", 3, target="risk:cable")
        await asyncio.sleep(3 + AFTERMATH_S)


async def behind_a_firewall(testbed):
    """Callers can send no UDP to any relay, and so use TLS. Their edge is killed, and then the next is paused."""
    async with testbed.fleet(relays_per_site=3, extra="tcp=7443") as (fleet, loadgen):
        line = certify(fleet).replace("ca = " + json.dumps(str(fleet.folder.resolve() / "ca.pem")) + ", ", "")
        for file in map(fleet.configuration, fleet.hosts):
            replace(file, re.sub(r"(?m)^\[tcp\]$", f"[tcp]\n{line}", re.sub(r"(?m)^tls = .*\n", "", file.read_text())))
        await fleet.start_all()
        async with fleet.dropping("a firewall", f"ip saddr 127.0.0.1 ip daddr {fleet.network}.0/24 meta l4proto udp") as firewall:
            fleet.faults.remove(firewall)
            calls = [await loadgen.place("firewalled", "london", "paris", about="P34") for _ in range(4)]
            testbed.verdicts.hold("P34: callers without UDP are admitted", [call.name for call in calls if not call.since], len(calls))
            await asyncio.sleep(3)
            await crash(fleet, calls[0].a.route()["edge"])
            await asyncio.sleep(2)
            await fleet.pause([calls[0].b.route()["edge"]], 2)
            await asyncio.sleep(AFTERMATH_S)
            await asyncio.gather(*(call.end() for call in calls))
