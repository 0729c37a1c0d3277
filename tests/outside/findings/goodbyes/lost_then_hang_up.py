"""A's first messages are stored, and all three disks are restored from before that. A resumes from its state, sends one more, and hangs up.

B is told `peer_hung_up`, which says that all of A's messages came. With --control the stores keep their disks.
"""

import shutil
import time

from rig.base import CONTROL, need, until
from rig.clocks import Fleet, Party, brief, main, say


def story():
    fleet = Fleet(cell=True)
    fleet.kill(*fleet.stores)
    time.sleep(1)
    for name in fleet.stores:
        shutil.copytree(fleet.folder(name), fleet.folder(name) + ".backup")
    fleet.start(*fleet.stores)
    until(fleet.is_ready, 40, "the cell")
    time.sleep(5)
    files = fleet.mint()
    a = Party(files[0], state=True)
    a.say("one", "two", "three")
    until(lambda: a.last("acked") == 3, 20, "three stored messages")
    fleet.kill(*fleet.stores)
    a.say("four")
    until(lambda: b"four" in open(files[0] + ".state", "rb").read(), 5, "the fourth to be saved")
    a.kill()
    time.sleep(1)
    for name in fleet.stores * (not CONTROL):
        shutil.rmtree(fleet.folder(name))
        shutil.move(fleet.folder(name) + ".backup", fleet.folder(name))
    fleet.start(*fleet.stores)
    until(fleet.is_ready, 40, "the cell")
    a, b = Party(files[0], state=True), Party(files[1])
    until(lambda: "four" in b.got(), 40, "the fourth message")
    a.hang_up()
    need(b.ended(75), "B did not end")
    say("A:", brief(a)), say("B:", brief(b))
    is_told = bool(b.saw("peer_hung_up"))
    return is_told and len(b.got()) < 4, f"B got {b.got()} and {b.errors()}, peer_hung_up is {is_told}, and it ended {b.ended()}"


main(story)
