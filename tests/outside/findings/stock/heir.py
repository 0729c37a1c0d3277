#!/usr/bin/env python3
"""Eve is denied, and goes on sending and checking. FROM + n * STEP s after that command began, Ada n dials her leg. PAUSE: one relay sleeps through the denial. Control: they dial 8 s later."""
from rig.stock import *
E = lambda k, d: type(d)(os.environ.get(k, d))
def story():
    with Fleet(["london", "paris"], relays=3) as f:
        mint = lambda n, user: f.call("london", "paris", "--call", f"call{n}", "--users", user, f"bob{n}")
        olds = [pair(*map(Ice, mint(n, "eve"))) for n in range(8)]; connected(sum(olds, [])); creds = [mint(n, f"ada{n}")[0] for n in range(8)]; loop.run(3); adas = {}
        def dial(n):
            p = adas[n] = Ice(creds[n]); handle = p.handle; bob = olds[n][1]
            def h(data, source, at):
                handle(data, source, at)
                if data[:2] == b"\x01\x11" and source in p.candidates: p.candidates.remove(source); p.answered.pop(source, None); p.select()
            p.handle = h; p.peer = bob; bob.peer = p; bob.seen = set(); p.talk()
        if E("PAUSE", 0.0): f.processes["london/1"].send_signal(19); loop.at(now() + E("PAUSE", 0.0), lambda: f.processes["london/1"].send_signal(18))
        for n in range(8): loop.at(now() + 8 * CONTROL + E("FROM", 0.0) + n * E("STEP", .35), lambda n=n: dial(n))
        began = now(); f.run("deny", "--user", "eve", "--wait", must=False); t = now(); print("deny took", round(t - began, 2)); loop.run(20)
        rows = [(len(adas[n].candidates), adas[n].heard(now() - 1), bob.heard(now() - 1), eve.heard(t + 1), sum(x > t + 1 for x in bob.foreign)) for n, (eve, bob) in enumerate(olds)]
        for n, r in enumerate(rows):
            if r[0] and not r[1]: print(n, [adas[n].names[c] for c in adas[n].candidates], "sends to", adas[n].edge(), "answered ago", [round(now() - x, 1) for x in adas[n].answered.values()], "heard", len(adas[n].ages), "bob at", olds[n][1].edge(), olds[n][1].is_refused, f.run("trace", f"call{n}", must=False)[:900])
        print("packets that each Ada ever heard:", [len(adas[n].ages) for n in range(8)])
        return any(r[0] < 5 or min(r[1:3]) < 40 or r[3] or r[4] for r in rows), f"(ada's candidates, ada hears, bob hears her, eve heard, bob heard eve) {rows}"
main({"heir": story})
