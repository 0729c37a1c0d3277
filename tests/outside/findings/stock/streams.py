"""Whose stream a relay takes audio for, and how it dates it. Each case says what it does."""
from rig.stock import *
E = lambda k, d: type(d)(os.environ.get(k, d))

def denied_stays():
    """Eve is in a call. Ada, with her own credential for that leg, connects and only listens. Eve is denied, and just goes on sending. Control: no Ada."""
    with Fleet(relays=E("RELAYS", 3)) as fleet:
        mint = lambda *users: fleet.call("london", "paris", "--call", "the-call", "--users", *users)
        eve, bob = connected(pair(*map(Ice, mint("eve", "bob")))); eve.forgets = 3600
        ada = None
        if not CONTROL:
            ada = Ice(mint("ada", "bob")[0]); ada.peer = bob
            if E("ADA_TALKS", 0): ada.talk()
        loop.run(5)
        if E("MUTE_CHECKS", 0): eve.last_check = now() + 1e6; loop.run(4)
        if ada and E("ADA_LEFT", 0.0): ada.close(); loop.run(E("ADA_LEFT", 0.0))
        before = [it.heard(now() - 2) for it in (eve, bob, ada) if it]
        fleet.run("deny", "--user", "eve", "--wait"); denied = now()
        if ada and E("ADA_LEAVES", 0): loop.at(now() + 2, ada.close)
        loop.run(E("WATCH", 15))
        heard = [it.heard(denied + 1) for it in (eve, bob, ada) if it]
        return any(heard[:2]), f"eve got / bob got of eve's / ada got: {before} in 2 s before, {heard} from 1 s after the confirmed denial, {[it.heard(now()-2) for it in (eve,bob,ada) if it]} in the last 2 s"

def transfer():
    """A gateway goes on with its RTP stream (same SSRC, next number) in another call, from another socket. Control: a new SSRC."""
    with Fleet() as fleet:
        olds = [connected(pair(*map(Ice, fleet.call("london", "paris"))))[0] for _ in range(3)]
        news = [list(map(Ice, fleet.call("london", "paris"))) for _ in olds]
        for c, d in news: c.peer, d.peer = d, c; d.talk(); connected([c]); loop.run(0.7)
        loop.run(E("WAIT", 2.0))
        for a, (c, d) in zip(olds, news):
            a.close()
            if not CONTROL: c.ssrcs, c.sequences = a.ssrcs, list(a.sequences)
            c.talk()
        t = now(); loop.run(12)
        up, down = [round(d.gap(t), 2) for c, d in news], [round(c.gap(t), 2) for c, d in news]
        return max(up + down) > 1, f"longest silence of the gateway in each new call {up}, and towards it {down}"

def ice_turn(p, up=lambda: 0, ok=lambda: True):
    handle, send, last = p.handle, p.send, [0]
    def queue(data):
        if not ok(): return
        last[0] = max(last[0] + 1e-6, now() + up()); loop.at(last[0], lambda: send(data))
    def h(data, at):
        if data and data[0] >= 0x40 and data[4:6] == b"\0\1": p.put(stun(0x111, b"", None, data[12:24]))
        else: handle(data, at)
    p.handle, p.send = h, queue
    loop.every(2.5, lambda: p.put(stun(1, b"")))

def step_back():
    """A player loops, or a gateway switches source: after 12 s its timestamps go back by 11 s, and its numbers go on. Control: no step."""
    with Fleet() as fleet:
        calls = [pair(*map(Ice, fleet.call("london", "paris"))), pair(Turn(fleet, "london/0"), Turn(fleet, "paris/0")), pair(Turn(fleet, "london/0"), Turn(fleet, "paris/0"))]
        for it in calls[2]: ice_turn(it)
        back = [0]
        for a, _ in calls:
            def put(p, put=a.put):
                if p[0] == 0x80:
                    p = p[:4] + ((int.from_bytes(p[4:8]) - back[0]) % 2**32).to_bytes(4) + p[8:-4]; p += zlib.crc32(p).to_bytes(4)
                put(p)
            a.put = put
        connected(sum(calls, [])); loop.run(12); t = now(); back[0] = 0 if CONTROL else 11 * 48000; loop.run(6)
        gaps = [round(b.gap(t), 2) for _, b in calls]
        return max(gaps) > 0.5, f"silence for WebRTC, TURN, TURN with ICE: {gaps}"

