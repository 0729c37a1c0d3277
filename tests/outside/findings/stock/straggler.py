#!/usr/bin/env python3
"""Two WebRTC calls with their own SSRCs have one edge. One A party leaves, and the NAT gives its port to the other's at once. The last packet of the party that left
is overtaken, and comes LATE s after that (copy: it is a copy that comes so late). Control: no packet is overtaken."""
from rig.stock import *
E = lambda k, d: type(d)(os.environ.get(k, d))
def story(is_copy):
    with Fleet() as f:
        rows = [[pair(*map(Ice, f.call("london", "paris"))) for _ in "12"] for _ in range(4)]; connected([p for r in rows for c in r for p in c]); loop.run(12); t = now()
        for (gone, _), (heir, _) in rows:
            last, send, to, address = [], gone.send, gone.selected, gone.sock.getsockname()
            gone.send = lambda data, _: last.append(data); gone.emit(0, 81)
            if CONTROL or is_copy: send(last[0], to)
            gone.close(); loop.close(heir.sock); heir.sock = socket.socket(type=2); heir.sock.bind(address)
            loop.watch(heir.sock, lambda p=heir: [p.handle(*it) for it in receive(p.sock)])
            if not CONTROL: loop.at(now() + E("LATE", 0.03), lambda p=heir, data=last[0], to=to: p.sock.sendto(data, to))
        loop.run(E("WATCH", 30))
        out = [(len(bob.foreign), len(heir.foreign), round(max(bob.foreign + heir.foreign, default=t) - t, 1), round(heir.gap(t), 1), round(peer.gap(t), 1)) for (_, bob), (heir, peer) in rows]
        return any(r[0] for r in out), f"(heir's packets at the other call's B, that B's at the heir, the last after s, silence of the heir, of its peer) {out}"
main({"overtaken": lambda: story(False), "copy": lambda: story(True)})
