#!/usr/bin/env python3
"""Receivers' downlinks are narrow for 2 s. A transit relay is paused as they recover, and wakes when they have. The control kills and restarts it."""
from rig.wan import *

def pause():
    links = [("london", "paris"), ("paris", "rome"), ("london", "berlin"), ("berlin", "rome")]
    f = Wan(["london", "london", "paris", "berlin", "rome", "rome"], links=links, ms=lambda a, b: 20 if "berlin" in (a, b) else 10)
    calls = [f.call("london", "rome", mint=["--video-kbps", 600], options_b=["--video-kbps", 0], video_size=1200) for _ in range(12)]
    if {answer(it) for it in calls} != {"admitted"}:
        raise SetUp("not admitted")
    time.sleep(4)
    rates = lambda: [a.kbps for a, _ in calls]
    began = time.time()
    f.set(list(f.n), [b for _, b in calls], kbps=300)
    time.sleep(2), say("in the dip", rates())
    f.set(list(f.n), [b for _, b in calls], kbps=0)
    until(lambda: sum(rates()) > 120 * len(calls), 30, "the rates to rise")
    f.kill("paris/0") if CONTROL else f.signal("paris/0", signal.SIGSTOP)
    say("paris is stopped", rates())
    until(lambda: set(rates()) == {600}, 40, "the rates to recover")
    time.sleep(1), say("recovered", rates())
    woke = time.time()
    f.start("paris/0") if CONTROL else f.signal("paris/0", signal.SIGCONT)
    for _ in range(3):
        time.sleep(15), say(round(time.time() - woke), "s after the relay is back", rates())
    [a.show(began, ("quality", "over_rate")) for a, _ in calls if (a.kbps != 600) and "-v" in WORDS]
    return min(rates()) < 600, f"45 s later the rate events say {[(a.kbps, a.got('rate')[-1]['reason']) for a, _ in calls]}"


main(pause)