def heir_barred():
    """A leg goes from eve to ada (own credential, own socket). With CRASH=1 ada's edges then restart in turn. Eve, long gone, is denied. Control: another user is."""
    with Fleet(relays=3) as fleet:
        mint = lambda n, *users: fleet.call("london", "paris", "--call", f"call{n}", "--users", *users)
        calls = [pair(*map(Ice, mint(n, "eve", f"bob{n}"))) for n in range(12)]; connected(sum(calls, [])); loop.run(3)
        creds = [mint(n, f"ada{n}", f"bob{n}")[0] for n in range(12)]
        for c, cred in zip(calls, creds):
            eve, bob = c; eve.close(); loop.run(E("GONE", 0.0))
            c[0] = ada = Ice(cred); ada.peer, bob.peer, bob.seen = bob, ada, set(); ada.forgets = 3600; ada.talk(); loop.run(0.2)
        loop.run(8)
        if E("CRASH", 0): fleet.kill(calls[0][0].edge()); loop.run(4)
        live = lambda ada: {ada.names[c] for c, at in ada.answered.items() if at > now() - 4}
        before = [live(a) for a, _ in calls]; t = now()
        fleet.run("deny", "--user", "nobody" if CONTROL else "eve", "--wait", must=False); loop.run(20)
        lost = [f"{len(b - live(a))}/{len(b)}" for b, (a, _) in zip(before, calls)]; gaps = [round(max(it.gap(t) for it in c), 1) for c in calls]
        return any(it[0] != "0" for it in lost) or max(gaps) > 1, f"candidates that no longer answer ada {lost}; gaps since the denial {gaps}"

def copies(how):
    """Both parties are at one site, and so share an edge. A's uplink repeats each packet 100 ms later. Control: the edge stays."""
    with Fleet(relays=3) as fleet:
        calls = [pair(*map(Ice, fleet.call("london", "london"))) for _ in range(6)]
        connected(sum(calls, []))
        for a, _ in calls:
            a.put = lambda data, a=a: [a.send(data, to := a.selected), loop.at(now() + 0.1, lambda: a.send(data, a.selected if E("FOLLOW", 0) else to))]
        loop.run(3); edge = calls[0][1].edge()
        if not CONTROL: fleet.processes[edge].send_signal(how)
        loop.run(4)
        twice = [len(b.duplicates) for _, b in calls]
        return any(twice), f"twice {twice}"

def turn_uplink():
    """A TURN client's uplink stalls for 3 s, while its downlink is well. Control: no stall."""
    with Fleet() as fleet:
        a, b = pair(Turn(fleet, "london/0"), Turn(fleet, "paris/0")); end = [0]
        ice_turn(a, lambda: max(0, end[0] - now())); ice_turn(b); connected([a, b]); loop.run(3)
        t = now(); end[0] = 0 if CONTROL else t + 3; loop.run(7)
        return a.gap(t) > 1, f"the client with a good downlink heard nothing for {a.gap(t):.2f} s; the other for {b.gap(t):.2f}"

def born_in_queue():
    """Two relays restart while the senders' uplinks take D s. That drains, and later they take 0.7 s for a while. Control: they restart before the queue."""
    with Fleet(relays=3) as fleet:
        calls = [pair(*map(Ice, fleet.call("london", "paris", "--video")), video_pps=30) for _ in range(10)]
        connected(sum(calls, [])); loop.run(2)
        def restart():
            for name in "london/0", "london/1": fleet.kill(name); fleet.launch(name); loop.run(0.7)
        if CONTROL: restart(); loop.run(5)
        t = now()
        for n, (a, b) in enumerate(calls):
            delay = lambda x, n=n: E("D", 1.0) if x < 7 + n * .2 else .7 if x > 13 and (x - 13) % 6 < 3 else 0
            def queue(*w, send=a.send, last=[0], delay=delay):
                last[0] = max(last[0] + 1e-6, now() + delay(now() - t)); loop.at(last[0], lambda: send(*w))
            a.send = queue
        if not CONTROL: restart()
        loop.run(t + 25 - now())
        late = [[(round(at - t, 1), round(x, 2)) for at, x in b.ages if x > .43] for _, b in calls]
        return any(late), f"late packets {[len(it) for it in late]}; first (when, age) {[it[0] for it in late if it]}"

main({"born-in-queue": born_in_queue, "heir-barred": heir_barred, "copies-crash": lambda: copies(9), "turn-uplink": turn_uplink,
      "denied-stays": denied_stays, "transfer": transfer, "step-back": step_back})
