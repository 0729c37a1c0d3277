#!/usr/bin/env python3
"""Two WebRTC calls whose A parties are behind one NAT, and have the same audio SSRC. The NAT restarts: 0.1 s of nothing, and then new ports. No relay fails.
The parties go on checking, as Chromium does. Control: each has its own SSRC.
fork:  a gateway plays one RTP stream into both calls, from a socket each.
fixed: two apps with a fixed SSRC, which count from 1, joined 0.7 s apart."""
from rig.stock import *
E = lambda k, d: type(d)(os.environ.get(k, d))
def rebind(p):
    old, p.sock = p.sock, socket.socket(type=2); p.sock.bind(("127.0.0.1", 0)); loop.close(old)
    loop.watch(p.sock, lambda: [p.handle(*it) for it in receive(p.sock)])
def story(case):
    with Fleet() as fleet:
        calls = [list(map(Ice, fleet.call("london", "paris"))) for _ in range(2)]; playing = []
        loop.every(0.02, lambda: [a.emit(0, 81) for a in playing])
        for a, b in calls:
            a.peer, b.peer = b, a; b.talk(); connected([a])
        for a, _ in calls:
            if not CONTROL: a.ssrcs = [1, 2]
            if case == "fork": a.sequences = list(calls[0][0].sequences)
            playing.append(a); loop.run(0.7)
        connected(sum(calls, [])); loop.run(E("BEFORE_S", 4)); t = now()
        for a in playing: a.send = lambda *_: 0; rebind(a)
        loop.run(0.1); [delattr(a, "send") for a in playing]
        loop.run(E("WATCH", 35))
        say = lambda f: [tuple(f(p) for p in c) for c in calls]
        last = max([at - t for c in calls for p in c for at in p.foreign], default=0)
        return last > 0, (f"packets of the other call at (A, B): {say(lambda p: len(p.foreign))}, the last after {last:.1f} s of {now() - t:.0f}; "
            f"longest silences {say(lambda p: round(p.gap(t), 1))}; own packets in the last 2 s {say(lambda p: p.heard(now() - 2))}")
main({"fork": lambda: story("fork"), "fixed": lambda: story("fixed")})
