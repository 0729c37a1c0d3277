#!/usr/bin/env python3
"""London's link is full. Its relays are replaced one by one (SIGTERM, start, /readyz) while new calls are tried: none may be admitted.
up: old to new. back: new to old. crash: the second in rank is new, and the first (old) is killed and restarted.
The control does the same with the new program alone (`old`: with the old one alone)."""
from mixed import *

def story():
    before, after = (NEW, OLD) if "back" in WORDS else (OLD, NEW)
    before, after = (NEW, NEW) if CONTROL else (OLD, OLD) if "old" in WORDS else (before, after)
    f = Mixed(["london"] * 3 + ["paris"] * 2, before, "--link-mbps", 8)
    top, second = f.ranks("london")
    third = next(it for it in f.at("london") if it not in (top, second))
    say("rank", top, second, third)
    mint = lambda: f.mint("london", "paris", "--video-kbps", 1000)
    first = []
    while len(first) < 8:
        call = pair(mint()); until(lambda: call.got("admitted", "refused"), 12, "an answer")
        if call.got("refused"): break
        first.append(call)
    files = [mint() for _ in range(24)]
    say(len(first), "fill the link", [it.edge() for it in first], video(first, 2))
    for name in [second] * ("back" not in WORDS):
        f.replace(name, after), time.sleep(7)
    since = time.time()
    if "crash" in WORDS:
        f.kill(top), time.sleep(2), f.start(top)
    else:
        f.replace(top, after)
    calls, seen = [], []
    for it in files:
        calls.append(pair(it)); time.sleep(0.3)
        seen.append("+".join(x[-1] for x in f.leaders("london")))
    say("leaders", seen)
    time.sleep(3)
    say([outcome(it) for it in calls])
    more = [it for it in calls if it.got("admitted")]
    say("edges", [it.edge() for it in first + more])
    for _ in range(3):
        say("video", got := video(first + more, 3), "rates", [it.kbps for it in first + more])
    say("gaps", [(it.other.gap(since), it.other.gap(since, VIDEO)) for it in first], f.ask(top)["ledgers"])
    return more, f"{len(first)} calls filled the link, and {len(more)} more were admitted; the first then got {got[:len(first)]} kbit/s"
main(story)
