#!/usr/bin/env python3
"""Records of WebRTC calls.
term, kill: the calls end. 5 s later the edges of their A parties (one site) are restarted in turn, by SIGTERM or SIGKILL. Control: no restart.
pause: both parties share an edge, which is paused for 35 s. The calls go on at another. Control: for 5 s.
g711: A sends G.711 with silence suppression, and is silent for 1 s. No fault. Control: it sends Opus.
away: A is offline for 25 s, and then goes on. Control: for 5 s."""
from rig.stock import *
from rig import call_records
def story(case):
    with Fleet(relays=3) as f:
        calls = [pair(*map(Ice, f.call("london", "london" if case == "pause" else "paris", "--call", f"c{n}"))) for n in range(6)]
        ps = sum(calls, [])
        def lines(): return call_records.ended(f.folder) if case not in ("term", "kill") else call_records.records(f.folder)
        if case == "g711" and not CONTROL:
            for a, _ in calls:
                def put(p, put=a.put):
                    p = b"\x80\0" + p[2:4] + (int(now() * 50) * 160 % 2**32).to_bytes(4) + p[8:-4]; put(p + zlib.crc32(p).to_bytes(4))
                a.put = put
        for p in ps: p.forgets = 3600
        connected(ps); t0 = now(); loop.run(6); early = 0
        if case == "g711":
            for a, _ in calls: a.is_ready = lambda: False
            loop.run(1); [delattr(a, "is_ready") for a, _ in calls]; loop.run(5)
        if case == "away":
            for a, _ in calls: a.send = lambda *_: 0; a.handle = lambda *_: 0
            loop.run(5 if CONTROL else 25); [(delattr(a, "send"), delattr(a, "handle")) for a, _ in calls]; loop.run(12)
        if case == "pause":
            edge = calls[0][0].edge(); print("edges", [(a.edge(), b.edge()) for a, b in calls]); f.pause(edge, 5 if CONTROL else 35); loop.run(30); early = len(lines())
            print("gaps", [round(p.gap(t0), 2) for p in ps])
        heard, length = [p.heard(now() - 1) for p in ps], now() - t0
        [p.close() for p in ps]; loop.run(5)
        if case in ("term", "kill") and not CONTROL:
            for r in "london/0", "london/1", "london/2":
                f.processes[r].send_signal(15 if case == "term" else 9); loop.run(10, lambda: f.processes[r].poll() is not None); f.launch(r); f.ready(); loop.run(1)
        loop.run(125 if case in ("term", "kill") else 25, lambda: case != "pause" and len(lines()) >= 6)
        rs = lines(); rs and print(json.dumps(rs[0]))
        count = sum(f.metrics(r).get("calls_ended_total", 0) for r in f.hosts)
        is_bad = len(rs) != 6 or early or any(r["blame"] == "overlay" and case == "away" or r["blame"] and case == "g711" for r in rs)
        return is_bad, f"6 calls of {length:.0f} s (heard {min(heard)}/50 at the end): {len(rs)} records, {early} of them while they went on; calls_ended_total {count}; (seconds, blame, is_hit) {[(r['seconds'], r['blame'], r['is_hit']) for r in rs]}"
main({it: lambda it=it: story(it) for it in "term kill pause g711 away".split()})
