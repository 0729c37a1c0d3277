#!/usr/bin/env python3
"""A WebRTC client gives up a candidate at its 403, as Chromium does. When it has none left, or has not connected in 5 s, its app dials again RETRY s later, from a new socket.
heir: Eve is denied, and 1 s later Ada dials that leg with her own credential. Control: she waits 8 s.
full: calls are refused on a full link, which then empties. Control: they dial again only after 8 s."""
from rig.stock import *
E = lambda k, d: type(d)(os.environ.get(k, d))
class Dialler:
    def __init__(self, credential, retry):
        self.credential, self.retry, self.refusals, self.other = credential, retry, [], None
        self.dial(); loop.every(0.05, self.review)
    def dial(self):
        p = self.party = Ice(self.credential); handle = p.handle
        def h(data, source, at):
            handle(data, source, at)
            if data[:2] == b"\x01\x11" and source in p.candidates: p.candidates.remove(source); p.answered.pop(source, None); p.select(); self.refusals.append(at)
        p.handle = h; p.take = lambda d, at: len(d) > 30 and p.audio.append(at); p.talk()
    def hears(self): return sum(at > now() - 2 for at in self.party.audio)
    def review(self):
        p = self.party
        if p.is_open and (not p.candidates or now() > p.began + 5 and not p.audio): p.close(); loop.at(now() + self.retry, self.dial)
def verdict(ds, t):
    lost = sum(not d.hears() for d in ds)
    return lost, f"of {len(ds)} parties {lost} are still not connected {now() - t:.0f} s later; their last 403 came after {[round(max(d.refusals, default=t) - t) for d in ds]} s"
def heir():
    with Fleet(["london", "paris", "rome"], relays=E("RELAYS", 3)) as f:
        mint = lambda n, site, user: f.call(site, "paris", "--call", f"call{n}", "--users", user, f"bob{n}")
        olds = [pair(*map(Ice, mint(n, "london", "eve"))) for n in range(6)]; connected(sum(olds, []))
        creds = [mint(n, E("HOME_SITE", "rome"), f"ada{n}")[0] for n in range(6)]; loop.run(3)
        f.run("deny", "--user", "eve", "--wait"); t = now(); loop.run(8 if CONTROL else 1); [eve.close() for eve, _ in olds]
        ds = [Dialler(it, E("RETRY", 2.0)) for it in creds]; loop.run(45)
        return verdict(ds, t)
def full():
    with Fleet(relays=E("RELAYS", 3), flags=("--link-mbps", "8")) as f:
        mint = lambda: f.call("london", "paris", "--video-kbps", "1000"); filling = []
        while True:
            c = pair(*map(Ice, mint()), 90); filling += c
            if not loop.run(6, lambda: len(c[1].ages) > 25): assert c[0].is_refused; break
        ds = [Dialler(it, 8 if CONTROL else E("RETRY", 2.0)) for _ in range(3) for it in mint()]; loop.run(6); assert all(d.refusals for d in ds)
        [it.close() for it in filling]; loop.run(25); t = now(); loop.run(40)
        connected(pair(*map(Ice, mint())))
        return verdict(ds, t)
main({"heir": heir, "full": full})
