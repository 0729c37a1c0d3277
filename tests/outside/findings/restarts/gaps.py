"""Mail of an earlier run expires (`retention_s` is 2, and the first tokens last 20 s). Both parties have --state. --control: the usual retention.
One file. A's "one" is delivered. A restarts, B is killed, A says "two" and is killed. Later both return, and A says "three" and hangs up.
"""
import time

from rig.base import CONTROL, need, say, until
from rig.clocks import Fleet, Party, brief, main


def begin():
    fleet = Fleet(settings={"retention_s": 600 if CONTROL else 2})
    return fleet, fleet.mint("--valid-s", 20)


def finish(fleet, files, body):
    time.sleep(50)
    [fleet.mint_again(file, exp=int(time.time()) + 3600) for file in files]
    a = Party(files[0], state=True, talks=True)
    time.sleep(2)
    b = Party(files[1], state=True, talks=True)
    until(lambda: a.saw("admitted") and b.saw("admitted"), 20, "admission")
    a.say(body)
    until(lambda: body in b.got(), 20), time.sleep(3)
    a.hang_up(), b.ended(70)
    say("A:", brief(a)), say("B:", brief(b))
    return a, b


def second():
    fleet, files = begin()
    a, b = (Party(file, state=True) for file in files)
    a.say("one")
    until(lambda: a.last("delivered") and a.saw("admitted"), 10, "a call"), time.sleep(0.5), a.kill()
    a = Party(files[0], state=True)
    b.say("hi")
    until(lambda: b.last("delivered"), 10, "A's return"), time.sleep(1), b.kill()
    a.say("two"), time.sleep(4), a.kill()
    a, b = finish(fleet, files, "three")
    need(b.got() == ["two", "three"], f"B got {b.got()}")
    is_whole = b.saw("peer_hung_up") and b.ended()["settled"] and a.last("delivered") == 3
    return not is_whole, f"B got every message, with errors {b.errors()}, {len(b.saw('peer_hung_up'))} peer_hung_up, and ended {b.ended()}; A has delivered {a.last('delivered')} of 3"


main(second)
