"""A device hangs up while offline, and its party goes on from another, which is then killed. The operator denies that user.
The first device is run again, and then the other party returns. Both must learn of the denial, and the void hang-up must not count.

--control leaves out the first device's hang-up: it is killed instead.
"""
import shutil
import threading
import time
from pathlib import Path

from rig.base import CONTROL, need, say, until
from rig.clocks import Fleet, Party, brief, main, together

DENYING = threading.Lock()


def call(fleet, user):
    a, b = fleet.mint("--users", user, "bob")
    laptop, good = shutil.copy(a, a[:-5] + "2.json"), Path(a).read_text()
    Path(a).write_text(good.replace(":7400", ":7999"))
    offline = Party(a, "--linger", 3, state=True)
    time.sleep(1), CONTROL or offline.hang_up(20), offline.kill(), Path(a).write_text(good), time.sleep(1)
    live, peer = Party(laptop, state=True), Party(b, state=True)
    until(lambda: live.saw("admitted") and peer.saw("admitted"), 15, "admission")
    time.sleep(1), peer.kill(), live.say("hello")
    need(until(lambda: live.last("acked"), 10), "the message was not acknowledged")
    live.kill()
    with DENYING:
        fleet.run("deny", "--user", user, "--wait")
    runs = []
    while len(runs) < 2 and not (runs and (runs[-1].ended() or {}).get("settled")):
        runs.append(Party(a, state=True)), runs[-1].ended(30)
    peer = Party(b, state=True)
    peer.ended(30), say(*map(brief, runs), "|", brief(peer))
    return bool(peer.saw("peer_hung_up")), any(it.saw("refused") for it in runs)


def story():
    fleet = Fleet(cell=True)
    seen = together(lambda user: call(fleet, user), [f"user-{n}" for n in range(4)])
    wrong, told = (sum(column) for column in zip(*seen, strict=True))
    return wrong, f"of {len(seen)} calls, {wrong} told the other party `peer_hung_up`, and {told} told the denied party `refused`"


main(story)
