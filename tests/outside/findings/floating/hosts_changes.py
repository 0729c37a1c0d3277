"""Changes to `hosts` under calls.

    move-late   in a site of six, an address is moved to the line of a relay three places on. The holder gets the directory 0.5 s
                after that relay, since its trunks lose long packets meanwhile. With --control the address goes to the next relay
    move-hook   the same with a hook and no loss, up to 40 times. It shows only if the directory happens to come 50 ms late
    move        the same as that, on an Ethernet segment, where it takes 200 ms
    add-ipv6    a floating address is given its second family, as `A+B`. With --control it has both from the start
    lanes       one relay of three gets another lane, as docs/design/lanes.md says. With --control it is only restarted
"""
# ruff: noqa: B023  # Each closure here is meant for the round of its loop that is running.
import os
import shutil

from floats import NETS, Client, Fleet, allocated, call, for_all, ice_calls, shell, wait_for
from rig.base import CONTROL, MESHLINE, named_case, need, play, say, start_process
from rig.stock import attribute, loop, now


def add_ipv6():
    def both(fleet):
        for relay in fleet.relays:
            relay.floating = [f"{it}+{NETS[relay.site][1]}:{it.split('.')[3]}" for it in relay.floating]

    fleet = Fleet({"london": 2}, ipv6=True, prepare=both if CONTROL else None)
    if not CONTROL:
        both(fleet)
        fleet.write_hosts()
        say(fleet.run("publish"))
    loop.run(15)
    first, second = fleet["london/0"].floating[0].split("+")
    say(fleet.run("status", must=False))
    by_ipv6 = wait_for(Client(fleet, second).allocate)
    for_ipv6 = wait_for(lambda then: Client(fleet, first).allocate(then, attribute(0x17, bytes([2, 0, 0, 0]))))
    return (by_ipv6, for_ipv6) != (0, 0), f"15 s after the change, an Allocate at {second} got {by_ipv6}, and one for IPv6 at {first} got {for_ipv6}"


def move(hook, is_late=False):
    size = int(os.environ.get("SIZE", 6))
    fleet = Fleet({"london": size}, lanes=1, hook=hook)
    place, address, far = 0, fleet["london/0"].floating[0], fleet["london/1"].floating[0]
    clients = allocated([Client(fleet, it) for _ in range(5) for it in (address, far)])
    parties = call(list(zip(clients[::2], clients[1::2], strict=False)))
    for attempt in range(int(os.environ.get("ROUNDS", 2 if is_late else 40))):
        loop.run(12 * is_late)
        holder = fleet.relays[place]
        holder.floating.remove(address)
        place = (place + (1 if CONTROL else 3)) % size
        fleet.relays[place].floating.insert(0, address)
        fleet.write_hosts()
        began = now()
        if is_late:
            shell("nft 'table inet late { chain it { type filter hook input priority 0; udp dport 7400 udp length > 400 drop; }; }'", holder.enter)
            def versions():
                return fleet.log(fleet.relays[place]).count("new directory")
            before, _publisher = versions(), start_process([MESHLINE, "publish", "--to", f"http://{fleet.relays[place].ip}:9400"], cwd=fleet.folder)
            loop.run(10, lambda: versions() > before)
            loop.run(0.5)
            shell("nft delete table inet late", holder.enter)
        else:
            fleet.run("publish")
        settled = fleet.settles(40)
        loop.run(2)
        silent, codes = sum(not it.heard(now() - 1) for it in parties), for_all(clients, Client.refresh)
        gone = sum(it != 0 for it in codes.values())
        say(f"to london/{place}: settled {settled}, longest gap {max(it.gap(began) for it in parties):.2f} s, {silent} silent, {gone} allocations gone,",
            sum(len(it.duplicates) for it in parties), "twice")
        if silent or gone:
            say(*(f"\n{it.name} {line}" for it in fleet.relays for line in fleet.log(it).splitlines()[-60:] if address in line or "new directory" in line))
            return True, f"move {attempt + 1}: {silent} of {len(parties)} parties were silent, and {gone} allocations were gone ({set(codes.values())})"
    return False, "every move kept every call"


def lanes():
    fleet = Fleet({"london": 3, "paris": 2}, lanes=2)
    relay = fleet["london/0"]
    clients = allocated([Client(fleet, fleet[it].floating[0]) for _ in range(4) for it in ("london/0", "paris/0")])
    by_turn, by_ice = call(list(zip(clients[::2], clients[1::2], strict=False))), ice_calls(fleet, 8, at=relay.floating)
    relay.process.terminate()
    need(loop.run(20, lambda: relay.process.poll() is not None), "the relay did not stop")
    if not CONTROL:
        relay.extra = "lanes=3"
        fleet.write_hosts()
        say(fleet.run("publish", "--wait", must=False))
        shutil.copy(f"{fleet.folder}/fleet/directory.toml", fleet.home(relay))
    loop.run(3)
    def silent(parties):
        return sum(not (a.heard(now() - 1) and b.heard(now() - 1)) for a, b in zip(parties[::2], parties[1::2], strict=False))
    say(f"before the start, {silent(by_turn)} calls by TURN and {silent(by_ice)} by ICE are silent")
    fleet.start(relay)
    need(loop.run(1, lambda: 0) or any(fleet.get(relay, "readyz") or loop.run(0.5) for _ in range(60)), "the relay did not start")
    loop.run(25)
    say(fleet.run("status", must=False))
    return silent(by_turn + by_ice), f"25 s after the start, {silent(by_turn)} of 4 calls by TURN and {silent(by_ice)} of 8 by ICE were silent"


play(lambda: named_case({"add-ipv6": add_ipv6, "move-hook": lambda: move(True), "lanes": lanes, "move": lambda: move(False), "move-late": lambda: move(False, True)})())
