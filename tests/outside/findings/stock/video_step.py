#!/usr/bin/env python3
"""Video alone (KIND=both: with audio). Its timestamps step back by STEP s after a pause of 0.2 s. stall: 1 s later the uplink stalls for 1.5 s. plain: no fault. Control: no step."""
from rig.stock import *
STEP = float(os.environ.get("STEP", 5))
def ice_turn(p):
    handle = p.handle
    def h(data, at):
        if data and data[0] >= 0x40 and data[4:6] == b"\0\1": p.put(stun(0x111, b"", None, data[12:24]))
        else: handle(data, at)
    p.handle = h; loop.every(2.5, lambda: p.put(stun(1, b"")))
def story(stall):
    with Fleet() as f:
        calls = [tuple(map(Ice, f.call("london", "paris", "--video-kbps", "1000"))), (Turn(f, "london/0"), Turn(f, "paris/0")), (Turn(f, "london/0"), Turn(f, "paris/0"))]; back = [0]
        for a, b in calls:
            a.talk = lambda *_, a=a: Talker.talk(a, 60, os.environ.get("KIND") == "both"); pair(a, b)
            def put(p, put=a.put):
                if p[:2] == b"\x80\x60": p = p[:4] + ((int.from_bytes(p[4:8]) - back[0]) % 2**32).to_bytes(4) + p[8:-4]; p += zlib.crc32(p).to_bytes(4)
                put(p)
            a.put = put
        for it in calls[1]: ice_turn(it)
        connected([p for c in calls for p in c]); loop.run(8); back[0] = 0 if CONTROL else int(STEP * 90000); first = [len(a.sent) for a, _ in calls]; loop.run(1); t = now()
        for a, _ in calls if stall else []:
            def queue(*what, send=a.send, last=[0]):
                last[0] = max(last[0] + 1e-6, now(), t + 1.5); loop.at(last[0], lambda: send(*what))
            a.send = queue
        loop.run(STEP + 4); last = [len(a.sent) for a, _ in calls]; loop.run(1)
        ages = [[age for at, age in b.ages if at > t] for _, b in calls]; late = [sum(x > 0.42 for x in it) for it in ages]
        lost = [sum(n not in b.seen for n in range(x, y)) for (_, b), x, y in zip(calls, first, last)]
        return any(late) if stall else max(lost) > 5, f"WebRTC, TURN with ICE, TURN without: late {late}, oldest {[round(max(it) * 1000) for it in ages]} ms, lost {lost} of {last[0] - first[0]}"
main({"stall": lambda: story(True), "plain": lambda: story(False)})
