"""A site is drained while the sites near it are full. Its calls must stay, or move with their video.

With --control those sites are empty.
"""
import os
import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).parents[1] / "record"))

from rig.base import CONTROL, need, play, say  # noqa: E402
from rush.clients import now, sleep  # noqa: E402
from rush.stage import Stage, lost  # noqa: E402

KIND, KBPS = os.environ.get("KIND", "lib-udp"), 600


async def story(stage):
    world = stage.world
    own = await stage.fill(KIND, "london", "new-york", [KBPS])
    others = [] if CONTROL else await stage.fill(KIND, "paris", "frankfurt", [KBPS])
    need(own and (others or CONTROL), "no call was admitted")
    await sleep(3)
    rates = lambda calls: [min(it.kbps for it in call["parties"]) for call in calls]  # noqa: E731
    need(set(rates(own + others)) == {KBPS}, "some calls began without their video")
    say("ledgers:", {it: stage.ledger(it) for it in world.sites})
    world.run("drain", "--site", "london")
    await sleep(35)
    say("ledgers:", {it: stage.ledger(it) for it in world.sites})
    say("London's callers are at", [call["parties"][0].saw("admitted", "route")[-1]["edge"] for call in own])
    losses = [lost(it, now() - 8, now() - 0.5, 1) for it in own + others]
    seen = f"35 s into the drain, London's calls had {rates(own)} kbit/s of video, and the others {rates(others)}. They lost {losses}"
    return min(rates(own + others)) < KBPS or max(losses) > 0.05, seen


play(lambda: Stage(dict.fromkeys(("london", "paris", "frankfurt", "new-york"), [1, 1]), relay_mbps=8, link_mbps=50).run(story))
