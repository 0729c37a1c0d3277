"""A client with many peers at a floating address gets no answer to its requests.

    mesh      one allocation has 32 audio calls with ICE, and asks for a Refresh now and then

With --control the same allocation is at the relay's own address.
"""
import os

from floats import Client, Fleet, allocated, call, wait_for
from rig.base import CONTROL, named_case, play, say
from rig.stock import loop, now

PEERS = int(os.environ.get("PEERS", 32))


def story():
    named_case({"mesh": 0})
    fleet = Fleet({"london": 2, "paris": 2}, lanes=2)
    relay = fleet["london/0"]
    hub = Client(fleet, relay.ip if CONTROL else relay.floating[0])
    others = [Client(fleet, fleet["paris/0"].floating[0]) for _ in range(PEERS)]
    allocated([hub, *others])
    parties, results = [], []
    for other in others:
        parties += call([(hub, other)], ice=True, must=False)
        loop.run(0.3)
    say(f"{sum(it.is_bound for it in parties[::2])} of its {PEERS} channels are bound")
    for _ in range(4):
        loop.run(5)
        began = now()
        results.append(wait_for(hub.refresh))
        say(f"Refresh got {results[-1]} after {now() - began:.1f} s;", fleet.metrics(relay, "rationed"))
    lost = results.count(None) + sum(not it.is_bound for it in parties[::2])
    return lost, f"{lost} requests, each sent seven times in 16 s, had no answer"


play(story)
