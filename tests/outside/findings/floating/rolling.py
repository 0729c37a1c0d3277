"""A fleet of $V_BF85ED7C with floating addresses is upgraded under calls, one relay at a time, while new clients arrive.

    arp-2 arp-3      a site of two or three, on an Ethernet segment
    hook-2 hook-3    the same with a hook that takes 0.3 s

Once the first relay is upgraded, it and its heir are each killed and started again, so that each version inherits from the other.
With --control the fleet begins on this version.
"""
import os

import floats
from floats import Client, Fleet, allocated, call, for_all
from rig.base import CONTROL, MESHLINE, named_case, need, play, say
from rig.stock import loop, now


def story():
    hook, size = named_case({f"{way}-{size}": (way == "hook", size) for way in ("arp", "hook") for size in (2, 3)})
    old = floats.MESHLINE = MESHLINE if CONTROL else need(os.environ.get("V_BF85ED7C"), "it needs $V_BF85ED7C")
    fleet = Fleet({"london": size, "paris": 2}, lanes=2, hook=hook)
    if hook:
        fleet.slow_hook(0.3)
    places = [it for relay in fleet.relays[:size] for it in relay.floating]
    clients = allocated([Client(fleet, it) for place in places for it in (place, fleet["paris/0"].floating[0])])
    parties, began = call(list(zip(clients[::2], clients[1::2], strict=True)), ice=True), now()

    def restart(relay, stop, program):
        stop(relay.process)
        clients.extend(allocated([Client(fleet, place) for place in places for _ in range(20)]))
        need(loop.run(40, lambda: relay.process.poll() is not None), f"{relay.name} did not stop")
        floats.MESHLINE = program
        fleet.start(relay)
        need(fleet.settles(90), f"the site did not settle after {relay.name}")
        say(f"{relay.name} runs {program}; the longest gap so far is {max(it.gap(began) for it in parties):.2f} s")

    for relay in fleet.relays:
        restart(relay, lambda it: it.terminate(), MESHLINE)
        if relay is fleet.relays[0]:
            restart(relay, lambda it: it.kill(), MESHLINE)
            restart(fleet.relays[1], lambda it: it.kill(), old)
    gone = sum(it != 0 for it in for_all(clients, Client.refresh).values())
    gap, twice = max(it.gap(began) for it in parties), sum(len(it.duplicates) for it in parties)
    return gone or gap > 1 or twice, f"{gone} of {len(clients)} allocations were gone; the longest gap was {gap:.2f} s, and {twice} packets came twice"


play(story)
