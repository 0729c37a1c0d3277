"""Random calls. Words: cell|file|doubt|wipe, SEED, then any of: mixed (parties upgrade from $BEFORE), expire, relays, upgrade (the fleet too), deny."""
from rig.clocks import *
import random
MODE, SEED = WORDS[0], int(WORDS[1]); has = WORDS.__contains__
T = 30
class Side:
    def __init__(s, file, r):
        s.file, s.r, s.lives, s.n = file, r, [], 0
        s.state, s.old = r.random() < .6, has("mixed") and r.random() < .7
        s.p = None
    def start(s):
        if s.p: s.p.kill(); time.sleep(.3)
        s.old = s.old and (not s.lives or s.r.random() < .6)
        s.p = Party(s.file, "--linger", 25, state=s.state, program=OLD if s.old else None); s.p.said = []; s.p.old = s.old; s.p.born = time.time()
        s.lives.append(s.p)
    def say(s):
        s.n += 1; body = f"{s.n}:" + "x" * s.r.choice([0, 0, 0, 3000]); s.p.said.append(s.n); s.p.say(body)
    def named(s, kind):
        out, by = [], {}
        for p in s.lives:
            base = (p.saw("resumed") or [{"sent": 0}])[0]["sent"]
            if not s.state: by = {}
            if p.events: by |= {base + 1 + i: n for i, n in enumerate(p.said)}
            out += [(by.get(e["seq"]), e["at"]) for e in p.saw(kind)]
        return out
    def got(s): return [(int(e["body"].split(":")[0]), e["at"], i) for i, p in enumerate(s.lives) for e in p.saw("control")]
    def errors(s): return {m[:60] for p in s.lives for m in p.errors()}
def call(f, k):
    r = random.Random(SEED * 1000 + k); files = f.mint(*["--pages"] * has("pages"), "--valid-s", r.choice([8, 15]) if has("expire") else 3600)
    S = [Side(x, r) for x in files]; end = time.time() + T; bad = []; hung = False
    S[0].start(); S[0].say(); time.sleep(r.choice([0, 3])); S[1].start(); time.sleep(1.5)
    while time.time() < end:
        s, x = r.choice(S), r.random()
        if x < .6: [s.say() for _ in range(r.choice([1, 1, 6]))]
        elif x < .75: s.start()
        elif x < .82: s.p.kill()
        elif x < .87 and s.p.process.poll() is None: s.p.pause(); time.sleep(r.choice([.5, 2, 4])); s.p.wake()
        elif x < .88: s.p.tell(hangup=True); hung = True
        elif x < .89 and has("deny"):
            with lock2: subprocess.run([MESHLINE, "deny", "--call", json.load(open(s.file))["call"]], cwd=f.dir, capture_output=True); hung = True
        time.sleep(r.random() ** 2 * 1.5)
    calm.wait()
    for s in S:
        if s.p.process.poll() is not None: s.start()
    time.sleep(6)
    if not any(s.p.ended() for s in S) and not hung:
        for s in S: s.say()
        if not until(lambda: all(s.n in [n for n, _ in s.named("acked")] or s.p.ended() or any("out of date" in e for e in s.errors()) for s in S), 25): bad.append("stall")
    r.shuffle(S); S[0].p.tell(hangup=True)
    if not S[0].p.ended(40): bad.append("no end")
    if not S[1].p.ended(30 if has("pages") else 10): bad += ["peer no end"] * (not has("expire")); S[1].p.hang_up(40)
    for s in S:
        if not (s.p.ended() or {}).get("settled"):
            if MODE in ("cell",) and not has("expire"): bad.append("unsettled")
            s.old = False; s.start(); s.p.ended(8) or s.p.hang_up(30)
    total = 0
    for s, o in (S, S[::-1]):
        got = o.got(); first = {}
        for n, at, i in got: first.setdefault(n, at)
        acked = {n for n, _ in s.named("acked")} - {None}; total += len(acked)
        if (lost := acked - set(first)) and MODE != "wipe": bad.append(f"lost {sorted(lost)}")
        if (x := [n for n, at in s.named("delivered") if n and first.get(n, 1e99) > at + .5]): bad.append(f"false delivered {x}")
        order = [n for n in first if n in acked]
        if order != sorted(order): bad.append(f"order {order}")
        seen, rep = set(), {}
        for n, at, i in got:
            if n in seen: rep.setdefault(i, []).append(n)
            seen.add(n)
        if rep and (o.state or MODE in ("cell", "doubt") and max(map(len, rep.values())) > 1): bad.append(f"repeats {rep}")
        for p in o.lives:
            if (p.ended() or {}).get("settled") and (x := [n for n in acked if first.get(n, 1e99) > p.saw("ended")[0]["at"] + .1]): bad.append(f"settled without {x}")
        if MODE in ("cell", "doubt") and any("out of date" in e for e in s.errors()): bad.append("stale")
    if bad: say(k, bad, *[f"\n   {s.file[-6]} state={s.state} old={p.old} t={p.born-began:.1f} said={p.said[:1]}..{p.said[-1:]} {brief(p)[-420:]}" for s in S for p in s.lives[-5:]])
    return total, bool(bad)
calm, lock2 = threading.Event(), threading.Lock()
def faults(f):
    r = random.Random(SEED); time.sleep(10)
    if MODE in ("doubt", "wipe"):
        f.kill(*f.stores); time.sleep(11)
        for name in f.stores * (MODE == "wipe"): shutil.rmtree(f.folder(name) + "/data"); os.remove(f.folder(name) + "/served")
        for name in f.stores * (MODE == "doubt"): open(f.folder(name) + "/data/lost", "w").close()
        f.start(*f.stores); until(f.is_ready, 40)
    if has("relays") or has("upgrade"):
        f.env.pop("program", None)
        for name in f.stores * has("upgrade") + f.relays: f.kill(name); f.start(name); until(f.is_ready, 30); time.sleep(1)
    calm.set()
def story():
    f = Fleet([site + " tcp=8443 web=ws://{ip}:8443" for site in ("london", "london", "paris", "paris")], cell=MODE != "file", start=False)
    if has("upgrade"): f.env["program"] = OLD
    f.up(); threading.Thread(target=faults, args=[f], daemon=True).start()
    out = together(lambda k: call(f, k), range(4 if has("pages") else 14))
    return any(b for _, b in out), f"{sum(t for t, _ in out)} acknowledged, {sum(b for _, b in out)} of {len(out)} calls flagged"
main(story)
