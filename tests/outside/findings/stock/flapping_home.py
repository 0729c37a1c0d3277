#!/usr/bin/env python3
"""New calls whose London party can reach only Paris, with links nearly empty, while London is in trouble. Each must be admitted. Run it in `isolated`. OLD=program runs London on that."""
from rig.stock import *
from rig import stock as rig
def nft(s): subprocess.run(["nft","-f","-"],input=s,text=True,check=True)
def away(p, site="paris"):
    p.send = lambda d, to, s=p.send: p.names[to].startswith(site) and s(d, to); return p
class F(Fleet):
    def launch(self, n):
        was = rig.MESHLINE
        if n.startswith("london"): rig.MESHLINE = os.environ.get("OLD", was)
        super().launch(n); rig.MESHLINE = was
def story(kind):
    with F(("london","paris","rome"), relays=2) as f:
        ips = lambda s: "{" + ",".join(v for k, v in f.hosts.items() if k.split("/")[0] in s) + "}"
        rule = lambda a, b, x="": nft(f"add table ip t\nadd chain ip t c {{ type filter hook input priority 0; }}\nadd rule ip t c ip saddr {ips(a)} ip daddr {ips(b)} {x} drop\n")
        creds = [f.call("london", "paris", "--video-kbps", "300") for _ in range(24)]; L = ["london/0", "london/1"]
        bg = connected(pair(*map(Ice, f.call("london", "paris", "--video-kbps", "1000")), 90)); loop.run(2)
        sig = lambda s: [f.processes[n].send_signal(s) for n in L]
        if CONTROL: pass
        elif kind == "dark": [f.kill(n) for n in L]
        elif kind == "restart": [f.kill(n) for n in L]; loop.at(now() + 2, lambda: [f.launch(n) for n in L])
        elif kind == "term": sig(signal.SIGTERM)
        elif kind == "slow": loop.every(0.3, lambda: (sig(signal.SIGSTOP), loop.at(now() + 0.26, lambda: sig(signal.SIGCONT))))
        elif kind == "cut": rule(["london"], ["paris"]); rule(["paris"], ["london"])
        elif kind == "oneway": rule(["london"], ["paris"])
        elif kind == "lossy": rule(["london"], ["paris", "rome"], "numgen random mod 100 < 25")
        elif kind == "narrow": rule(["london"], ["paris"], "limit rate over 60 kbytes/second burst 8 kbytes")
        out = []
        for a, b in creds:
            c = pair(away(Ice(a)), Ice(b)); t = now(); loop.run(0.5); i = len(out); out.append(None)
            def judge(c=c, i=i, t=t): out[i] = "R" if any(p.is_refused for p in c) else round(c[1].ages[0][0] - t, 1) if c[1].ages else "-"; [p.close() for p in c]
            loop.at(t + 5, judge)
        loop.run(5)
        return any(isinstance(x, str) for x in out), f"{kind}: first heard after, or Refused: {out}"
main({k: lambda k=k: story(k) for k in "none dark restart term slow cut oneway lossy narrow".split()})
