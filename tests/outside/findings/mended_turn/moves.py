"""Calls by TURN at floating addresses, while clients come and go and the relays are replaced.

    upgrade    a site of $V_BF85ED7C is upgraded, and each version inherits from the other. Ports are freed all the while
    checks     two relays of a site of three die for good, in turn. The checks of the calls must still be answered
    mute       a relay dies while its clients are muted, or just after. The timestamps of some with ICE stand still meanwhile

With --control no relay is stopped.
"""
import itertools
import os
import sys
import zlib
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "floating"))
import floats
from floats import Client, Fleet, allocated, call, for_all
from rig.base import CONTROL, MESHLINE, named_case, need, play, say
from rig.stock import loop, now


def calls_at(fleet, places):
    clients = allocated([Client(fleet, it, terms="f") for place in places for it in (place, fleet["paris/0"].floating[0])])
    parties = call(list(zip(clients[::2], clients[1::2], strict=True)), ice=True)
    for party in parties:
        party.answered = [now()]

        def hear(data, at, party=party, hear=party.hear):
            data[:2] == b"\1\1" and party.answered.append(at)
            hear(data, at)

        party.hear = hear
    return clients, parties


def unanswered(parties):
    return max(b - a for it in parties for a, b in zip(it.answered, it.answered[1:] + [now()], strict=True))


def upgrade():
    old = floats.MESHLINE = need(os.environ.get("V_BF85ED7C"), "it needs $V_BF85ED7C")
    fleet = Fleet({"london": 2, "paris": 1}, lanes=2)
    places = [it for relay in fleet.relays[:2] for it in relay.floating]
    (clients, parties), began, waits = calls_at(fleet, places), now(), []

    def churn():
        started, new = now(), [Client(fleet, place) for place in places for _ in range(4)]
        codes = [*for_all(new, Client.allocate, seconds=8).values()]
        codes += for_all([it for it in new[::2] if it.relayed], lambda it, then: it.refresh(then, 0), seconds=8).values()
        codes += for_all(clients, Client.refresh, seconds=8).values()
        clients.extend(it for it in new[1::2] if it.relayed)
        waits.append(now() - started)
        say(f"requests took {waits[-1]:.2f} s, with the codes {set(codes)}; the longest gap is {max(it.gap(began) for it in parties):.2f} s")

    def restart(relay, stop, program):
        say(f"{relay.name} will run {program}")
        if not CONTROL:
            stop(relay.process)
            need(loop.run(40, lambda: relay.process.poll() is not None), f"{relay.name} did not stop")
            loop.run(1)
            floats.MESHLINE = program
            fleet.start(relay)
        need(fleet.settles(60), f"the site did not settle after {relay.name}")
        churn()
        loop.run(1)
        churn()

    one, two = fleet.relays[:2]
    restart(one, lambda it: it.terminate(), MESHLINE)
    restart(one, lambda it: it.kill(), MESHLINE)
    restart(two, lambda it: it.kill(), old)
    restart(two, lambda it: it.terminate(), MESHLINE)
    gone, gap = sum(it != 0 for it in for_all(clients, Client.refresh).values()), max(it.gap(began) for it in parties)
    seen = f"{gone} of {len(clients)} allocations were gone; the longest gap was {gap:.2f} s, and {unanswered(parties):.1f} s between answers to checks"
    return gone or gap > 1 or max(waits) > 3 or unanswered(parties) > 6, seen


def checks():
    fleet = Fleet({"london": 3, "paris": 1}, lanes=2)
    (_, parties), began = calls_at(fleet, [it for relay in fleet.relays[:3] for it in relay.floating]), now()
    for relay in fleet.relays[:2]:
        loop.run(4)
        CONTROL or fleet.kill(relay)
        loop.run(12)
        say(f"after {relay.name}:", [round(unanswered([it]), 1) for it in parties])
    gap = max(it.gap(began) for it in parties)
    return gap > 1 or unanswered(parties) > 6, f"the longest gap was {gap:.2f} s, and {unanswered(parties):.1f} s between answers to checks"


def mute():
    fleet, kinds = Fleet({"london": 2, "paris": 1}, lanes=1), [False, True, "pion"]
    place, stories = fleet["london/0"].floating[0], []
    for kind, pause, stands, video in itertools.product(kinds, [(-2, 2), (-0.5, 0.5), (-3, -1)], [False, True], [0, 30]):
        if kind or not stands:
            a, b = call([allocated([Client(fleet, it, terms="f") for it in (place, fleet["paris/0"].floating[0])])], kind, video)
            stories.append((a, b, kind, pause, stands, video))
    moved = now() + 12
    for a, _, _, (start, end), stands, _ in stories:
        def put(data, put=a.put, start=start, end=end, lag=(end - start) * stands):
            if data[0] == 0x80 and now() > moved + start:
                if now() < moved + end:
                    return
                stamp = (int.from_bytes(data[4:8]) - int(lag * (48_000 if data[1] == 111 else 90_000))) % 2**32
                data = data[:4] + stamp.to_bytes(4) + data[8:-4]
                data += zlib.crc32(data).to_bytes(4)
            put(data)

        a.put = put
    loop.run(moved - now())
    CONTROL or fleet.kill(fleet["london/0"])
    loop.run(10)
    gaps = [b.gap(moved + pause[1]) for _, b, _, pause, _, _ in stories]
    say([(*it[2:], round(gap, 2)) for it, gap in zip(stories, gaps, strict=True) if gap > 0.3])
    return max(gaps) > 1, f"the longest gap after a mute was {max(gaps):.2f} s, in {len(gaps)} calls"


play(lambda: named_case({"upgrade": upgrade, "checks": checks, "mute": mute})())
