#!/usr/bin/env python3
"""Eve checks only one relay. Ada, with her own credential for that leg, checks all and only listens. Eve changes port, so her edge names that to its successors.
Eve is denied, Ada leaves, and Eve sends to the other relays. Control: Eve keeps her port."""
from rig.stock import *
E = lambda k, d: type(d)(os.environ.get(k, d))
def story():
    with Fleet(relays=3) as fleet:
        mint = lambda *users: fleet.call("london", "paris", "--call", "the-call", "--users", *users)
        eve, bob = map(Ice, mint("eve", "bob")); everyone = list(eve.candidates); eve.candidates = everyone[:1]; eve.forgets = 3600
        connected(pair(eve, bob))
        ada = Ice(mint("ada", "bob")[0]); ada.peer = bob; loop.run(5)
        eve.last_check = now() + 1e6; eve.candidates = everyone; eve.check = None
        if not CONTROL:
            loop.close(eve.sock); loop.run(0); eve.sock = socket.socket(type=2); eve.sock.bind(("127.0.0.1", 0))
            loop.watch(eve.sock, lambda: [eve.handle(*it) for it in receive(eve.sock)])
        seen = set(); handle = eve.handle
        def h(data, source, at): seen.add(eve.names[source]); handle(data, source, at)
        eve.handle = h
        loop.run(3); print("before", eve.heard(now() - 2), bob.heard(now() - 2), ada.heard(now() - 2), "eve is challenged by", seen, eve.edge())
        if E("EARLY", 0): ada.close(); loop.run(1)
        fleet.run("deny", "--user", "eve", "--wait"); denied = now(); loop.run(1.2); ada.is_open and not E("STAYS", 0) and ada.close()
        eve.put = lambda data: [eve.send(data, to) for to in everyone[1:3]]
        loop.run(E("WATCH", 25))
        heard = [it.heard(denied + 1) for it in (eve, bob)]
        return any(heard), f"eve got / bob got of eve's from 1 s after the confirmed denial: {heard}; in the last 2 s: {[it.heard(now() - 2) for it in (eve, bob, ada)]} (eve, bob, ada)"
main({"hearsay": story})
