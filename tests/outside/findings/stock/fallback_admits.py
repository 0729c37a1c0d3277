#!/usr/bin/env python3
"""Two WebRTC callers leave for half a minute, while their other parties stay. New calls fill the link. They come back, and their fallback site answers first: home is slow for 0.3 s.
new: the same for two new calls. Control: home answers first."""
from rig.stock import *
def video(p, since): return round((p.heard(since) - sum(at >= since for at in p.audio)) / (now() - since))
def story(is_new):
    with Fleet(relays=2, flags=("--link-mbps", "8")) as f:
        mint = lambda: f.call("london", "paris", "--video-kbps", "1000")
        def start(a, b, is_new=True):
            a.peer, b.peer, b.seen = b, a, set(); a.talk(90); is_new and b.talk(); return [a, b]
        ledger = lambda: [it["primary_mbps"] for n in ("london/0", "london/1") for it in json.loads(f.admin(n, "/v1/status"))["ledgers"] or [] if it["to"]]
        creds = [mint() for _ in range(2)]; old = [connected(start(Ice(a), Ice(b))) for a, b in creds]; loop.run(5)
        for a, b in old: a.close()
        loop.run(25); full = []
        while sum(ledger()) < 5.9:
            c = start(*map(Ice, mint()))
            if loop.run(3, lambda: len(c[1].ages) > 25): full.append(c)
            else: [it.close() for it in c]; loop.run(4)
        c = start(*map(Ice, mint())); loop.run(3); assert c[0].is_refused; [it.close() for it in c]; before = ledger(); t = now(); back = []
        for cred, (_, b) in zip(creds, old):
            a, b = map(Ice, mint()) if is_new else (Ice(cred[0]), b); back.append(start(a, b, is_new))
            if not CONTROL: a.send = lambda data, to, a=a, send=a.send: (now() > t + 0.3 or a.names[to].startswith("paris")) and send(data, to)
        loop.run(2); [a.close() for a, _ in back if a.is_refused]; first = [a.edge() for a, _ in back]; loop.run(14)
        admitted = [b.heard(t) > 50 for _, b in back]
        return any(admitted), (f"a new call was refused; the two were admitted: {admitted}, refused: {[a.is_refused for a, _ in back]}, at {first} and then {[a.edge() for a, _ in back]}; "
            f"their video in the last 10 s, of 90 packets a second: {[video(b, now() - 10) for _, b in back]}; the others' {[video(b, now() - 10) for _, b in full]}; the link's ledger {before} and then {ledger()}")
main({"returns": lambda: story(False), "new": lambda: story(True)})
