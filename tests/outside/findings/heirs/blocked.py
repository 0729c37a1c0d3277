"""Usage, from a checkout's root: PYTHONPATH=tests python3 blocked.py CASE [--control]

One host's firewall begins to drop the UDP for floating addresses. A sibling should hold its address from then on.
The calls are judged for 45 s, from 8 s after that.

arp    on an Ethernet segment
hook   with a hook that takes 0.1 s

With --control nothing is dropped.
"""
import os
import sys

sys.path.insert(0, os.path.join(os.path.dirname(__file__), "../floating"))
from floats import Client, Fleet, allocated, call, shell
from rig.base import CONTROL, named_case, play, say
from rig.stock import loop, now


def story():
    fleet = Fleet({"london": 2, "paris": 1}, lanes=1, hook=named_case({"arp": False, "hook": True}), addresses=1)
    fleet.slow_hook(0.1)
    home = fleet["london/0"]
    parties = call([allocated([Client(fleet, it.floating[0]) for it in (home, fleet["paris/0"])])], ice=True)
    loop.run(3)
    if not CONTROL:
        shell(f"nft 'table inet wall {{ chain it {{ type filter hook input priority 0; ip daddr != {home.ip} ip daddr != 127.0.0.1 ip protocol udp drop; }}; }}'", home.enter)
    loop.run(8)
    began = now()
    loop.run(45)
    times = [began, *(at for at, _ in parties[1].ages if at > began), now()]
    gaps = [round(b - a, 1) for a, b in zip(times, times[1:], strict=False) if b - a > 1]
    say(fleet.run("status", must=False))
    say(*sorted(f"\n{line[11:23]} {it.name} {line.split('driver: ')[1]}" for it in fleet.relays for line in fleet.log(it).splitlines() if f"address={home.floating[0]}" in line))
    return bool(gaps), f"the call had {len(gaps)} gaps of over 1 s: {gaps}"


play(story)
