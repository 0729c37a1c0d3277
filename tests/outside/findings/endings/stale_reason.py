"""B stops. A's own network then fails for 1.5 s, and comes back. A goes on blaming its network, though it has its edge again.

With --control A's network does not fail.
"""

import time

from rig.base import CONTROL, until
from rig.clocks import Fleet, main


def story():
    a, b = Fleet(cell=True).call(talks=True)
    time.sleep(1)
    b.kill()
    until(lambda: a.saw("interrupted"), 10, "an interruption")
    if not CONTROL:
        heal = a.cut()
        time.sleep(1.5)
        heal()
    back = time.time()
    a.say("through the edge")
    until(lambda: a.last("acked"), 15, "the edge to carry a message")
    time.sleep(back + 25 - time.time())
    told = [it.get("reason", "restored") for it in a.saw("interrupted", "restored")]
    reports = len(a.saw("quality", since=back))
    return told[
        -1
    ] != "peer", f"25 s later, with a message acknowledged and {reports} reports of quality since, A has been told {told}"


main(story)
