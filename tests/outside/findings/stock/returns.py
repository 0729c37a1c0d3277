#!/usr/bin/env python3
"""returns: N WebRTC callers leave their calls, whose other parties (a gateway, say) stay and send only audio. Half a minute later new calls fill the link, until one is refused.
Then the callers come back with their credentials. Control: the other parties have left too, and come back with them."""
from rig.stock import *
E = lambda k, d: type(d)(os.environ.get(k, d))
def video(p, since, until): return round((sum(since <= at < until for at, _ in p.ages) - sum(since <= at < until for at in p.audio)) / (until - since))
def returns():
    with Fleet(flags=("--link-mbps", "8")) as fleet:
        mint = lambda: fleet.call("london", "paris", "--video-kbps", "1000")
        def start(a, b, pps_b):
            a.peer, b.peer, b.seen = b, a, set(); a.talk(90); pps_b is None or b.talk(pps_b); return [a, b]
        creds = [mint() for _ in range(E("N", 3))]
        old = [connected(start(Ice(a), Ice(b), 0)) for a, b in creds]; loop.run(5)
        for a, b in old: a.close(); CONTROL and b.close()
        loop.run(32); full = []
        while len(full) < 9:
            c = start(*map(Ice, mint()), 0)
            if not loop.run(6, lambda: len(c[1].ages) > 25): [it.close() for it in c]; assert c[0].is_refused, "no refusal"; break
            full.append(c)
        loop.run(4); t = now()
        back = [start(Ice(cr[0]), Ice(cr[1]) if CONTROL else b, 0 if CONTROL else None) for cr, (_, b) in zip(creds, old)]
        loop.run(16)
        print("before", [video(b, t - 3, t) for _, b in full], json.loads(fleet.admin("london/0", "/v1/status"))["ledgers"])
        for s in range(0, 16): print(s, "admitted", [video(b, t + s, t + s + 1) for _, b in full], "returned", [video(b, t + s, t + s + 1) for _, b in back])
        admitted = [b.heard(t) > 50 for _, b in back]
        return any(it and video(b, t + 6, t + 16) < 60 for it, (_, b) in zip(admitted, back)), f"{len(full)} calls filled the link and the next was refused; those that returned were admitted: {admitted}, refused: {[a.is_refused for a, _ in back]}; video packets a second (of 90) in the last 10 s: earlier {[video(b, t + 6, t + 16) for _, b in full]}, returned {[video(b, t + 6, t + 16) for _, b in back]}; least in a second of the earlier {[min(video(b, t + s / 4, t + s / 4 + 1) for s in range(56)) for _, b in full]}"
main({"returns": returns})
