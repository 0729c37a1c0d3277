"""A relay that is cut off from all other relays admits WebRTC calls that the full fleet has just refused.

overbooks  after the cut has healed, the calls that were there before must bear one relay's death
alone      such a call, if it is admitted, must outlive that relay
With --control no relay is cut off.
"""
import os

from rig.base import CONTROL, named_case, need, play, say
from rush.clients import now, sleep
from rush.stage import Stage, gap, is_up, lost

VICTIM, DIALS, CUT_S = "london/1", int(os.environ.get("DIALS", 10)), 9


async def refused_calls_in_a_cut(stage):
    world = stage.world
    old = await stage.fill("lib-udp", "london", "london", [1000])
    need(len(old) > 1, "no call was admitted")
    say(f"{len(old)} calls fill London: its ledger is at {stage.ledger('london')}")
    heal, cut_at, new = world.cut([VICTIM] * (not CONTROL), world.relays), now(), []
    for _ in range(DIALS):
        await sleep(2 / DIALS)
        new.append(stage.dial(os.environ.get("KIND", "ice-udp"), "london", "london", 1000))
    await sleep(cut_at + CUT_S - now())
    heard = [round(min(it.log["got"][0][0][1] for it in call["parties"]) - cut_at, 1) for call in new if is_up(call)]
    refused = sum(all(it.saw("refused") for it in call["parties"]) for call in new)
    say(f"{refused} of {DIALS} new calls got 403. {len(heard)} had media all the same, from {heard} s")
    heal()
    await sleep(4)
    return old, new, refused


async def overbooks(stage):
    old, new, refused = await refused_calls_in_a_cut(stage)
    calm = now()
    await sleep(16)
    share = stage.ledger("london")
    say(f"20 s after the cut, the ledger is at {share}; the old calls lost {[lost(it, calm, now() - 0.5, 1) for it in old]} of their video")
    stage.world.stop("london/0")
    killed = now()
    await sleep(12)
    losses = [max(lost(it, killed + 2, now() - 0.5, medium) for medium in (0, 1)) for it in old]
    rates = [min(it.kbps for it in call["parties"]) for call in old]
    say("new calls:", [(lost(it, killed + 2, now() - 0.5, 1), gap(it, killed, now())) for it in new if is_up(it)], "stalls:", max((b - a for a, b in stage.stalls), default=0))
    return max(losses) > 0.05 or min(rates) < 500, f"the ledger was at {share}. From 2 s after a relay's death the old calls lost {losses}, and their video had {rates} kbit/s"


async def alone(stage):
    old, new, refused = await refused_calls_in_a_cut(stage)
    await sleep(10)
    up, killed = [it for it in new if is_up(it)], now()
    stage.world.stop(VICTIM)
    await sleep(8)
    gaps = [gap(it, killed, now()) for it in up]
    return any(it > 1 for it in gaps), f"{len(up)} of the {refused} refused calls were admitted. Their gaps in the 8 s after that relay's death: {gaps}"


play(lambda: Stage({"london": [1] * int(os.environ.get("RELAYS", 3)), "paris": [1], "frankfurt": [1]}, relay_mbps=20).run(named_case({"overbooks": overbooks, "alone": alone})))
