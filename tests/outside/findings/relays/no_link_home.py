#!/usr/bin/env python3
"""A was guessed to be in Frankfurt, a hub, and measures that it is in Vienna, whose only relay then dies. Prague is nearest to it,
and the directory has no link between those two. In the control it has one."""
from rig.wan import *

def guess():
    links = [("frankfurt", "vienna"), ("frankfurt", "prague"), ("frankfurt", "zlondon"), ("vienna", "zlondon"), ("prague", "zlondon")] + [("vienna", "prague")] * CONTROL
    ms = lambda a, b: 4 if {a, b} == {"vienna", "prague"} else 25 if "zlondon" in (a, b) else 12
    f = Wan(["frankfurt", "frankfurt", "vienna at=50,0.5", "prague at=50,0.4", "zlondon at=50,9", "zlondon at=50,9"], links=links, ms=ms)
    calls = []
    for _ in range(4):
        mint = lambda: f.mint("frankfurt", "zlondon", "--video-kbps", 500)
        files = next(it for it in (mint() for _ in range(200)) if {"vienna/0", "prague/0"} <= {edge["name"] for edge in json.load(open(it[0]))["edges"]})
        a, b = (f.party(file, home, video_size=1200) for file, home in zip(files, ("vienna", "zlondon")))
        a.other, b.other = b, a
        calls.append((a, b))
    say([answer(it) for it in calls]), time.sleep(4), say([(a.edge(), a.kbps, b.kbps) for a, b in calls])
    f.kill("vienna/0"), time.sleep(30)
    return min(it.kbps for call in calls for it in call) < 500, f"30 s later, in an empty fleet: {[(a.edge(), a.kbps, b.kbps) for a, b in calls]}"

main(guess)
