"""Usage, from a checkout's root: PYTHONPATH=tests python3 one_stream.py CASE [--control]

An SFU behind a sidecar forwards one speaker to 12 listeners, with the speaker's own SSRC and numbers in each call. With --control
each call has an SSRC of its own.

skip     It leaves 3 s of the stream out for the first listener, and does not number the rest anew.
restart  The sidecar is down for 3 s.
return   The first call's edge is paused for 4 s, and 12 more listeners then join. The edge that the first call has by then is killed.
"""

import itertools

from rig.base import CONTROL
from rig.sidecars import Sidecar
from rig.stock import Fleet, Ice, connected, loop, main, now


class Sfu:
    def __init__(self, fleet):
        self.fleet, self.sidecar, self.connections, self.numbers = fleet, Sidecar(), [], itertools.count()
        loop.every(0.02, self.forward)

    def forward(self):
        number = next(self.numbers)
        for place, connection in enumerate(self.connections):
            loop.at(now() + place * 0.0008, lambda it=connection: self.send(it, number))

    def send(self, connection, number):
        connection.sequences[0] = number
        connection.emit(0, 81)

    def add_listeners(self):
        for _ in range(12):
            ours, theirs = self.fleet.call("london", "paris")
            connection, listener = self.sidecar.serve(ours), Ice(theirs)
            connection.peer, listener.peer = listener, connection
            if not CONTROL:
                connection.ssrcs[0] = 7
            self.connections.append(connection)
            listener.talk()
        connected([it.peer for it in self.connections])
        loop.run(4)

    def first_edge(self):
        edge = self.connections[0].status()["edge"].split(":")[0]
        return next(name for name, ip in self.fleet.hosts.items() if ip == edge)


def skip(sfu):
    sfu.connections[0].is_open = False
    loop.run(3)
    sfu.connections[0].is_open = True


def go_back(sfu):
    sfu.fleet.pause(sfu.first_edge(), 4)
    loop.run(4)
    sfu.add_listeners()
    sfu.fleet.kill(sfu.first_edge())


def restart(sfu):
    sfu.sidecar.kill()
    loop.run(3)
    sfu.sidecar.start()


def story(harm):
    with Fleet(relays=2) as fleet:
        sfu = Sfu(fleet)
        sfu.add_listeners()
        harm(sfu)
        began = now()
        loop.run(30)
        hit = [it for it in sfu.connections if it.peer.gap(began) > 1]
        silent, states = sum(not it.peer.heard(now() - 5) for it in hit), {it.status()["state"] for it in hit}
        return hit, f"{len(hit)} of {len(sfu.connections)} listeners had a gap of over 1 s, the longest of {max(it.peer.gap(began) for it in sfu.connections):.1f} s, and {silent} hear nothing 30 s later; their states are {states or '-'}"


main({"skip": lambda: story(skip), "restart": lambda: story(restart), "return": lambda: story(go_back)})
