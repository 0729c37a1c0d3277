#!/usr/bin/env python3
"""Streams whose timestamps are not in order by design.
stall: the uplink stalls for 1.5 s and catches up. KIND=b: video with B-frames. KIND=dtmf: audio with RFC 4733 events between its packets. Control: timestamps in order.
slow: no fault. Video alone, at FPS frames a second, with B-frames. Control: none."""
from rig.stock import *
E = lambda k, d: type(d)(os.environ.get(k, d))
KIND, G = E("KIND", "b"), E("GROUP", 3)
def ice_turn(p):
    handle = p.handle
    def h(data, at):
        if data and data[0] >= 0x40 and data[4:6] == b"\0\1": p.put(stun(0x111, b"", None, data[12:24]))
        else: handle(data, at)
    p.handle = h; loop.every(2.5, lambda: p.put(stun(1, b"")))
def send(p, kind, stamp, size):
    p.sequences[0] += 1
    d = struct.pack("!BBHIIII", 0x80, kind, p.sequences[0] & 0xFFFF, stamp % 2**32, p.ssrcs[0], p.number, len(p.sent)) + os.urandom(size)
    p.put(d + zlib.crc32(d).to_bytes(4)); p.sent.append(now())
def source(p, fps, phase):
    count = itertools.count(1000 + phase)
    def tick():
        n = next(count)
        if not p.is_ready(): return
        if KIND == "b": [send(p, 96, (n if CONTROL else n + (G - 1 if n % G == 0 else -1)) * 90000 // fps, 1000) for _ in "12"]
        else:
            if n % 10 in (2, 3, 4, 5) and not CONTROL: send(p, 101, n // 10 * 9600, 10)
            send(p, 111, n * 960, 60)
    loop.every(1 / fps, tick)
def calls_of(f, fps):
    kinds = {}
    for kind in "WebRTC", "TURN with ICE", "TURN without":
        for n in range(3):
            a, b = map(Ice, f.call("london", "paris", "--video-kbps", "1000")) if kind == "WebRTC" else (Turn(f, "london/0"), Turn(f, "paris/0"))
            a.talk = lambda *_: 0; pair(a, b); kinds.setdefault(kind, []).append((a, b))
            if kind == "TURN with ICE": ice_turn(a); ice_turn(b)
    for v in kinds.values(): [source(a, fps, n * (1 if KIND == "b" else 3)) for n, (a, _) in enumerate(v)]
    connected([p for v in kinds.values() for c in v for p in c]); loop.run(6); return kinds
def stall():
    with Fleet() as f:
        kinds = calls_of(f, 30 if KIND == "b" else 50); t = now()
        for a, _ in sum(kinds.values(), []):
            def queue(*what, send=a.send, last=[0]):
                last[0] = max(last[0] + E("SPACING", 1e-6), now(), t + 1.5); loop.at(last[0], lambda: send(*what))
            a.send = queue
        loop.run(6)
        ages = {k: [[age for at, age in b.ages if at > t] for _, b in v] for k, v in kinds.items()}
        late = {k: [(sum(x > 0.42 for x in it), round(max(it) * 1000)) for it in v] for k, v in ages.items()}
        return any(n for v in late.values() for n, _ in v), f"(late packets, oldest ms) {late}"
def slow():
    with Fleet() as f:
        kinds = calls_of(f, E("FPS", 5)); first = {a: len(a.sent) for a, _ in sum(kinds.values(), [])}; loop.run(15); last = {a: len(a.sent) for a in first}; loop.run(1)
        lost = {k: [round(100 * sum(n not in b.seen for n in range(first[a], last[a])) / (last[a] - first[a])) for a, b in v] for k, v in kinds.items()}
        return any(n > 1 for v in lost.values() for n in v), f"% lost {lost} {f.metrics('london/0', 'late')}"
main({"stall": stall, "slow": slow})
