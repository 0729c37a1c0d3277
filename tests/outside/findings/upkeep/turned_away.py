"""London is drained, and the only other site's relay is down, so admitted calls stay at London. B restarts without state, and that relay is back 12 s later.
Does B ask again for a minute? With --control London is not drained.
"""
import time

from rig.base import CONTROL
from rig.relays import Fleet, main, until


def story():
    fleet = Fleet(["london at=50,0", "london at=50,0", "paris at=50,1"])
    time.sleep(4)
    calls = [fleet.call("london", "london") for _ in range(4)]
    until(lambda: all(a.got("admitted") and b.got("admitted") for a, b in calls), 10, "the calls")
    fleet.kill("paris/0"), time.sleep(2)
    CONTROL or fleet.run("drain", "--site", "london")
    time.sleep(2)
    for _, b in calls:
        b.kill(), b.start()
    time.sleep(12), fleet.start("paris/0"), time.sleep(6)
    seen = [[(it["event"], it.get("reason"), round(it["at"] - b.started, 1)) for it in b.got("admitted", "refused", "ended", since=b.started)] for _, b in calls]
    return any(b.got("refused") for _, b in calls), seen


main(story)
