#!/usr/bin/env python3
"""An app uses one fixed SSRC. Eve is denied, and Ada takes her leg. Eve sends no more checks, only RTP with that SSRC and every 90th sequence number in turn, until a relay challenges her.
leaves: Ada hangs up after 5 s. stays: she is muted (a packet every 400 ms). Control: Ada's SSRC is her own."""
from rig.stock import *
def story(case):
    with Fleet() as f:
        mint = lambda user: f.call("london", "paris", "--call", "c", "--users", user, "bob")
        eve, bob = map(Ice, mint("eve")); eve.ssrcs = [1, 2]; connected(pair(eve, bob)); loop.run(3); eve.forgets = 3600; edge = eve.selected
        f.run("deny", "--user", "eve", "--wait"); send = eve.send; eve.send = lambda d, to: d[:2] == b"\0\1" or send(d, edge); loop.run(7)
        ada = Ice(mint("ada")[0]); ada.ssrcs[0], ada.sequences[0] = 1 + 7 * CONTROL, int.from_bytes(os.urandom(2)); ada.peer, bob.peer, bob.seen = bob, ada, set(); ada.talk(); connected([ada]); loop.run(5)
        assert not eve.heard(now() - 10)
        if case == "leaves": ada.close()
        else: ada.put = lambda d, put=ada.put: ada.sequences[0] % 20 or put(d)
        t, found, handle = now(), [], eve.handle; bob.foreign.clear()
        eve.handle = lambda d, *rest: (d[:2] == b"\0\1" and found.append(now()), handle(d, *rest))
        def guess():
            if not found: eve.sequences[0] += 89; eve.emit(0, 81)
            return now() < t + 15
        loop.every(.002, guess); loop.run(45); got = eve.heard(t), len(bob.foreign)
        return any(got), f"challenged after {found and round(found[0] - t, 1)} s; in 45 s the denied user heard {got[0]} packets ({eve.heard(now() - 1)} in the last second), and Bob {got[1]} of hers"
main({it: lambda it=it: story(it) for it in ("leaves", "stays")})
