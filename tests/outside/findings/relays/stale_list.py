#!/usr/bin/env python3
"""London's link is full, so no new call may be admitted.
heal-kill: London's leader is cut off from its siblings for 6 s (WAY: both, in, out). GAP s after that has healed, it is killed. Control: it is only killed.
heal-cut:  the same, but it is cut off again.
slow:      the first in rank is restarted. GAP s later, all that its stand-in sends it takes MS more. Control: nothing is slow."""
from rig.wan import *
E = lambda k, d: type(d)(os.environ.get(k, d)); CASE = WORDS[0]
def story():
    f = Wan(["london"] * E("SIZE", 3) + ["paris"] * 2, "--link-mbps", 8, ms=lambda a, b: 30); time.sleep(5); L = f.at("london")
    def new(**k):
        a, b = f.call("london", "paris", mint=["--video-kbps", 1000], options_b=["--video-kbps", 0], **k); a.sizes[VIDEO] = 1200; return a, b
    first = []
    while answer(c := new()) == "admitted": first.append(c)
    tries = [new(start=(False, False)) for _ in range(16)]
    leaders = lambda: [x for x in L if (f.ask(x) or {}).get("leader")]
    top = f.leader("london"); rest = [x for x in L if x != top]; way = E("WAY", "in"); time.sleep(2)
    cut = lambda: f.cut(*((rest, [top]) if way == "in" else ([top], rest)), both=way == "both")
    if CASE == "slow":
        f.signal(top, 15); f.relays[top].wait(); time.sleep(.8); f.start(top); time.sleep(E("GAP", 2.0))
        CONTROL or f.set(leaders()[-1:] if top not in leaders() else [x for x in leaders() if x != top], [top], ms=E("MS", 900))
    else:
        if not CONTROL: heal = cut(); time.sleep(6); heal()
        time.sleep(E("GAP", 0.3)); f.kill(top) if CASE == "heal-kill" else cut()
    since = time.time(); seen = []
    for c in tries: [p.start() for p in c]; time.sleep(0.25); seen.append("".join(x[-1] for x in leaders()))
    time.sleep(8); more = [c for c in tries if c[0].got("admitted")]
    video = lambda cs: [round(b.hears(time.time() - 3, VIDEO) * 9.6 / 3) for _, b in cs]
    say(top, "leaders", seen, "edges", [a.edge() for a, _ in first])
    return more, f"{len(first)} calls filled the link, and {len(more)} more were admitted, after {[round(a.got('admitted')[0]['at'] - since, 1) for a, _ in more]} s; video of the first {video(first)} kbit/s (lowest rates {[min([e['video_kbps'] for e in a.got('rate', since=since)] + [a.kbps]) for a, _ in first]}), of the new {video(more)}"
main(story)
