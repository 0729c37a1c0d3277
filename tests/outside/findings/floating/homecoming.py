"""A relay is restarted, gets its address back 10 s later, and is killed 60 ms after that.

    arp-2 arp-3      a site of two or three, on an Ethernet segment
    hook-2 hook-3    the same with a hook that takes 0.3 s
    midway           a site of three with that hook. The kill comes 0.1 s into the hook, whose route then takes effect

The address has 3,000 allocations. With --control the kill comes 2 s after the return.
"""
# ruff: noqa: B023  # Each closure here is meant for the round of its loop that is running.
import collections
import os
import time

from floats import Client, Fleet, allocated, for_all
from rig.base import CONTROL, WORDS, named_case, need, play, say, until
from rig.stock import loop, now

COUNT = int(os.environ.get("COUNT", 3000))
DELAYS = [2.0] if CONTROL else [float(it) for it in os.environ.get("DELAYS", "0.06 0.06 0.06").split()]


def story():
    hook, size = named_case({f"{way}-{size}": (way == "hook", size) for way in ("arp", "hook") for size in (2, 3)} | {"midway": (True, int(os.environ.get("SIZE", 3)))})
    fleet = Fleet({"london": size, "paris": 1}, lanes=2, hook=hook)
    if hook:
        fleet.slow_hook(0.3)
    relay, address, losses = fleet["london/0"], fleet["london/0"].floating[0], []
    clients = allocated([Client(fleet, address) for _ in range(COUNT)])
    fleet.kill(relay)
    for delay in DELAYS:
        is_midway = WORDS[0] == "midway"
        log = open(f"{fleet.folder}/claims" if is_midway else f"{fleet.folder}/{relay.port}.log")
        sign, delay = (f"{address} {relay.ip}", max(delay, 0.1)) if is_midway else (f"took a floating address address={address} ", delay)
        log.read()
        fleet.start(relay)
        need(until(lambda: sign in log.read(), 40, step=0.002), "the address did not come home")
        began = now()
        time.sleep(delay)
        relay.process.kill()
        delay = now() - began
        loop.run(1)
        codes = collections.Counter(for_all(clients[:: max(1, COUNT // 50)], Client.refresh).values())
        say(f"killed {delay * 1e3:.0f} ms later: Refresh got {dict(codes)}")
        if set(codes) != {0}:
            losses.append(round(delay * 1e3))
            if "DELAYS" not in os.environ:
                break
            allocated(clients)
    say(*sorted(f"\n{line[11:23]} {it.name} {line.split('driver: ')[1]}" for it in fleet.relays for line in fleet.log(it).splitlines() if f"address={address} " in line)[-4:])
    return losses, f"every allocation was lost by a kill {losses} ms after the " + ("claim" if is_midway else "return") if losses else "no allocation was lost"


play(story)
