"""An heir gives a new client a relayed port that an inherited allocation has.

    kill      the holder of an address with 3,300 allocations is killed, while 600 new clients a second arrive, 100 ms away
    upgrade   the same with SIGTERM

With --control the new clients arrive as before, and the relay is left alone.
Each old allocation has a permission for one media server, which sends to it.
"""
# ruff: noqa: B023  # Each closure here is meant for the round of its loop that is running.
import collections
import os
import signal
import socket

from floats import OUTSIDE, Client, Fleet, allocated, call, for_all, wait_for
from rig.base import CONTROL, SetUp, named_case, need, play, say
from rig.stock import loop, now

OLD, RATE, LANES, ROUNDS = (int(os.environ.get(*it)) for it in [("OLD", 3300), ("RATE", 600), ("LANES", 6), ("ROUNDS", 8)])


def story():
    how = named_case({"kill": signal.SIGKILL, "upgrade": signal.SIGTERM})
    fleet = Fleet({"london": 2}, lanes=LANES)
    relay, address = fleet["london/0"], fleet["london/0"].floating[0]
    old = allocated([Client(fleet, address) for _ in range(OLD)])
    server = socket.socket(type=socket.SOCK_DGRAM)
    server.bind((OUTSIDE, 0))
    need(set(for_all(old, lambda it, then: it.permit(server.getsockname(), then)).values()) == {0}, "permissions")
    owners = {it.relayed: it for it in old}
    need(len(owners) == OLD, "the first allocations do not differ")
    for attempt in range(ROUNDS):
        need(fleet.settles(), "the addresses did not come home")
        new, until_then = [], now() + 1.2
        loop.every(1 / RATE, lambda: (new.append(Client(fleet, address, round_trip=0.1)), new[-1].allocate(), now() < until_then)[-1])
        loop.run(0.4)
        if not CONTROL:
            relay.process.send_signal(how)
        loop.run(3)
        granted = [it for it in new if it.relayed]
        twice = [(owners[it.relayed], it) for it in granted if it.relayed in owners]
        say(f"round {attempt}: {len(granted)} of {len(new)} new clients got a port, and {len(twice)} of those were in use")
        if twice:
            # Is the first owner's allocation alive, and who gets what is sent to it?
            got = collections.Counter()
            alive = sum(wait_for(first.refresh) == 0 for first, _ in twice)
            for first, second in twice:
                wait_for(lambda then: second.permit(server.getsockname(), then))
                first.on_data = lambda *_: got.update(["first"])
                second.on_data = lambda *_: got.update(["second"])
            for _ in range(50):
                [server.sendto(b"\x80 media for " + first.user.encode(), first.relayed) for first, _ in twice]
                loop.run(0.02)
            say(fleet.metrics(fleet["london/1"], "ports_lost"), *(f"{a.relayed}: {a.user} and {b.user}" for a, b in twice[:5]))
            # The newcomer calls a third user over the overlay.
            first, second = twice[0]
            first.on_data = lambda peer, data, at: got.update(["stray"] * (data[0] == 0x80 and peer[0] == other))
            third = Client(fleet, fleet["london/1"].ip)
            other = allocated([third])[0].relayed[0]
            wait_for(lambda then: first.permit(third.relayed, then))
            parties = call([(third, second)], must=False)
            loop.run(2)
            say(f"the newcomer's call on the overlay: its peer sent {len(parties[0].sent)} packets, it got {len(parties[1].seen)}, and the first owner {got['stray']}")
            wait_for(lambda then: second.refresh(then, 0))
            need(loop.run(30, lambda: relay.process.poll() is not None), "the relay did not stop")
            fleet.start(relay)
            fleet.settles()
            say(f"after the newcomer has left and the address has gone home, the first owner's Refresh gets {wait_for(first.refresh)}")
            if alive:
                return True, (f"{len(twice)} relayed ports were given to a second user while {alive} first owners' Refresh still succeeded; "
                              f"of {50 * len(twice)} packets for the first owners, they got {got['first']}, and the newcomers {got['second']}")
            raise SetUp("the address began afresh")
        for_all(granted, lambda it, then: it.refresh(then, 0))
        [it.close() for it in new]
        if not CONTROL:
            need(loop.run(30, lambda: relay.process.poll() is not None), "the relay did not stop")
            fleet.start(relay)
    return False, f"no port was given twice in {ROUNDS} rounds"


play(story)
