"""A TURN call's server dies at a full site, and both parties restart ICE at a sibling, with the same names and streams.

same-server  both parties had that one server. With --control they had two, and one of those dies
video        they had two, and their names state no video_kbps. The site has room for audio. With --control no server dies
"""
import asyncio
import os

from rig.base import CONTROL, WORDS, named_case, need, play, say
from rush.clients import Turn, now, sleep, until
from rush.stage import Stage, gap, hang_up, is_up, lost

KBPS = int(os.environ.get("KBPS", 600 * ("video" in WORDS)))


async def connect(stage, names, relays, olds=(None, None)):
    servers = [it | {"urls": [f"turn:{stage.world.ip(relay)}:3478"]} for it, relay in zip(names, relays, strict=False)]
    a, b = pair = [Turn("turn-udp", "udp@london", it, KBPS) for it in servers]
    a.peer_id, b.peer_id = b.id, a.id
    [it.succeed(old) for it, old in zip(pair, olds, strict=False) if old]
    need(all(await asyncio.gather(a.allocate(), b.allocate())), "no allocation")
    a.spawn(a.check(b, True)), b.spawn(b.check(a, False))
    return pair


async def same_server(stage):
    world, calls = stage.world, []
    for _ in range(3):
        names = [it[0] for it in await stage.caller.servers({"users": [os.urandom(4).hex() for _ in "ab"], "sites": ["london"] * 2, "kbps": KBPS})]
        calls.append({"names": names, "parties": await connect(stage, names, ["london/1", "london/2" if CONTROL else "london/1"])})
    need(await until(lambda: all(it.hears() for call in calls for it in call["parties"]), 8), "the calls did not connect")
    others = await stage.fill("lib-udp", "london", "london", [1000, 0] if "ROOMY" not in os.environ else [])
    say(f"{len(others)} more calls fill London: its ledger is at {stage.ledger('london')}")
    world.stop("london/1")
    killed, newcomers = now(), []
    await sleep(0.5)
    for call in calls:
        call["parties"] = await connect(stage, call["names"], ["london/0", "london/2" if CONTROL else "london/0"], call["parties"])
    while now() < killed + 25:  # It is the peak, so others go on dialling.
        newcomers.append(stage.dial("lib-udp", "london", "london", KBPS))
        await sleep(0.5)
    gaps, refusals = [gap(it, killed, now()) for it in calls], sum(world.metrics(it).get("turn_calls_refused_total", 0) for it in ("london/0", "london/2"))
    return max(gaps) > 3, f"ICE restarted 0.5 s after the death. Longest gaps in {now() - killed:.0f} s: {gaps}. TURN refusals: {refusals:.0f}. New calls admitted meanwhile: {sum(map(is_up, newcomers))}"


async def video(stage):
    world, calls, victim = stage.world, [], os.environ.get("VICTIM") or ("london/1" if stage.world.status("london/0")["leader"] else "london/0")
    victim = next(it for it in world.at("london") if world.status(it)["leader"]) if victim == "leader" else victim
    third, other = [it for it in world.at("london") if it != victim]
    stage.caller.plan["unnamed"] = "NAMED" not in os.environ
    for _ in range(3):
        names = [it[0] for it in await stage.caller.servers({"users": [os.urandom(4).hex() for _ in "ab"], "sites": ["london"] * 2, "kbps": KBPS})]
        calls.append({"names": names, "parties": await connect(stage, names, [victim, other])})
        await sleep(2)
    await sleep(8)
    others = await stage.fill("lib-udp", "london", "london", [1000, 300])
    if spare := [it for it in others if it["kbps"] == 300] if stage.ledger("london") > 0.94 else []:
        hang_up(spare[0]), others.remove(spare[0])  # So that there is room for audio, and none for video.
    await sleep(2)
    before = [lost(it, now() - 3, now() - 0.5, 1) for it in calls]
    need(max(before) < 0.05, f"video did not flow: {before}")
    say(f"{len(others)} more calls fill London: its ledger is at {stage.ledger('london')}")
    CONTROL or world.stop(victim)
    killed, newcomers, after = now(), [], float(os.environ.get("AFTER", 6))  # Chromium takes 5 to 8 s.

    async def peak(until_s):
        while now() < killed + until_s:
            newcomers.append(stage.dial("lib-udp", "london", "london", 1000))
            await sleep(0.5)

    await peak(after)
    for call in calls:
        call["parties"] = await connect(stage, call["names"], [third, other], call["parties"])
    await peak(after + 20)
    losses, rates = [lost(it, killed + after + 3, now() - 0.5, 1) for it in calls], sorted(min(it.kbps for it in call["parties"]) for call in others if call["kbps"])
    say("ledger", stage.ledger("london"), "others' video", rates, [lost(it, killed + 2, now() - 0.5, 1) for it in others])
    return max(losses) > 0.2, f"ICE restarted after {after} s. Audio's gaps: {[gap(it, killed, now()) for it in calls]}. Video lost from 3 to 20 s after that: {losses}. New calls admitted meanwhile: {sum(map(is_up, newcomers))}"


play(lambda: Stage({"london": [1, 1, 1], "paris": [1], "frankfurt": [1]}, relay_mbps=14).run(named_case({"same-server": same_server, "video": video})))
