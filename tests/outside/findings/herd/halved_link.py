"""halved_link.py CASE [--control]: a link is halved under two full edges, and it has two idle ways round.

Real relays, whose lanes are pinned and filled until they refuse calls. It needs seven quiet cores, and takes a minute or two.
  webrtc    WebRTC calls, a quarter with video. At least 95% must stay usable. A noisy host has left only 60 to 83%
            with no fault, so run the control beside it
  library   the library's audio calls. Over 99% must stay usable, and there may be at most 0.75 changes of path for each call
Two valid runs must agree, since a host that slows a full lane can spoil one by itself. `--control` leaves the link alone.
"""
import sys

import world

CASES = {"webrtc": (dict(calls=900, client="webrtc", video=0.25), 0.95), "library": (dict(calls=1400), 0.99)}

keys, least = CASES[sys.argv[1]]
verdicts = []
for seed in range(1, 6):
    report = world.run("herd", "none" if "--control" in sys.argv else "halve", seed=seed, **keys)
    print(report["line"], flush=True)
    if report["valid"] and report["calls"]["refused"]:
        usable, moves = report["calls"]["usable_share"], report["reroutes"]["total"] / report["up"]
        is_bad = usable < least or moves > 0.75
        verdicts.append(is_bad)
        if verdicts.count(is_bad) == 2:
            print(f"{'BUG' if is_bad else 'held'}, twice: {usable:.1%} of {report['up']} calls stayed usable, with {moves:.2f} changes of path for each")
            sys.exit(int(is_bad))
print("too few runs were both valid and at peak")
sys.exit(2)
