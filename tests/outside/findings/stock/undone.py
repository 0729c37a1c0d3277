#!/usr/bin/env python3
"""A denial of Eve is undone at once, so that most of her calls go on. 10 s later she leaves them, and Ada dials each leg. Control: no denial."""
from rig.stock import *
E = lambda k, d: type(d)(os.environ.get(k, d))
def story():
    with Fleet(relays=E("RELAYS", 1)) as f:
        mint = lambda n, user: f.call("london", "paris", "--call", f"call{n}", "--users", user, f"bob{n}")
        olds = [pair(*map(Ice, mint(n, "eve"))) for n in range(8)]; connected(sum(olds, [])); creds = [mint(n, f"ada{n}")[0] for n in range(8)]; loop.run(3); t = now()
        if not CONTROL: f.run("deny", "--user", "eve", "--wait"); f.run("deny", "--user", "eve", "--undo", "--wait")
        took = now() - t; loop.run(10); on = [n for n, (eve, _) in enumerate(olds) if eve.heard(now() - 1) > 40]; adas = {}; t = now()
        for n in on:
            eve, bob = olds[n]; eve.close(); p = adas[n] = Ice(creds[n]); p.peer, bob.peer, bob.seen = bob, p, set(); p.talk()
        loop.run(30); rows = [(len(p.candidates), p.ages and round(p.ages[0][0] - t, 1), p.heard(now() - 1)) for p in adas.values()]
        return any(r[2] < 40 for r in rows), f"both commands took {took:.2f} s, {len(on)} calls went on; (Ada's candidates, first heard after, last second) {rows}"
main({"undone": story})
