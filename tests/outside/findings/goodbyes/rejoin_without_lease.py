#!/usr/bin/env python3
"""A party of an admitted call is killed and joins again without state, while its home site is `cut` off from the other relays, is `dark`
(the control), has just woken from a `pause`, or drains (`term`). It reaches every relay throughout."""
from world import *
def story():
    lone = "lone" in WORDS
    w = World(["london"] * 3 + ["paris"] * (2 - lone) + ["berlin"]); time.sleep(3); paris = w.at("paris")
    seats = [w.new_call(sites=("paris", "london"))[1] for _ in range(6)]; calls = [[Run(x) for x in it] for it in seats]
    until(lambda: all(x.saw("admitted") for c in calls for x in c), 20, "calls"); time.sleep(1)
    if CONTROL: w.kill(*paris); time.sleep(6)
    elif "cut" in WORDS: w.cut(paris, [x for x in w.n if x not in paris]); time.sleep(6)
    elif "pause" in WORDS: [w.signal(x, signal.SIGSTOP) for x in paris]; time.sleep(2); threading.Timer(.45, lambda: [w.signal(x, signal.SIGCONT) for x in paris]).start()
    elif "term" in WORDS: [w.relays[x].terminate() for x in paris]
    say("edges", [c[0].saw("admitted", "route")[-1]["edge"] for c in calls])
    for c, it in zip(calls, seats): c[0].kill(); c[0] = Run(it[0]); time.sleep(.07)
    time.sleep(25)
    for a, b in calls: say("A:", a.brief(), "| B:", b.brief())
    n = sum(bool(a.saw("refused")) for a, _ in calls)
    return n, f"{n} of 6 were refused; the other parties: {[(b.ended() or {}).get('reason', 'in the call') for _, b in calls]}"
main(story)
