"""Both edges' clocks are stepped 60 s forward in a call of 5 s. How long does its record say? --control: no step."""

import json
import time
from rig.base import CONTROL
from rig.clocks import Clock, Fleet, main


def story():
    f, clock = Fleet(start=False), Clock()
    f.env |= {name: clock.env for name in f.relays}
    f.up()
    a, b = f.call(talks=True)
    time.sleep(2)
    clock.step(0 if CONTROL else 60)
    time.sleep(3)
    a.hang_up()
    b.ended(10)
    time.sleep(4)
    record = json.loads(f.run("trace", "--log", *map(f.log, f.relays)).splitlines()[0])
    numbers = {key: value for key, value in record.items() if type(value) is int}
    return record["seconds"] > 10, str(numbers)


main(story)
