#!/usr/bin/env python3
"""chaos.py WORLD SEED SECONDS [OVERLAP]: calls, messages and rate changes under random faults, with a checker."""
import random, sys
from rig.wan import *
world, seed, seconds = WORDS[0], int(WORDS[1]), int(WORDS[2])
overlap = int(WORDS[3]) if len(WORDS) > 3 else 1
R = random.Random(seed)

def story():
    names = ["sa", "sb", "sc", "sd", "se", "sf"][: {"mesh": 4, "big": 3}.get(world, 6)]
    links = {"ring": list(zip(names, names[1:] + names[:1])), "hubs": [(a, b) for a in names[:2] for b in names[2:]] + [("sa", "sb")]}.get(world)
    D = {frozenset(p): R.choice([5, 10, 15, 25] if links else [8, 20, 45, 70]) for p in itertools.combinations(names, 2)}
    hosts = [f"{s} lanes={l}" for s in names for l in [R.choice([1, 1, 2, 3])] for _ in range(R.choice([5, 6, 2] if world == "big" else [1, 2, 2, 3]))]
    f = Wan(hosts, ms=lambda a, b: D[frozenset((a, b))], links=links, mbps=100)
    links = links or list(itertools.combinations(names, 2))
    say(hosts, {tuple(k): D[frozenset(k)] for k in links})
    def place(): return f.call(R.choice(names), R.choice(names), mint=["--video-kbps", 200], video_size=600)
    calls = [place() for _ in range(6)]
    say([(c[0].name, c[0].home, c[1].home, answer(c)) for c in calls])
    bad = []
    def flag(*w): bad.append(w); say("!!!", *w)
    def fault():
        kind = R.choice("kill kill term pause pause cutall cutrel deaf mute link link oneway pair site sitecut sitepause lossy".split() if "more" not in WORDS else "callers up down sibdeaf sibmute sibs farcut farone kill term pause site link".split())
        r, (a, b) = R.choice([R.choice(list(f.n)), R.choice(R.choice(calls)).edge()]), R.sample(R.choice(links), 2)
        everyone, P = list(f.n), [p for p in rig.parties if p.process and p.process.poll() is None]
        def down(rs, sig):
            rs = [x for x in rs if x not in busy]; busy.update(rs)
            [f.signal(x, sig) for x in rs]
            def up():
                for x in rs:
                    f.signal(x, signal.SIGCONT) if sig == signal.SIGSTOP else (f.relays[x].wait(), f.start(x))
                    busy.discard(x)
            return up
        sibs = [x for x in f.at(site(r)) if x != r]
        if kind == "callers": return kind, r, f.cut([r], P)
        if kind == "up": return kind, r, f.cut(P, [r], False)
        if kind == "down": return kind, r, f.cut([r], P, False)
        if kind == "sibs": return kind, r, f.cut(sibs, [r])
        if kind == "sibdeaf": return kind, r, f.cut(sibs, [r], False)
        if kind == "sibmute": return kind, r, f.cut([r], sibs, False)
        if kind == "farcut": return kind, r, f.cut([r], [x for x in everyone if site(x) != site(r)])
        if kind == "farone": return kind, r, f.cut(*R.sample([[r], [x for x in everyone if site(x) != site(r)]], 2), False)
        if kind == "kill": return kind, r, down([r], 9)
        if kind == "term": return kind, r, down([r], 15)
        if kind == "pause": return kind, r, down([r], signal.SIGSTOP)
        if kind == "site": return kind, site(r), down(f.at(site(r)), 9)
        if kind == "sitepause": return kind, site(r), down(f.at(site(r)), signal.SIGSTOP)
        if kind == "cutall": return kind, r, f.cut([r], everyone + P)
        if kind == "cutrel": return kind, r, f.cut([r], everyone)
        if kind == "deaf": return kind, r, f.cut(everyone + P * R.randrange(2), [r], False)
        if kind == "mute": return kind, r, f.cut([r], everyone + P * R.randrange(2), False)
        if kind == "link": return kind, (a, b), f.cut(f.at(a), f.at(b))
        if kind == "oneway": return kind, (a, b), f.cut(f.at(a), f.at(b), False)
        if kind == "lossy": return kind, (a, b), f.cut(f.at(a), f.at(b), loss=R.choice([10, 25]))
        if kind == "sitecut": return kind, site(r), f.cut(f.at(site(r)), [x for x in everyone if site(x) != site(r)], R.random() < .6)
        o = R.choice(everyone); return kind, (r, o), f.cut([r], [o])
    busy, end = set(), time.time() + seconds
    def talk():
        while True:
            for c in list(calls):
                for p in c:
                    p.n = getattr(p, "n", 0) + 1
                    try: p.tell(send=f"{p.id}:{p.n}")
                    except OSError: pass
            time.sleep(0.7)
    rig.threading.Thread(target=talk, daemon=True).start()
    time.sleep(3)
    if "standing" in WORDS:  # One relay and one link stay down throughout.
        r, (a, b) = R.choice([x for x in f.n if len(f.at(site(x))) > 1]), R.choice(links)
        f.kill(r), busy.add(r), f.relays.pop(r), time.sleep(5)
        standing = lambda: f.cut(f.at(a), f.at(b))
        standing(), say("standing", r, a, b), time.sleep(8)
    else:
        standing = lambda: None
    while time.time() < end:
        ring = f.call(R.choice(names), R.choice(names), mint=["--video-kbps", 200], video_size=600, start=(True, False))
        "more" in WORDS and [c[0].tell(video_kbps=100) for c in calls]
        time.sleep(0.7)
        t0, undo, what = time.time(), [], []
        for _ in range(R.randint(1, overlap)):
            k, who, u = fault(); undo.append(u); what.append((k, who)); time.sleep(R.choice([0.05, 0.3, 1.5]))
        hold = R.choice([0.2, 0.6, 1.2, 2.5, 5, 7, 11]); say(what, hold)
        asks = [(p, time.time()) for c in calls for p in c[:1] if "more" in WORDS]
        [p.tell(video_kbps=200) for p, _ in asks]
        time.sleep(hold / 2)
        new = place(); joins = R.random() < .5
        joins and ring[1].start()
        time.sleep(hold / 2)
        R.shuffle(undo); [u() for u in undo]; standing()
        t1 = time.time(); time.sleep(7)
        joins or ring[1].start()
        after = place()
        for label, c in ("during", new), ("ringing", ring), ("after", after):
            a = answer(c, 8)
            if a != "admitted":
                if a == "capacity" and label != "after" and {k for k, _ in what} & {"farcut", "farone", "cutrel", "mute", "deaf", "sitecut"}: continue  # Known: relays 3.
                flag(label, c[0].home, c[1].home, a, what); [p.show() for p in c]
        time.sleep(1.5); t2 = time.time()
        for p, at in asks:
            said = [e["event"] for e in p.got("video_granted", "video_refused", since=at)]
            if said != ["video_granted"]:
                flag("increase", p.name, p.home, p.other.home, said, what); p.tell(video_kbps=200); time.sleep(1)
        for c in calls + [new, ring, after]:
            for p in c:
                if not p.got("admitted"): continue
                g = p.gap(t0 if c in calls else max(p.got("admitted")[0]["at"], (p.other.got("admitted") or p.got("admitted"))[0]["at"]))
                gv = p.gap(t0, VIDEO) if c in calls else 0
                if (max(g, gv) > 1 and len(what) == 1) or p.gap(t2 - 1) > .5 or p.kbps != 200:
                    flag(p.name, p.other.home, "->", p.home, "gap", g, gv, "now", p.gap(t2 - 1), "kbps", p.kbps, what); p.show(t0, ("quality", "control", "acked", "delivered")); p.other.show(t0, ("quality", "control", "acked", "delivered"))
        old = calls.pop(0) if answer(after, 0) == "admitted" else None
        if old: calls.append(after)
        for c in [new, ring, old or after]:
            for p in c:
                p.is_muted = True
                try: p.tell(hangup=True)
                except OSError: pass
    time.sleep(15)
    for c in calls:
        for p in c:
            e = p.got("admitted", "route")[-1]
            if site(e["edge"]) != p.home or not e["standby"] or not e["backup"] and len(e["path"]) > 1: flag("placement", p.name, p.home, e)
    for c in calls:
        for p in c:
            try: p.tell(hangup=True)
            except OSError: pass
    time.sleep(8)
    say("ledgers", [(r, l) for r in f.relays for l in f.ask(r)["ledgers"]])
    for p in rig.parties:
        for m in (0, 1):
            ns = [n for _, _, n in p.heard[m]]
            if len(ns) != len(set(ns)): flag("duplicate", p.name)
            if any(at - s > .402 for at, s, _ in p.heard[m]): flag("late", p.name, max(at - s for at, s, _ in p.heard[m]))
        if p.strange: flag("strange", p.name)
        got = [e["body"] for e in p.got("control")]
        if got != [f"{p.other.id}:{n + 1}" for n in range(len(got))]: flag("order", p.name)
        if p.got("ended") and len(got) < max([e["seq"] for e in p.other.got("acked")] or [0]): flag("lost mail", p.name, p.got("ended"))
        if p.got("ended") and not p.got("ended")[0]["settled"] or p.got("error"): flag("end", p.name, p.got("ended", "error"))
    for r, pr in f.relays.items():
        if pr.poll() is not None or "panic" in open(f.folder(r) + "/log").read(): flag("crash", r)
    return bad, f"{len(bad)} flags"
main(story)
