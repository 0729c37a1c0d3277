#!/usr/bin/env python3
"""A sender's timestamps step back by a minute (a gateway changes its source), and its numbers go on. 5 s later its uplink stalls for 1.5 s, and catches up. Control: no step."""
from rig.stock import *
def ice_turn(p):
    handle = p.handle
    def h(data, at):
        if data and data[0] >= 0x40 and data[4:6] == b"\0\1": p.put(stun(0x111, b"", None, data[12:24]))
        else: handle(data, at)
    p.handle = h
    loop.every(2.5, lambda: p.put(stun(1, b"")))
def story():
    with Fleet() as fleet:
        calls = [pair(*map(Ice, fleet.call("london", "paris"))), pair(Turn(fleet, "london/0"), Turn(fleet, "paris/0")), pair(Turn(fleet, "london/0"), Turn(fleet, "paris/0"))]
        for it in calls[1]: ice_turn(it)
        back = [0]
        for a, _ in calls:
            def put(p, put=a.put):
                if p[0] == 0x80:
                    p = p[:4] + ((int.from_bytes(p[4:8]) - back[0]) % 2**32).to_bytes(4) + p[8:-4]; p += zlib.crc32(p).to_bytes(4)
                put(p)
            a.put = put
        connected(sum(calls, [])); loop.run(8); back[0] = 0 if CONTROL else 60 * 48000; loop.run(5); t = now()
        for a, _ in calls:
            def queue(*what, send=a.send, last=[0]):
                last[0] = max(last[0] + 1e-6, now(), t + 1.5); loop.at(last[0], lambda: send(*what))
            a.send = queue
        loop.run(5)
        ages = [[age for at, age in b.ages if at > t] for _, b in calls]; late = [sum(x > 0.42 for x in it) for it in ages]
        return any(late), f"late packets for WebRTC, TURN with ICE, TURN without: {late}, the oldest {[round(max(it) * 1000) for it in ages]} ms"
main({"step": story})
