"""A site hears no other site, though they hear it and its callers reach every relay. Its WebRTC callers must move, as the library's do.

Only calls whose other party has no candidate at that site are kept, as nearly all would be in a large fleet.
With --control the site is cut off both ways.
"""
import os
import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).parents[1] / "record"))

from rig.base import CONTROL, need, play, say  # noqa: E402
from rush.clients import now, sleep, until  # noqa: E402
from rush.stage import Stage, gap, hang_up, is_up  # noqa: E402

CALLS, CUT_S = 6, float(os.environ.get("CUT_S", 10))


async def story(stage):
    world, calls = stage.world, []
    for _ in range(200):
        call = stage.dial("ice-udp", "london", "new-york")
        await until(lambda call=call: len(call["parties"]) == 2, 5)
        hang_up(call) if any(it.startswith("london") for it in call["edges"][1]) else calls.append(call)
        if len(calls) == CALLS:
            break
    library = [stage.dial("lib-udp", "london", "new-york") for _ in range(2)]
    need(len(calls) == CALLS and await until(lambda: all(map(is_up, calls + library)), 15), "some calls did not begin")
    await sleep(5)
    london = world.at("london")
    cut_at, heal = now(), world.cut([it for it in world.relays if it not in london], london, both=CONTROL)
    await sleep(CUT_S)
    heal()
    gaps = [[gap(it, cut_at, now()) for it in group] for group in (calls, library)]
    say("our longest stall:", round(max((b - a for a, b in stage.stalls if b > cut_at), default=0), 2))
    return max(gaps[0]) > 1, f"in a cut of {CUT_S:g} s, WebRTC calls had gaps of {gaps[0]} s, and the library's {gaps[1]}"


play(lambda: Stage({"london": [1, 1], "paris": [1, 1], "frankfurt": [1, 1], "new-york": [1]}).run(story))
