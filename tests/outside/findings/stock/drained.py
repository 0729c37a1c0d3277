#!/usr/bin/env python3
"""Both parties of WebRTC calls share an edge and a network, which is out for 5 s. 0.5 s into that the edge gets SIGTERM. The calls go on at its sibling for 30 s. Control: no SIGTERM."""
from rig.stock import *
from rig import call_records
E = lambda k, d: type(d)(os.environ.get(k, d))
def story():
    with Fleet(relays=3) as f:
        calls = [pair(*map(Ice, f.call("london", "london"))) for n in range(9)]; connected(sum(calls, [])); t0 = now(); loop.run(6)
        edges = [a.edge() for a, b in calls if a.edge() == b.edge()]; edge = max(edges, key=edges.count); ps = sum(calls, [])
        def lines(): return sorted((it["seconds"], str(it["blame"])) for it in call_records.ended(f.folder))
        for p in ps: p.send = p.handle = lambda *_: 0
        loop.run(.5); CONTROL or f.processes[edge].send_signal(15); loop.run(4.5)
        for p in ps: del p.send, p.handle
        loop.run(30); early, heard, length = lines(), min(p.heard(now() - 1) for p in ps), now() - t0; [p.close() for p in ps]; loop.run(25)
        return bool(early) or len(lines()) != 9 or lines()[0][0] < length - 3, f"9 calls of {length:.0f} s, {edges.count(edge)} at {edge}, all heard ({heard}/50). Logged while they went on: {early}; in the end {lines()}"
main({"both": story})
