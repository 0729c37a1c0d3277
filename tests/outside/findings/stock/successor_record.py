#!/usr/bin/env python3
"""Eve is denied 5 s into a WebRTC call. 6 s later Ada takes her leg (heir), or the denial is undone and Eve dials again (undo). The call goes on for FOR s.
Control: Eve is not denied, and only leaves."""
from rig.stock import *
from rig import call_records
E = lambda k, d: type(d)(os.environ.get(k, d))
records = lambda f: call_records.ended(f.folder)
brief = lambda f: [(r["seconds"], r["blame"], [(p["ending"], p["at_edge"]["audio"]["received"]) for p in r["parties"]]) for r in records(f)]
def story(case):
    with Fleet() as f:
        mint = lambda user: f.call("london", "paris", "--call", "c", "--users", user, "bob")
        eve, bob = connected(pair(*map(Ice, mint("eve")))); t = now(); loop.run(5)
        CONTROL or f.run("deny", "--user", "eve", "--wait"); loop.run(1.5); eve.close(); loop.run(4.5)
        if case == "undo" and not CONTROL: f.run("deny", "--user", "eve", "--undo", "--wait")
        ada = Ice(mint("ada" if case == "heir" else "eve")[0]); ada.peer, bob.peer, bob.seen = bob, ada, set(); ada.talk(); connected([ada])
        loop.run(E("FOR", 30)); early, heard = brief(f), [p.heard(now() - 2) for p in (ada, bob)]; assert min(heard) > 80, heard
        ada.close(); bob.close(); length = now() - t; loop.run(26); rs = records(f)
        return early or sum(r["seconds"] for r in rs) < length - 15, f"heard {heard}; logged while it ran: {early}; after {length:.0f} s of call: {brief(f)}"
main({it: lambda it=it: story(it) for it in ("heir", "undo")})
