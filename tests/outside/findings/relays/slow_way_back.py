#!/usr/bin/env python3
"""A link takes 180 ms from A to B, and 410 ms back. In the control the same link has the parties swapped."""
from rig.wan import *

def story():
    f = Wan(["london", "london", "tokyo", "tokyo"], ms=lambda a, b: 180 if a == "london" else 410)
    time.sleep(8), say([(it["from"], it["to"], it["delay_ms"]) for it in f.ask("london/0", "/v1/links")])
    calls = [f.call(*["london", "tokyo"][:: -1 if CONTROL else 1]) for _ in range(4)]
    said = [answer(it, 20) for it in calls]
    since = time.time(); time.sleep(10)
    heard = [(a.hears(since), b.hears(since)) for a, b in calls]
    "-v" in WORDS and [it.show() for it in calls[0]]
    return any(s == "admitted" and min(h) < 50 for s, h in zip(said, heard)), f"{said}; of 500 packets, A and B heard {heard}"
main(story)
