#!/usr/bin/env python3
"""Holds calls' records against a judge that saw every packet, on real processes under random single faults.

Each call must have exactly one record, and at least 99% of the records must agree with the judge on whether the call was usable.
Library and WebRTC calls are played and judged by `meshline lab run`. The lab has no TURN client, so TURN calls are played in
`meshline lab up`, and judged by `judge.py`, which has the same bar. A batch takes three minutes on two cores.
"""

import argparse
import asyncio
import collections
import hashlib
import json
import random
import socket
import struct
import subprocess
import sys
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path

from calls import LoadGenerator
from check import own_network
from judge import harm
from stock_clients import StockCall
from turn_client import COOKIE, attribute
from world import World, toml

SITES = ["london", "paris", "frankfurt", "new-york"]
AGREEMENT = 0.99
CALLS_S, FAULT_EVERY_S, MEAN_LENGTH_S, AT_ONCE = 130, 11, 12, 16
# An edge logs a silent party after 30 s at most, and a TURN server ends a call after 60 s without a packet.
SETTLES_S, TURN_SETTLES_S = 35, 65
REFRESH, LIFETIME = 4, 0xD


@dataclass
class Call:
    kind: str
    id: str
    is_usable: bool
    seen: str


def draw_world(dice: random.Random) -> dict:
    return {"sites": SITES, "relays_per_site": dice.choice([2, 3]), "relay_mbps": 1000, "link_mbps": 1000, "access_ms": 10}


def draw_fault(dice: random.Random, world: dict) -> dict:
    relay = {"target": f"{dice.choice(SITES)}/{dice.randrange(world['relays_per_site'])}"}
    link = {"target": dice.sample(SITES, 2)}
    kinds = {
        "crash": relay, "pause": relay, "drain": relay, "isolate": relay, "lossy": relay | {"loss_percent": 20},
        "cut": link, "degrade": link | {"loss_percent": 10},
    }
    if "--outages" in sys.argv:
        kinds["outage"] = {"target": dice.choice(SITES)}
    kind = dice.choice(["crash", *kinds])
    return {"kind": kind, **kinds[kind], "for_s": round(dice.uniform(5 if kind == "drain" else 0.5, 6), 1)}


def lab_batch(program: Path, folder: Path, dice: random.Random) -> list[Call]:
    """The lab keeps placing calls until its end. Those that end too late for an edge to log them are left out."""
    world = draw_world(dice)
    group = {"count": AT_ONCE, "from": "any", "to": "any", "mean_length_s": MEAN_LENGTH_S, "video_share": 0.1, "video_mbps": 0.5}
    groups = [group | {"name": it, "client": it} for it in ("library", "webrtc")]
    faults = [draw_fault(dice, world) | {"at_s": at} for at in range(8, CALLS_S, FAULT_EVERY_S)]
    scenario = {"seed": dice.randrange(10**6), "duration_s": CALLS_S + SETTLES_S, "calls": groups, "fault": faults, "world": world}
    folder.mkdir(parents=True)
    (folder / "batch.toml").write_text(toml(scenario, "\n") + "\n")
    with open(folder / "lab.txt", "w") as log:
        subprocess.run([program, "lab", "run", "--redb", folder / "batch.toml", "--out", folder], stdout=log, stderr=log, check=False)
    for why in json.loads((folder / "report.json").read_text())["invalid"]:
        print(f"  the lab says: {why}")
    ids = (folder / "call-ids.txt").read_text().split()
    verdicts = map(json.loads, (folder / "verdicts.jsonl").read_text().splitlines())
    return [Call(it["group"], ids[it["call"]], it["is_usable"], json.dumps(it)) for it in verdicts if it["until_ms"] < CALLS_S * 1000]


def turn_call_id(call: StockCall) -> str:
    """Both servers name a call after its two relayed addresses."""
    ends = sorted((ip ^ COOKIE, port ^ COOKIE >> 16) for it in call.clients for _, port, ip in [struct.unpack("!HHI", it.relayed)])
    name = "meshline-turn/" + "/".join(f"{socket.inet_ntoa(ip.to_bytes(4))}:{port}" for ip, port in ends)
    return hashlib.sha256(name.encode()).hexdigest()[:16]


