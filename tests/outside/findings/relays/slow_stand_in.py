#!/usr/bin/env python3
"""London's link is full. All that its second relay in rank sends takes 450 ms longer. The first is killed, and is back 3 s later. The control has no slow relay."""
from rig.wan import *
def story():
    f = Wan(["london"] * 3 + ["paris"] * 2, "--link-mbps", 8); time.sleep(1)
    top = f.leader("london"); f.signal(top, signal.SIGSTOP), time.sleep(1.2)
    second = next(it for it in f.at("london") if it != top and f.ask(it)["leader"]); f.signal(top, signal.SIGCONT), time.sleep(7)
    call = lambda test, **k: f.call("london", "paris", mint=["--video-kbps", 1000], options_b=["--video-kbps", 0], where=lambda a, b: test(a[0]["name"]), **k)
    first = [call(lambda it: it not in (top, second)) for _ in range(5)]
    if {answer(it) for it in first} != {"admitted"}: raise SetUp("not admitted")
    later = [call(lambda it: it == top, start=(False, False)) for _ in range(14)]
    for to in f.n: f.set([second], [to], ms=int(next((it for it in WORDS if it.isdigit()), 450)) * (not CONTROL) + f.between("london", site(to)))
    time.sleep(4)
    if "pause" in WORDS: f.signal(top, signal.SIGSTOP), time.sleep(3), f.signal(top, signal.SIGCONT), time.sleep(2)
    elif "term" in WORDS: f.signal(top, signal.SIGTERM), f.relays[top].wait(), time.sleep(7), f.start(top), time.sleep(2)
    else: f.kill(top), time.sleep(3), f.start(top), time.sleep(2)
    seen = []
    for a, b in later: a.start(), b.start(), time.sleep(.4), seen.append("".join(it[-1] for it in f.at("london") if (f.ask(it) or {}).get("leader")))
    say("leaders", seen); say(said := [answer(it, 7) for it in later]); time.sleep(6)
    return "admitted" in said, f"5 calls filled the link, and {said.count('admitted')} more were admitted; rates {[a.kbps for a, _ in first + later if a.got('admitted')]}"
main(story)
