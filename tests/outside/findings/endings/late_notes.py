"""Both last miles slowly grow to 230 ms. Then the cell goes down, and A sends a message. --control: they grow to 150 ms."""
import time

from mile import Mile
from rig.base import CONTROL, need, until
from rig.clocks import Fleet, Party, main


def story():
    world = Fleet(cell=True)
    files = world.mint()
    miles = [Mile(it, ms=5) for it in files]
    a, b = (Party(it, talks=True) for it in files)
    a.say("hello")
    need(until(lambda: a.last("delivered"), 30), "a first message")
    for ms in range(6, 151 if CONTROL else 231, 2):
        miles[0].ms = miles[1].ms = ms
        time.sleep(0.1)
    time.sleep(4)
    world.kill(*world.stores)
    time.sleep(2)
    a.say("late")
    has_come = until(lambda: "late" in b.got(), 20)
    return not has_come, f"within 20 s B had {b.got()}"


main(story)
