"""London's only link is cut both ways or one way, and comes back. Callers reach every relay, so WebRTC calls must go on from other sites.

flaps   no cut may silence a call for over 1 s
heals   after one cut, each party must settle at one edge
With --control London has its other links too.
"""
import os
import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).parents[1] / "record"))

from rig.base import CONTROL, named_case, need, play, say  # noqa: E402
from rush.clients import now, sleep, until  # noqa: E402
from rush.stage import Stage, gap, is_up, lost  # noqa: E402

SITES = {"london": [1, 1], "paris": [1, 1], "frankfurt": [1, 1], "new-york": [1]}
WAYS = os.environ.get("WAYS", "in,both,out,both,out,in,both,out").split(",")
CUT_S, REST_S = int(os.environ.get("CUT_S", 10)), int(os.environ.get("REST_S", 11))


def one_link(directory):
    return directory + "".join(f'\n[[link]]\nbetween = ["london", "{it}"]\nmbps = 0\n' for it in ("frankfurt", "new-york"))


async def begin(stage, far):
    calls = []
    for _ in range(28):
        calls.append(stage.dial("ice-udp", "london", far))
        await sleep(0.1)
    need(await until(lambda: all(map(is_up, calls)), 15), "some calls did not begin")
    await sleep(5)
    return calls


async def cut(stage, way="both"):
    ends = [stage.world.at(it) for it in ("london", "paris")]
    began, heal = now(), stage.world.cut(*ends[:: -1 if way == "in" else 1], both=way == "both")
    await sleep(CUT_S)
    heal()
    return began


def stall(stage, since):
    say("our longest stall:", round(max((b - a for a, b in stage.stalls if b > since), default=0), 2))


async def flaps(stage):
    calls, cuts = await begin(stage, "new-york"), []
    for way in WAYS:
        cuts.append(await cut(stage, way))
        await sleep(REST_S)
    stall(stage, cuts[0])
    for at, call in ((at, it) for at in cuts for it in calls if gap(it, at, at + CUT_S) > 1):
        used = lambda party, a, b: sorted({it["edge"] for it in party.saw("route") if a < it["at"] < b})  # noqa: E731
        edges = [[used(it, at - 3, at), used(it, at + 1, at + CUT_S)] for it in call["parties"]]
        say(f"cut {cuts.index(at) + 1}: the edges that each party moved to, just before and in it: {edges}. Candidates: {call['edges']}")
    gaps = [sorted((gap(it, at, at + CUT_S + REST_S - 1) for it in calls), reverse=True) for at in cuts]
    say("calls that lost over 15% in each cut:", [sum(lost(it, at + 1, at + CUT_S, 0) > 0.15 for it in calls) for at in cuts])
    return any(it[0] > 1 for it in gaps), f"the three longest gaps in each cut of {CUT_S} s: {[it[:3] for it in gaps]}"


async def heals(stage):
    calls = await begin(stage, "frankfurt")
    began = await cut(stage)
    await sleep(30)
    stall(stage, began)
    moves = [sum(it["at"] > now() - 5 for it in party.saw("route")) for call in calls for party in call["parties"]]
    restless = sorted(it for it in moves if it > 20)
    return restless, f"from 25 to 30 s after the cut, {len(restless)} parties of {len(moves)} changed edge {restless} times"


play(lambda: Stage(SITES, edit=None if CONTROL else one_link).run(named_case({"flaps": flaps, "heals": heals})))
