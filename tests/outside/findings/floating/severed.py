"""Two relays of a site can't reach each other for 20 s. Each still reaches the router, the clients and every other relay.

    arp-2 arp-3      a site of two or three, on an Ethernet segment
    hook-2 hook-3    the same with a hook that takes 0.3 s

With --control nothing is cut.
"""
import collections
import os

from floats import Client, Fleet, allocated, call, for_all
from rig.base import CONTROL, named_case, nft, play, say
from rig.stock import loop, now


def story():
    hook, size = named_case({f"{way}-{size}": (way == "hook", size) for way in ("arp", "hook") for size in (2, 3)})
    fleet = Fleet({"london": size, "paris": 2}, lanes=1, hook=hook)
    if hook:
        fleet.slow_hook(os.environ.get("HOOK_S", 0.3))
    a, b = fleet.relays[:2]
    places = [it for relay in fleet.relays[:size] for it in relay.floating]
    clients = allocated([Client(fleet, it) for place in places for it in (place, fleet["paris/0"].floating[0])])
    parties = call(list(zip(clients[::2], clients[1::2], strict=False)), ice=True)
    loop.run(3)
    began = now()
    if not CONTROL:
        rules = f"ip saddr {a.ip} ip daddr {b.ip} drop; ip saddr {b.ip} ip daddr {a.ip} drop;"
        nft(f"table bridge cut {{ chain it {{ type filter hook prerouting priority 0; {rules} }}; }}")
    answers, before = collections.Counter(), [len(it.seen) for it in parties[::2]]
    for _ in range(20):
        [it.refresh(lambda code: answers.update([code])) for it in clients[::2]]
        loop.run(1)
    shares = [round((len(it.seen) - count) / (now() - began) / 50, 2) for it, count in zip(parties[::2], before, strict=False)]
    say(f"during the cut, the site's clients got {shares} of their packets, and their Refresh got {dict(answers)}")
    if not CONTROL:
        nft("delete table bridge cut")
    loop.run(14)
    codes = for_all(clients, Client.refresh)
    for place, near, far in zip(places, parties[::2], parties[1::2], strict=False):
        say(place, f"gaps {near.gap(began):.2f} and {far.gap(began):.2f} s, Refresh {codes[near.client]}, twice {len(near.duplicates)} and {len(far.duplicates)}")
    say(*sorted(f"\n{line[11:23]} {it.name} {line.split('driver: ')[1]}" for it in fleet.relays[:size] for line in fleet.log(it).splitlines() if "floating address address" in line)[len(places):])
    gone, gap, twice = sum(it != 0 for it in codes.values()), max(it.gap(began) for it in parties), sum(len(it.duplicates) for it in parties)
    return gone or answers[437] or gap > 1 or twice, (
        f"during the cut the worst client got {min(shares):.0%} of its packets, and {answers[437]} Refresh requests got 437; "
        f"afterwards {gone} of {len(places)} allocations were gone; the longest gap was {gap:.2f} s, and {twice} packets came twice")


play(story)
