#!/usr/bin/env python3
"""Two WebRTC calls with their own SSRCs, whose A parties are behind one NAT and have different edges. Both go on checking. No new stream begins, and no relay fails.
swap: the NAT restarts (GAP s of nothing), and gives each the port that the other had.
left: one party leaves, and GAP s later the NAT gives the other its port.
same: as swap, with one edge and one fixed SSRC.        Control: the ports are fresh."""
from rig.stock import *
E = lambda k, d: type(d)(os.environ.get(k, d))
def story(case):
    with Fleet(relays=1 if case == "same" else 3) as fleet:
        calls = []
        while len(calls) < 2:
            a, b = map(Ice, fleet.call("london", "paris"))
            if case == "same": a.ssrcs = [1, 2]
            connected(pair(a, b)); loop.run(3)
            if case != "same" and calls and a.edge() == calls[0][0].edge(): a.close(), b.close()
            else: calls.append((a, b))
        loop.run(15); t = now(); ps = [a for a, _ in calls]
        addresses = [p.sock.getsockname() for p in ps]
        for p in ps: p.send = lambda *_: 0; loop.close(p.sock)
        if case == "left": ps.pop().is_open = False
        loop.run(E("GAP", 0.1))
        for p, address in zip(ps, addresses[::-1]):
            p.sock = socket.socket(type=2); p.sock.bind(("127.0.0.1", 0) if CONTROL else address); del p.send
            loop.watch(p.sock, lambda p=p: [p.handle(*it) for it in receive(p.sock)])
        loop.run(E("WATCH", 30))
        say = lambda f: [tuple(f(p) for p in c) for c in calls]
        last = max([at - t for c in calls for p in c for at in p.foreign], default=0)
        return last > 4 or any(b.foreign for _, b in calls), (f"packets of the other call at (A, B): {say(lambda p: len(p.foreign))}, the last after {last:.1f} s of {now() - t:.0f}; "
            f"longest silences {say(lambda p: round(p.gap(t), 1))}; own packets in the last 2 s {say(lambda p: p.heard(now() - 2))}; candidates left {[len(p.candidates) for p in ps]}")
main({it: lambda it=it: story(it) for it in ("swap", "left", "same")})
