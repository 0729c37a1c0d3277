#!/usr/bin/env python3
"""A bridge (SFU) sends Bob its own audio. Then it adds Alice's video from another call, keeping her SSRC, at FPS frames a second. No fault, and no address changes. Control: it uses a fresh SSRC."""
from rig.stock import *
import random
E = lambda k, d: type(d)(os.environ.get(k, d))
def story():
    with Fleet(relays=E("RELAYS", 3)) as f:
        fps = E("FPS", 5); rows = [[pair(*map(Ice, f.call("london", "paris", "--video-kbps", "500"))) for _ in "12"] for _ in range(6)]; connected([p for r in rows for c in r for p in c])
        video = lambda p: loop.every(1.003 / fps, lambda: p.emit(1, 1000), now() + random.random())
        [video(alice) for (alice, _), _ in rows]; loop.run(12); t = now()
        for (alice, _), (bridge, bob) in rows:
            bridge.ssrcs[1], bridge.sequences[1], bob.video = alice.ssrcs[1] ^ CONTROL, alice.sequences[1] - 3, []; video(bridge)
            bob.take = lambda p, at, bob=bob, take=bob.take: (p[1] == 96 and bob.video.append(at - t), take(p, at))
        loop.run(E("FOR", 60)); out = [(a.edge() == br.edge(), round(bob.video[0], 1) if bob.video else "never", round(bob.gap(t), 2)) for (a, _), (br, bob) in rows]
        return any(r[1] == "never" or r[1] > 5 for r in out), f"(one edge, s until Bob's first video, his longest silence) {out} {[f.metrics(r, 'without_consent') for r in f.hosts if 'london' in r]}"
main({"added": story})
