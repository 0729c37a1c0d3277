"""A device hangs up while offline, and its party goes on from another, which is then killed. The operator denies that user, and
the other party ends as refused. The first device is then run again. It must learn of the denial, as its hang-up is void.

--control leaves out the first device's hang-up: it is killed instead.
"""

import shutil
import threading
import time
from pathlib import Path

from rig.base import CONTROL, need, until
from rig.clocks import Fleet, Party, main, together

DENYING = threading.Lock()


def call(fleet, user):
    a, b = fleet.mint("--users", user, "bob")
    laptop, good = shutil.copy(a, a[:-5] + "2.json"), Path(a).read_text()
    Path(a).write_text(good.replace(":7400", ":7999"))
    offline = Party(a, "--linger", 3, state=True)
    time.sleep(1), CONTROL or offline.hang_up(20), offline.kill(), Path(a).write_text(good), time.sleep(1)
    live, peer = Party(laptop, state=True), Party(b, state=True)
    live.say("hello")
    until(lambda: live.last("acked") and peer.got(), 15, "a message")
    live.kill()
    with DENYING:
        fleet.run("deny", "--user", user, "--wait")
    need((peer.ended(20) or {}).get("reason") == "refused", "the other party was not refused")
    again = Party(a, state=True)
    return need(again.ended(30), "the first device did not end")["reason"], bool(again.saw("refused"))


def story():
    fleet = Fleet(cell=True)
    seen = together(lambda user: call(fleet, user), [f"user-{n}" for n in range(4)])
    return not all(is_told for _, is_told in seen), f"the first device's ending, and whether it was told of the denial: {seen}"


main(story)
