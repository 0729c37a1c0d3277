"""Usage, from a checkout's root: PYTHONPATH=tests python3 late_hook.py [--control]

In a site of two, addresses move by a hook that takes 2 s ($HOOK_S). The two relays can't reach each other for 6 s, and each still
reaches the router and the clients. Meanwhile a new client allocates every 0.1 s. Every allocation that was granted must still be there.

With --control nothing is cut.
"""
import os
import sys

sys.path.insert(0, os.path.join(os.path.dirname(__file__), "../floating"))
from floats import Client, Fleet, allocated, for_all
from rig.base import CONTROL, nft, play, say
from rig.stock import loop, now


def story():
    fleet = Fleet({"london": int(os.environ.get("SIZE", 2))}, lanes=1, hook=True, addresses=1)
    fleet.slow_hook(os.environ.get("HOOK_S", 2))
    a, b = fleet.relays[:2]
    earlier = allocated([Client(fleet, a.floating[0]) for _ in range(5)])
    loop.run(3)
    new, began = [Client(fleet, a.floating[0]) for _ in range(60)], now()
    if not CONTROL:
        rules = f"ip saddr {a.ip} ip daddr {b.ip} drop; ip saddr {b.ip} ip daddr {a.ip} drop;"
        nft(f"table bridge cut {{ chain it {{ type filter hook prerouting priority 0; {rules} }}; }}")
    for client in new:
        client.allocate()
        loop.run(0.1)
    if not CONTROL:
        nft("delete table bridge cut")
    loop.run(15)
    granted = earlier + [it for it in new if it.relayed]
    gone = sorted(round(it.granted - began, 1) for it, code in for_all(granted, Client.refresh).items() if code != 0)
    say(*sorted(f"\n{line[11:23]} {it.name} {line.split('driver: ')[1]}" for it in fleet.relays for line in fleet.log(it).splitlines() if f"address={a.floating[0]}" in line))
    return bool(gone), f"{len(gone)} of {len(granted)} allocations were gone" + (f", granted {gone[0]} to {gone[-1]} s into the cut" if gone else "")


play(story)
