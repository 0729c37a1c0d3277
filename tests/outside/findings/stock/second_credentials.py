"""successor: a leg goes from eve to ada, who has her own credential. Eve, who has left, is denied. Control: eve never came.
back: a TURN client with ICE moves its media back to a pair that it has used, while its uplink takes 1 s. Control: it has only checked that pair.
touched: the same, but that pair has only had three DTLS records, as from a data channel.
renewed: a TURN client that only listens sends one Refresh with its renewed credential. Control: with the first."""
from rig.stock import *
import collections

def successor():
    with Fleet(relays=3) as fleet:
        mint = lambda *users: fleet.call("london", "paris", "--call", "the-call", "--users", *users)
        ada = mint("ada", "bob")[0]
        first = mint("eve", "bob")
        a, b = connected(pair(Ice(ada if CONTROL else first[0]), Ice(first[1])))
        def come():
            nonlocal a
            a.close(); a = Ice(ada); a.peer, b.peer, b.seen = b, a, set(); a.talk()
        come(); loop.run(30)
        assert min(a.heard(now() - 2), b.heard(now() - 2)) > 80, "ada's credential does not work"
        fleet.run("deny", "--user", "eve", "--wait"); loop.run(5)
        on = [it.heard(now() - 2) for it in (a, b)]
        come(); loop.run(20)
        again = [it.heard(now() - 2) for it in (a, b)]
        return min(on + again) < 50, f"packets in 2 s for ada and bob: {on} 5 s after eve's denial, {again} 20 s after ada joined again"

def back(once=False):
    with Fleet() as fleet:
        a, b, c = Turn(fleet, "london/0"), Turn(fleet, "paris/0"), Turn(fleet, "paris/0")
        for n, it in enumerate((b, c)):
            assert a.ask(BIND, attribute(CHANNEL, struct.pack("!HH", 0x4000 + n, 0)) + attribute(PEER, it.relayed))[0] == 0
            it.peer = a; assert it.bind() == 0
        began, queue = now(), collections.deque()
        def put(channel, data):
            queue.append((now() + (8 < now() - began < 16), struct.pack("!HH", channel, len(data)) + data + bytes(-len(data) % 4)))
        def drain():
            while queue and queue[0][0] <= now(): a.send(queue.popleft()[1])
        loop.every(0.002, drain)
        def handle(data, at):
            if data and data[0] >= 0x40 and data[4:6] == b"\0\1": put(int.from_bytes(data[:2]), stun(0x111, b"", None, data[12:24]))
        a.handle = handle
        loop.every(1, lambda: [put(0x4000 + n, stun(1, b"")) for n in (0, 1)])
        a.put = lambda data: put(0x4001 if now() - began > 12 or (now() - began < 4 and not CONTROL and not once) else 0x4000, data)
        a.is_bound = True; loop.run(0.5)
        if once and not CONTROL: [loop.at(now() + n / 10, lambda: put(0x4001, b'\x17' + bytes(60))) for n in range(3)]
        a.talk(); loop.run(20)
        late = [[round(age, 2) for _, age in it.ages if age > 0.4] for it in (b, c)]
        return any(late), f"late: {len(late[0])} on the pair it left, {len(late[1])} on the one it moved to (worst {max(late[1], default=0)}); heard in the last 2 s: {c.heard(now() - 2)}"

def renewed():
    with Fleet() as fleet:
        a, b = Turn(fleet, "london/0"), Turn(fleet, "paris/0", user="bob")
        a.peer, b.peer = b, a; assert a.bind() == b.bind() == 0
        a.talk(); connected([b])
        if not CONTROL:
            b.username = f"{int(now()) + 7200}:bob"
            b.password = base64.b64encode(hmac.digest(fleet.secret.encode(), b.username.encode(), "sha1")).decode()
        code = b.ask(REFRESH)[0]; loop.run(10)
        return b.heard(now() - 9) < 300, f"Refresh got {code}; {b.heard(now() - 9)} packets in the next 9 s"

main({"successor": successor, "back": back, "touched": lambda: back(True), "renewed": renewed})