async def turn_batch(program: Path, folder: Path, dice: random.Random) -> list[Call]:
    """Half of the clients release their allocations, and the rest just go. A call that is not set up is no call."""
    settings, calls = draw_world(dice), []

    async def keep_calling(dice: random.Random) -> None:
        await asyncio.sleep(dice.uniform(0, 5))
        while time.time() < end:
            servers = [f"{site}/{dice.randrange(settings['relays_per_site'])}" for site in dice.sample(SITES, 2)]
            try:
                call = await StockCall.by_turn(loadgen, "turn", servers, "")
            except RuntimeError:
                continue
            await asyncio.sleep(min(dice.expovariate(1 / MEAN_LENGTH_S), end - time.time()) if call.since else 0)
            call.until = time.time()
            await asyncio.sleep(0.4)
            for client in call.clients * (dice.random() < 0.5):
                client.send(client.request(REFRESH, attribute(LIFETIME, bytes(4))), client.server)
            await call.end()
            loadgen.others.remove(call)
            if call.since:
                why = harm(call, call.since, call.until, loadgen.stalls)
                calls.append(Call("turn", turn_call_id(call), not why, f"{servers} {call.since:.1f} to {call.until:.1f}: {why}"))

    async def keep_failing() -> None:
        await asyncio.sleep(8)
        while time.time() < end:
            await asyncio.gather(world.fault(**draw_fault(dice, settings)), asyncio.sleep(FAULT_EVERY_S))

    async with World(program, folder, settings, "--redb") as world:
        loadgen, end = LoadGenerator(world, dice), time.time() + CALLS_S
        await asyncio.gather(keep_failing(), *(keep_calling(random.Random(dice.random())) for _ in range(2 * AT_ONCE)))
        loadgen.pump.cancel()
        await asyncio.sleep(TURN_SETTLES_S)
    return calls


def compare(program: Path, folder: Path, calls: list[Call], tally: collections.Counter) -> None:
    records = collections.defaultdict(list)
    lines = subprocess.check_output([program, "trace", "--log", *(folder / "logs").iterdir()], text=True)
    for record in map(json.loads, lines.splitlines()):
        records[record["call"]].append(record)
    for call in calls:
        found = records[call.id]
        is_one = len(found) == 1
        agrees = is_one and (found[0]["blame"] is None) == call.is_usable
        marks = {"calls": 1, "one record": is_one, "complete": is_one and found[0]["is_complete"], "unusable": not call.is_usable, "agree": agrees}
        tally.update({(kind, mark): int(value) for kind in (call.kind, "all") for mark, value in marks.items()})
        if not agrees:
            print(f"  {call.kind} {call.id}: the records blame {[it['blame'] for it in found]}; the judge saw {call.seen}", flush=True)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--program", type=lambda path: Path(path).resolve(), default=Path(__file__).resolve().parents[2] / "target/release/meshline")
    parser.add_argument("--calls", type=int, default=1000, help="at least so many, a third of each kind")
    parser.add_argument("--outages", action="store_true", help="also black out whole sites, which is more than a single fault")
    parser.add_argument("--seed", type=int, default=random.randrange(10**6))
    parser.add_argument("--out", type=Path, default=Path(tempfile.gettempdir()) / f"records-{int(time.time())}")
    args, tally = parser.parse_args(), collections.Counter()
    print(f"seed {args.seed}; each batch's logs are in {args.out}", flush=True)
    own_network()
    batch = 0
    while (rarest := min(("library", "webrtc", "turn"), key=lambda it: tally[it, "calls"])) and tally[rarest, "calls"] * 3 < args.calls:
        batch += 1
        folder, dice = args.out / str(batch), random.Random(f"{args.seed} {batch}")
        calls = asyncio.run(turn_batch(args.program, folder, dice)) if rarest == "turn" else lab_batch(args.program, folder, dice)
        if not any(call.kind == rarest for call in calls):
            sys.exit(f"no call was set up: see {folder}")
        compare(args.program, folder, calls, tally)
        print(f"batch {batch}: {tally['all', 'agree']} of {tally['all', 'calls']} agree so far", flush=True)
    marks = ("calls", "one record", "complete", "unusable", "agree")
    print(f"{'':8}", *(f"{mark:>10}" for mark in marks))
    for kind in ("library", "webrtc", "turn", "all"):
        print(f"{kind:8}", *(f"{tally[kind, mark]:10}" for mark in marks))
    return int(tally["all", "one record"] < tally["all", "calls"] or tally["all", "agree"] < AGREEMENT * tally["all", "calls"])


if __name__ == "__main__":
    sys.exit(main())
