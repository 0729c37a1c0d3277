#!/usr/bin/env python3
"""Twenty callers ring, with their invitations acknowledged. Then `all` relays are restarted, or their `site`'s, or all `pause` for 3 s. The fleet is empty.
The control has no fault. Afterwards the other parties answer."""
from world import *
def story():
    w = World(os.environ.get("HOSTS", "london,london,paris,paris").split(",")); time.sleep(3)
    seats = [w.new_call()[1] for _ in range(20)]; As = [Run(a) for a, _ in seats]; [it.send("ring") for it in As]
    until(lambda: all(it.last() for it in As), 20, "acknowledgements"); down = w.at("london") if "site" in WORDS else list(w.n)
    for _ in range(3 * (not CONTROL)):
        if "pause" in WORDS: [w.signal(x, signal.SIGSTOP) for x in down]; time.sleep(3); [w.signal(x, signal.SIGCONT) for x in down]
        else: w.kill(*down); time.sleep(1); [(w.start(x), time.sleep(1.3 * ("staggered" in WORDS))) for x in down]
        until(w.is_up, 40, "the fleet"); time.sleep(2); say("refused so far:", sum(bool(it.saw("refused")) for it in As))
    Bs = [Run(b) for _, b in seats]; until(lambda: all(it.saw("admitted", "refused") for it in Bs), 10)
    bad = [(a, b) for a, b in zip(As, Bs) if not b.saw("admitted")]
    for a, b in bad[:2]: say("A:", a.brief(), "| B:", b.brief())
    return bad, f"{len(bad)} of 20 calls were refused"
main(story)
