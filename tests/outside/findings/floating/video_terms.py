"""Calls whose two user names state video are admitted without it, on a link that has no room for it.

    plain     clients without ICE. The party that binds its channel first is in London and in Paris by turns
    ice       the same with ICE

With --control the first party is always in London. Each call sends 280 kbit/s of video both ways, under names with `v400`.
"""
# ruff: noqa: B023  # Each closure here is meant for the round of its loop that is running.
from floats import Client, Fleet, Party, allocated
from rig.base import CONTROL, named_case, play, say
from rig.stock import loop, now


def story():
    ice = named_case({"plain": False, "ice": True})
    fleet = Fleet({"london": 1, "paris": 1}, lanes=1, addresses=0, flags=["--link-mbps", "6"])
    def reserved():
        return [round(max(fleet.metrics(it, "reserved_ratio").values(), default=0), 2) for it in fleet.relays]
    calls, refused = [], 0
    for number in range(24):
        sites = fleet.relays[:: 1 if CONTROL or number % 2 else -1]
        first, second = two = [Party(it, ice) for it in allocated([Client(fleet, it.ip, terms="v400f") for it in sites])]
        codes = []
        first.aim(second, codes.append)
        loop.run(0.1)
        second.aim(first, codes.append)
        loop.run(3, lambda: len(codes) == 2)
        [it.talk() for it in two]
        if codes == [0, 0] and loop.run(0.5, lambda: first.ages and second.ages):
            calls.append(two)
        else:
            refused += 1
            for it in two:
                it.is_open = False
                it.client.refresh(seconds=0)
            if refused == 2:
                break
    say(f"{len(calls)} calls were admitted, and then {refused} refused. Reserved from London and from Paris: {reserved()}")
    parties = sum(calls, [])
    [it.talk(30, audio=False) for it in parties]
    loop.run(5)
    began = now()
    loop.run(4)
    video = [sum(at > began for at, _ in it.ages) - sum(at > began for at in it.audio) for it in parties]
    say("packets of video in 4 s, of 120:", video, reserved())
    without = sum(min(a, b) < 60 for a, b in zip(video[::2], video[1::2], strict=False))
    return without, f"{without} of {len(calls)} admitted calls had no video in one direction"


play(story)
