#!/usr/bin/env python3
"""A WebRTC party leaves its edge (paused for 1 s), and comes back to it 11.2 minutes later, when its second edge is paused for 1 s.
10 s later its uplink stalls for STALL s, in order and without loss, and then catches up. Control: it comes back after 20 s.
QUICK=1 does not wait: the party skips as many sequence numbers as 11.2 minutes use."""
from rig.stock import *
E = lambda k, d: type(d)(os.environ.get(k, d))
def story():
    with Fleet(relays=2) as fleet:
        calls = [pair(*map(Ice, fleet.call("london", "paris"))) for _ in range(E("N", 4))]
        connected(sum(calls, [])); loop.run(5)
        first = calls[0][0].edge(); calls = [c for c in calls if c[0].edge() == first]
        fleet.pause(first, 1); loop.run(5); second = calls[0][0].edge(); assert second != first
        if E("QUICK", 0) and not CONTROL:
            for a, _ in calls: a.sequences[0] += 33600
        loop.run(20 if CONTROL or E("QUICK", 0) else 672)
        calls = [c for c in calls if c[0].edge() == second]
        fleet.pause(second, 1); loop.run(10); calls = [c for c in calls if c[0].edge() == first]; assert calls
        t = now(); assert all(b.heard(t - 2) > 90 for _, b in calls)
        for a, _ in calls:
            def queue(*what, send=a.send, last=[0]):
                last[0] = max(last[0] + 1e-6, now(), t + E("STALL", 1.0)); loop.at(last[0], lambda: send(*what))
            a.send = queue
        loop.run(E("STALL", 1.0) + 4)
        ages = [[age for at, age in b.ages if at > t] for _, b in calls]; late = [sum(x > 0.42 for x in it) for it in ages]
        return any(late), f"late packets in each call {late}, the oldest {max(map(max, ages)) * 1000:.0f} ms"
main({"back": story})
