#!/usr/bin/env python3
"""paused: WebRTC calls within one site. One of its relays is paused for 25 s, and the calls move. They go on for 30 s more. Control: 3 s.
turn: the link between two TURN servers is cut for 12 s. The call goes on for 30 s more. Control: 3 s."""
from rig.stock import *
from rig import call_records
E = lambda k, d: type(d)(os.environ.get(k, d))
records = lambda f: call_records.ended(f.folder)
brief = lambda f: [(r["call"][:4], r["seconds"], r["blame"]) for r in records(f)]
def paused():
    with Fleet(relays=3) as f:
        ps = connected([p for _ in range(9) for p in pair(*map(Ice, f.call("london", "london")))]); t = now(); loop.run(5)
        f.pause(ps[0].edge(), 3 if CONTROL else 25); loop.run(30); early = brief(f); heard = all(p.heard(now() - 2) > 90 for p in ps)
        [p.close() for p in ps]; length = now() - t; loop.run(35)
        return early, f"all heard {heard}; logged while they ran: {early}; after {length:.0f} s of call: {brief(f)}"
def turn():
    nft = lambda s: subprocess.run(["nft", "-f", "-"], input=s, text=True, check=True)
    with Fleet() as f:
        ps = connected(pair(Turn(f, "london/0"), Turn(f, "paris/0"))); t = now(); loop.run(5); a, b = f.hosts.values()
        nft(f"table inet c {{ chain it {{ type filter hook input priority 0;\nip saddr {a} ip daddr {b} drop\nip saddr {b} ip daddr {a} drop\n}}\n}}\n"); loop.run(3 if CONTROL else 12); nft("delete table inet c\n")
        loop.run(30); early = brief(f); heard = all(p.heard(now() - 2) > 90 for p in ps); gap = ps[0].gap(t)
        [p.release() for p in ps]; length = now() - t; loop.run(100)
        return len(brief(f)) != 1 or brief(f)[0][1] < length - 3, f"heard {heard}, gap {gap:.1f}; logged while it ran: {early}; after {length:.0f} s of call: {brief(f)}"
main({"paused": paused, "turn": turn})
