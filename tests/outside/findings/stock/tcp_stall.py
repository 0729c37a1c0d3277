#!/usr/bin/env python3
"""A stock client on TCP, whose last mile stops three times for 3 s. Control: the client uses UDP.
down, tls: what its TURN server sends it is dropped. up: what it sends is. ice-down: as down, for a WebRTC party.

A packet that was written before a stall could be known can't be taken back. So the client may get those late that were sent
in the first FIRST_S of a stall. No other packet may be late, in either direction, and the call must go on."""
import subprocess

from rig.stock import CONTROL, Fleet, Ice, Turn, connected, loop, main, now, pair

FIRST_S, LATE_S = 0.25, 0.4


def story(how):
    with Fleet() as fleet:
        protocol, host, cuts = "udp" if CONTROL else "tls" if how == "tls" else "tcp", fleet.hosts["london/0"], []
        if how == "ice-down":
            one, two = fleet.call("london", "paris")
            client, peer = Ice(one, protocol), Ice(two)
        else:
            client, peer = Turn(fleet, "london/0", protocol), Turn(fleet, "paris/0")
        connected(pair(client, peer))
        loop.run(4)
        source, target = ("127.0.0.1", host) if how == "up" else (host, "127.0.0.1")
        rule = f"table inet cut {{ chain it {{ type filter hook input priority 0; ip saddr {source} ip daddr {target} drop; }}; }}"
        for _ in range(3):
            subprocess.run(["nft", rule], check=True)
            cuts.append(now())
            loop.run(3)
            subprocess.run(["nft", "delete table inet cut"], check=True)
            loop.run(9)
        to_client, to_peer = ([at - age for at, age in it.ages if age > LATE_S] for it in (client, peer))
        depths = [min((sent - cut for cut in cuts), key=abs) for sent in to_client]
        heard = [it.heard(now() - 1) for it in (client, peer)]
        is_broken = any(depth > FIRST_S for depth in depths) or to_peer or min(heard) < 25
        return is_broken, (f"the client got {len(to_client)} late, sent up to {max(depths, default=0):.2f} s into a stall; "
                           f"its peer got {len(to_peer)}; heard in the last second: {heard}")


main({how: lambda how=how: story(how) for how in ("down", "up", "tls", "ice-down")})
