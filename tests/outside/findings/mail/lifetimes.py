"""Packed mail is dropped long before its time, if memory_s was higher when its sender joined.

lowered   Proxies go from { retention_s = 5, memory_s = 604800 } to the defaults, one at a time, under a call. About two minutes.
default   The same, and only memory_s changes. It takes 15 minutes.

--control leaves memory_s at a day throughout.
"""

import signal
import time

from mailrig import Cell, story
from rig.base import CONTROL, need
from rig.stores import main, until


def case(retention_s, wait_s):
    first = {"retention_s": retention_s, "memory_s": 86400 if CONTROL else 604800}
    with Cell(store_keys={"shelve_above": 0}, limits=first) as fleet:
        fleet.start_all()
        a, b = fleet.call("--valid-s", 30)
        sender, receiver = fleet.join(a, state=True), fleet.join(b, state=True)
        need(until(lambda: sender.saw("admitted") and receiver.saw("admitted") and fleet.census()["ledgers"] == 2, 25), "the call did not begin")
        receiver.kill()
        for name in fleet.proxies():
            fleet.signal(name, signal.SIGTERM)
            fleet.running.pop(name).wait()
            fleet.configure(name, retention_s=600, memory_s=86400)
            fleet.start(name)
            need(fleet.serving([name]), "a proxy did not return")
            time.sleep(5)
        said = ["one", "two", "three"]
        sender.send(said)
        need(until(lambda: sender.told() == 3, 30), f"the messages were not acknowledged: {story(sender)}")
        acked = time.time()
        need(sender.hang_up(70), "the sender did not end")
        time.sleep(wait_s)
        receiver, age = fleet.join(b, state=True), time.time() - acked
        until(lambda: receiver.got() == said or receiver.errors(), 30)
        got = receiver.got()
        need(got or receiver.errors(), f"the receiver got no answer: {story(receiver)}")
        return got != said, f"{len(got)} of 3 messages came {age:.0f} s after they were acknowledged for a day; errors: {receiver.errors()}"


main({"lowered": lambda: case(5, 75), "default": lambda: case(600, 740)})
