#!/usr/bin/env python3
"""A bridge (PBX, SFU) plays its own announcement to Bob. Then it passes on Alice's stream from another call, keeping her SSRC. No fault, and no address changes. Control: it uses a fresh SSRC."""
from rig.stock import *
E = lambda k, d: type(d)(os.environ.get(k, d))
def story():
    with Fleet(relays=E("RELAYS", 3)) as f:
        rows = [[pair(*map(Ice, f.call("london", "paris"))) for _ in "12"] for _ in range(5)]; connected([p for r in rows for c in r for p in c]); loop.run(12); t = now()
        for n, ((alice, _), (bridge, bob)) in enumerate(rows):
            def switch(alice=alice, bridge=bridge): bridge.ssrcs[0], bridge.sequences[0] = alice.ssrcs[0] + CONTROL, alice.sequences[0] - 3
            loop.at(t + n * .5, switch)
        loop.run(10); out = [(a.edge() == br.edge(), round(bob.gap(t), 2), round(br.gap(t), 2)) for (a, _), (br, bob) in rows]
        return any(max(r[1:]) > .4 for r in out), f"(one edge, Bob's longest silence, the bridge's) {out}"
main({"bridge": story})
