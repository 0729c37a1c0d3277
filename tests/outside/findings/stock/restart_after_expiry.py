#!/usr/bin/env python3
"""WebRTC calls outlast their credentials. No party is ever away. Control: the credentials are still good.
term, kill: the whole fleet restarts.     rolling: one relay at a time, each after the last is ready again (and WAIT s)."""
from rig.stock import *
E = lambda k, d: type(d)(os.environ.get(k, d))
def story(sig, rolling=False):
    with Fleet(E("SITES", "london,paris").split(","), relays=E("RELAYS", 1 if rolling else 2)) as fleet:
        sites = E("SITES", "london,paris").split(",")
        ps = [p for _ in range(E("N", 3)) for p in pair(*map(Ice, fleet.call(sites[0], sites[-1], "--valid-s", "3600" if CONTROL else "10")))]
        connected(ps); loop.run(14); t = now()
        for names in [[it] for it in fleet.hosts] if rolling else [list(fleet.hosts)]:
            for n in names: fleet.processes[n].send_signal(sig)
            loop.run(10, lambda: all(fleet.processes[n].poll() is not None for n in names))
            for n in names: fleet.launch(n)
            fleet.ready(); loop.run(E("WAIT", 0.0))
        up = now() - t; loop.run(25)
        heard = [p.heard(now() - 2) for p in ps]
        return not all(heard), f"ready after {up:.1f} s; heard in the last 2 s {heard}; gaps {[round(p.gap(t),1) for p in ps]}; refused {sum(p.is_refused for p in ps)}"
main({"kill": lambda: story(9), "term": lambda: story(15), "rolling": lambda: story(15, True), "rolling-kill": lambda: story(9, True)})
