"""As `lifetimes.py lowered`, with programs of $V_BF85ED7C. The limits change under a call, whose mail must then keep its day.

stored       All is of that version until the mail has been acknowledged. The stores are then upgraded.
upgraded     The proxies get this version together with their new limits.
gone-back    They get that version with their new limits, and the stores have this one.
old-stores   The stores have that version, and the proxies this one.

--control leaves memory_s at a day throughout.
"""

import os
import signal
import time

from mailrig import Cell, story
from rig.base import CONTROL, need
from rig.stores import main, until

OLD = os.environ.get("V_BF85ED7C")


def case(proxies, stores):
    def replace(name, program, **limits):
        fleet.signal(name, signal.SIGTERM)
        fleet.running.pop(name).wait()
        fleet.configure(name, **limits)
        fleet.start(name, program=program)
        need(fleet.serving([name]), f"{name} did not return")

    need(OLD, "it needs $V_BF85ED7C")
    with Cell(store_keys={"shelve_above": 0}, limits={"retention_s": 5, "memory_s": 86400 if CONTROL else 604800}, maker=OLD) as fleet:
        fleet.start(*fleet.stores, program=stores[0])
        fleet.start(*fleet.relays, program=proxies[0])
        need(fleet.serving(), "the fleet did not start")
        time.sleep(4)
        a, b = fleet.call("--valid-s", 30)
        sender, receiver = fleet.join(a, state=True), fleet.join(b, state=True)
        need(until(lambda: sender.saw("admitted") and receiver.saw("admitted") and fleet.census()["ledgers"] == 2, 25), "the call did not begin")
        receiver.kill()
        for name in fleet.proxies():
            replace(name, proxies[1], retention_s=600, memory_s=86400)
            time.sleep(5)
        said = ["one", "two", "three"]
        sender.send(said)
        need(until(lambda: sender.told() == 3, 30), f"the messages were not acknowledged: {story(sender)}")
        acked = time.time()
        for name in fleet.stores * (stores[0] != stores[1]):
            replace(name, stores[1])
        need(sender.hang_up(70), "the sender did not end")
        time.sleep(85)
        census, receiver, age = fleet.census(), fleet.join(b, state=True), time.time() - acked
        until(lambda: receiver.got() == said or receiver.errors(), 30)
        got = receiver.got()
        need(got or receiver.errors(), f"the receiver got no answer: {story(receiver)}")
        return got != said, f"{len(got)} of 3 messages came after {age:.0f} s, from {census}; errors: {receiver.errors()}"


main({"stored": lambda: case([OLD, OLD], [OLD, None]), "upgraded": lambda: case([OLD, None], [None, None]),
      "gone-back": lambda: case([None, OLD], [None, None]), "old-stores": lambda: case([None, None], [OLD, OLD])})
