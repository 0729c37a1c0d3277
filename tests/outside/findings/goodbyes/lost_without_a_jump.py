"""As lost_then_hang_up.py: A's three stored messages are lost in a restore, and it sends a fourth and hangs up. B never restarts.

plain:     that case itself.
stateless: A returns without its state.
second:    B has had five messages of an earlier run of A, and is paused. The lost ones are of a new state, from which A resumes.
quick:     as `plain`, but A hangs up before B joins.
With --control the stores keep their disks.
"""

import os
import shutil
import time

from rig.base import CONTROL, need, say, until
from rig.clocks import Fleet, Party, brief, main, together

KINDS = ["plain", "stateless", "second", "quick"]


def story():
    fleet = Fleet(cell=True)
    files = {kind: fleet.mint() for kind in KINDS}
    earlier, paused = (Party(file) for file in files["second"])
    earlier.say(*"abcde")
    until(lambda: earlier.last("acked") == 5 and len(paused.got()) == 5, 20, "the earlier run's messages")
    time.sleep(2), earlier.kill(), paused.pause()
    fleet.kill(*fleet.stores)
    time.sleep(1)
    for name in fleet.stores:
        shutil.copytree(fleet.folder(name), fleet.folder(name) + ".backup")
    fleet.start(*fleet.stores)
    until(fleet.is_ready, 40, "the cell")
    time.sleep(5)
    senders = [Party(files[kind][0], state=True) for kind in KINDS]
    together(lambda a: a.say("one", "two", "three"), senders)
    until(lambda: all(a.last("acked") == 3 for a in senders), 20, "three stored messages")
    fleet.kill(*fleet.stores)
    together(lambda a: a.say("four"), senders)
    time.sleep(1.5), together(Party.kill, senders)
    for name in fleet.stores * (not CONTROL):
        shutil.rmtree(fleet.folder(name))
        shutil.move(fleet.folder(name) + ".backup", fleet.folder(name))
    fleet.start(*fleet.stores)
    until(fleet.is_ready, 40, "the cell")

    def finish(kind):
        if kind == "stateless":
            os.remove(files[kind][0] + ".state")
        a = Party(files[kind][0], "--linger", 10, state=True)
        if kind == "stateless":
            a.say("four")
        if kind == "quick":
            time.sleep(4), a.tell(hangup=True), time.sleep(1)
        b = (paused.wake() or paused) if kind == "second" else Party(files[kind][1], "--linger", 10)
        until(lambda: "four" in b.got() or b.ended(), 30)
        a.hang_up()
        need(b.ended(75), "B did not end")
        say(kind, b.got(), brief(b))
        return bool(b.saw("peer_hung_up")) and "one" not in b.got()

    wrong = [kind for kind, it in zip(KINDS, together(finish, KINDS), strict=True) if it]
    return wrong, f"`peer_hung_up` came though acknowledged messages were missing in: {wrong}"


main(story)
