#!/usr/bin/env python3
"""`meshline connect` parties. Video goes only from London to Paris, on a link of 8 Mbit/s. One London party can't reach its home for its first BLOCK s (default: throughout), so it waits at Paris. Run it in `isolated`.
stale: the link is full when it dials, and empty when the other party joins. It must be admitted. Control: the link is empty when it dials.
fills: the link is empty when it dials, and full when the other party joins. It must be refused. Control: it dials when the link is already full."""
from rig.stock import *
import threading
ports = itertools.count(20000, 4); BLOCK = float(os.environ.get("BLOCK", 1000))
def nft(s): subprocess.run(["nft","-f","-"],input=s,text=True,check=True)
class P:
    def __init__(s, f, cred, kbps, gid=None):
        n = s.n = next(ports); json.dump(cred, open(path := f"{f.folder}/{n}.json", "w")); s.ev = []
        s.p = subprocess.Popen([MESHLINE, "connect", path, *f"--audio-in {n} --audio-out {n+1} --video-in {n+2} --video-out {n+3} --video-kbps {kbps} --linger 1".split()], stdin=-1, stdout=-1, stderr=-3); f.children.append(s.p)
        threading.Thread(target=lambda: [s.ev.append(json.loads(l)) for l in s.p.stdout], daemon=True).start()
    def fate(s): return next((e for e in s.ev if e["event"] in ("admitted", "refused")), None)
    def ok(s): return s.fate() and s.fate()["event"] == "admitted"
def story(stale):
    with Fleet(relays=2, flags=("--link-mbps", "8")) as f:
        mint = lambda: f.call("london", "paris", "--video-kbps", "1000")
        ledger = lambda: {s: [it["primary_mbps"] for n in (s + "/0", s + "/1") for it in json.loads(f.admin(n, "/v1/status"))["ledgers"] or [] if it["to"]] for s in ("london", "paris")}
        full = []
        def fill():
            for _ in range(12):
                a, b = mint(); c = P(f, a, 1000), P(f, b, 0); loop.run(5, c[0].fate)
                if not c[0].ok(): return loop.run(3)
                full.append(c)
            assert 0
        def empty(): [p.p.stdin.close() for c in full for p in c]; loop.run(8)
        def dial():
            # Its credential names other addresses for London, which are passed on to it once the block ends.
            a, b = mint()
            if BLOCK >= 1000: a["edges"] = [e for e in a["edges"] if e["name"].startswith("paris")]
            else:
                used = [int(l.split()[1].split(":")[1], 16) for l in open("/proc/net/udp").readlines()[1:]]
                nft("add table ip t\nadd chain ip t c { type filter hook input priority 0; }\nadd rule ip t c ip saddr 127.0.0.1 ip daddr {%s,%s} udp sport != {%s} drop\nadd rule ip t c ip daddr {%s,%s} tcp dport 7443 drop\n" % (f.hosts["london/0"], f.hosts["london/1"], ",".join(map(str, set(used))), f.hosts["london/0"], f.hosts["london/1"]))
                loop.at(now() + BLOCK, lambda: nft("delete table ip t\n"))
            p = P(f, a, 1000); loop.run(4); return p, b
        if stale:
            fill(); CONTROL and empty(); l0 = ledger(); a, b = dial(); CONTROL or empty()
        else:
            CONTROL and fill(); l0 = ledger(); a, b = dial(); CONTROL or fill()
        loop.run(float(os.environ.get("RING", 3))); l1, early = ledger(), a.fate(); b = P(f, b, 0); loop.run(8, a.fate); loop.run(3)
        return bool(a.ok()) != stale, f"ledgers when it dialled {l0}, when the other joined {l1}, after {ledger()}; before that {early}; then {a.fate()} {b.fate()}"
main({"stale": lambda: story(True), "fills": lambda: story(False)})
