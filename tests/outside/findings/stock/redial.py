#!/usr/bin/env python3
"""WebRTC parties are refused on a full link, and dial again after 0.5 to 5 s. A client gives up a candidate at its 403, as Chromium does.
The link empties, and they connect. 12 s later one relay is killed. Control: they dial again only after 8 s."""
from rig.stock import *
E = lambda k, d: type(d)(os.environ.get(k, d))
import random
class Dialler:
    def __init__(self, credential):
        self.credential, self.refusals = credential, []; self.dial(); loop.every(0.05, self.review)
    def dial(self):
        p = self.party = Ice(self.credential); handle = p.handle
        def h(data, source, at):
            handle(data, source, at)
            if data[:2] == b"\x01\x11" and source in p.candidates: p.candidates.remove(source); p.answered.pop(source, None); p.select(); self.refusals.append(at)
        p.handle = h; p.take = lambda d, at: len(d) > 30 and p.audio.append(at); p.talk()
    def hears(self): return sum(at > now() - 2 for at in self.party.audio)
    def review(self):
        p = self.party
        if p.is_open and (not p.candidates or now() > p.began + 10 and not p.audio): p.close(); loop.at(now() + (8 if CONTROL else E("RETRY", 0.0) or random.uniform(.5, 5)), self.dial)
def full():
    with Fleet(("london", "paris"), relays=E("RELAYS", 3), flags=("--link-mbps", "8")) as f:
        mint = lambda k: f.call("london", "paris", "--video-kbps", str(k)); filling = []
        for k in 1000, 150:
            while True:
                c = pair(*map(Ice, mint(k)), 90 if k > 500 else 0); filling += c
                if not loop.run(4, lambda: len(c[1].ages) > 5): assert c[0].is_refused; [it.close() for it in c]; filling = filling[:-2]; break
        ds = [Dialler(it) for _ in range(8) for it in mint(200)]; loop.run(3); print("refused", sum(bool(d.refusals) for d in ds), "candidates", len(ds[0].party.names))
        [it.close() for it in filling]; loop.run(45, lambda: all(d.hears() for d in ds)); loop.run(12)
        up = [d for d in ds if d.hears()]; left = [[d.party.names[c] for c in d.party.candidates] for d in up]
        print(len(up), "of", len(ds), "connected; (edge, candidates left):", [(d.party.edge(), len(it), it if len(it) < 5 else "") for d, it in zip(up, left)])
        worst = min(up, key=lambda d: len(d.party.candidates)); victim = worst.party.edge(); t = now(); f.kill(victim); loop.run(6)
        def gap(d): times = [t] + [x for x in d.party.audio if x > t] + [now()]; return round(max(b - a for a, b in zip(times, times[1:])), 2)
        gaps = list(map(gap, up)); return max(gaps) > 1 or len(up) < len(ds), f"{victim} killed: gaps {gaps}"
main({"full": full})
