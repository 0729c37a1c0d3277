"""Usage: chaos.py SEED SIZE HOOK_S SECONDS. No case: one random fault at a time at a site with floating addresses, with a checker.

HOOK_S is `arp` on an Ethernet segment. If $V_BF85ED7C is set, the fleet begins on that program, and each start draws one of the two.
$FAULTS limits the kinds. Calls are by TURN and by bare ICE, and new allocations are made during each fault.
"""
import os
import random
import sys

sys.path.insert(0, os.path.join(os.path.dirname(__file__), "../floating"))
import floats
from floats import Client, Fleet, allocated, call, for_all, ice_calls
from rig.base import MESHLINE, nft, play, say
from rig.stock import loop, now


def story():
    seed, size, hook, seconds = sys.argv[1:5]
    draw, size, programs = random.Random(seed), int(size), [os.environ.get("V_BF85ED7C", MESHLINE), MESHLINE]
    floats.MESHLINE = programs[0]
    fleet = Fleet({"london": size, "paris": 2}, lanes=1, hook=hook != "arp")
    if hook != "arp":
        fleet.slow_hook(hook)
    site = fleet.relays[:size]
    places = [it for relay in site for it in relay.floating]
    clients = allocated([Client(fleet, it) for place in places for it in (place, fleet["paris/0"].floating[0])])
    parties = call(list(zip(clients[::2], clients[1::2], strict=True)), ice=True) + ice_calls(fleet, 4, at=places)

    def start(relay):
        floats.MESHLINE = draw.choices(programs, [1, 3])[0]
        fleet.start(relay)
        say(f"  {relay.name} runs the {'new' if floats.MESHLINE == MESHLINE else 'old'} program")
        floats.MESHLINE = programs[0]

    def stop(relay):
        relay.process.terminate()
        loop.run(40, lambda: relay.process.poll() is not None)

    def kill(a, _):
        fleet.kill(a)
        loop.run(draw.choice([0, 0.05, 0.5, 3]))
        start(a)

    def term(a, _):
        stop(a)
        start(a)

    def pause(a, _):
        fleet.pause(a, draw.choice([0.06, 0.08, 0.12, 0.3, 0.45, 1.1, 3]))

    def unplug(a, _):
        a.plug(False)
        loop.run(draw.choice([0.06, 0.12, 0.45, 1.1, 5]))
        a.plug(True)

    def cut(a, b, rules="ip saddr {a} ip daddr {b} drop; ip saddr {b} ip daddr {a} drop;"):
        nft(f"table bridge cut {{ chain it {{ type filter hook prerouting priority 0; {rules.format(a=a.ip, b=b.ip)} }}; }}")
        loop.run(draw.choice([0.2, 0.5, 1.2, 4, 8]))
        nft("delete table bridge cut")

    def one_way(a, b):
        cut(a, b, "ip saddr {a} ip daddr {b} drop;")

    def deaf(a, b):
        cut(a, b, "ether daddr " + floats.shell("ip -br link show eth0", a.enter).split()[2] + " drop;")

    def mute(a, b):
        cut(a, b, f'iifname "{a.port}" drop;')

    def move(a, b):
        if len(a.floating) > 1:
            b.floating.append(a.floating.pop(draw.randrange(len(a.floating))))
            fleet.write_hosts()
            fleet.run("publish")

    def drained(a, b):
        fleet.run("drain", "--relay", a.name)
        loop.run(draw.choice([0, 1, 4]))
        draw.choice([kill, term, pause])(b, a)
        loop.run(4)
        fleet.run("drain", "--undo", "--relay", a.name)

    faults = [it for it in (kill, term, pause, unplug, cut, one_way, deaf, mute, move, drained) if it.__name__ in os.environ.get("FAULTS", it.__name__).split(",")]
    end, harms, count = now() + int(seconds), 0, 0
    while now() < end:
        fault, (a, b), began, twice = draw.choice(faults), draw.sample(site, 2), now(), sum(len(it.duplicates) for it in parties)
        new = [Client(fleet, draw.choice(places)) for _ in range(20)]
        for at, client in enumerate(new):
            loop.at(began + at * 0.05, client.allocate)
        fault(a, b)
        lasted, settled = now() - began, fleet.settles(draw.choice([4, 15, 15]))
        loop.run(2)
        clients += [it for it in new if it.relayed]
        codes = for_all(clients, Client.refresh)
        for_all(parties[: len(places) * 2], lambda it, then: it.client.bind(it.peer.client.relayed, then))
        gone, gaps = [it for it, code in codes.items() if code != 0], [round(it.gap(began), 2) for it in parties]
        twice, shared = sum(len(it.duplicates) for it in parties) - twice, len(clients) - len({it.relayed for it in clients})
        is_harm = bool(gone or max(gaps) > 1 or twice or shared)
        say(f"{'HARM' if is_harm else 'ok'} {fault.__name__} {a.name} {b.name} for {lasted:.2f} s, settled {settled}: gap {max(gaps)},",
            f"{len(gone)} of {len(clients)} gone, {twice} twice, {shared} ports shared", *([gaps, {(it.server[0], codes[it]) for it in gone}] * is_harm))
        harms, count = harms + is_harm, count + 1
        if gone or any(not it.heard(now() - 1) for it in parties):
            say(fleet.logs(5000))
            break
    return harms, f"{harms} of {count} faults did harm"


play(story)
