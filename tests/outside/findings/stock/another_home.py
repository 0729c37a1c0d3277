#!/usr/bin/env python3
"""Party A of each WebRTC call dials again at once, with a new credential for the same call that was minted for another home site. There is no fault.
Each call must have one record, which is complete only at its end. Control: A dials again with the old credential."""
from rig.stock import *
from rig import call_records
CALLS = 15
def story():
    with Fleet("london paris rome oslo tokyo sydney madrid".split(), relays=1) as f:
        mint = lambda n, site: f.call(site, "paris", "--call", f"c{n}")
        olds = [mint(n, "london") for n in range(CALLS)]; news = [mint(n, ("rome", "oslo", "paris")[n % 3])[0] for n in range(CALLS)]
        calls = [pair(*map(Ice, it)) for it in olds]; connected(sum(calls, [])); t0 = now(); loop.run(5)
        for n, (a, b) in enumerate(calls):
            a.close(); a = calls[n][0] = Ice(olds[n][0] if CONTROL else news[n]); a.peer, b.peer = b, a; b.seen = set(); a.talk()
        def lines(): return sorted((it["seconds"], str(it["blame"]), it["call"][:4]) for it in call_records.ended(f.folder))
        loop.run(116); early = lines(); heard = [p.heard(now() - 1) for c in calls for p in c]
        length = now() - t0; [p.close() for c in calls for p in c]; loop.run(115)
        return bool(early) or len(lines()) != len(calls), f"{len(calls)} calls of {length:.0f} s, of whose parties {sum(map(bool, heard))} heard to the end, have {len(lines())} records. Logged while they went on: {early}; in the end: {lines()}"
main({"redial": story})
