#!/usr/bin/env python3
"""A video call is refused, since the link is full. The link empties as both parties end, and one joins again without state.
The cell is out of reach for its first second, so that its edge answers first. In the control it waits 12 s first."""

import os
import time

from world import CONTROL, Run, World, main, until


def story() -> tuple[bool, str]:
    os.environ["FLEET"] = "--link-mbps 5"
    world, admitted = World(["london", "paris", "berlin"]), []
    while True:
        seats = world.new_call("--video")[1]
        runs = [Run(seat) for seat in seats]
        until(lambda runs=runs: all(it.saw("admitted", "refused") for it in runs), 10, "an answer")
        if runs[0].saw("refused"):
            break
        admitted += runs
    for run in admitted:
        run.tell(hangup=True)
    until(lambda: admitted and all(it.saw("ended") for it in runs), 20, "the end of the refused call")
    time.sleep(12 if CONTROL else 0.5)
    heal = world.sever(*((store, "proxies") for store in world.stores))
    again = Run(seats[0])
    time.sleep(1)
    heal()
    until(lambda: again.saw("ended"), 20, "the end of its second run")
    return bool(again.saw("admitted")), again.brief()


main(story)
