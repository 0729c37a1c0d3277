"""In each of 12 calls, A is killed with messages under way, joins without state, writes three more and hangs up at once.
The mailbox is one file, whose relay comes back with an old disk just then. All three must come before `peer_hung_up`.
--control waits 2 s before the hang-up."""
import shutil
import threading
import time

from rig.clocks import CONTROL, Fleet, Party, main, need, together, until

LAST = ["one", "two", "three"]


def story():
    fleet, hung_up = Fleet(), threading.Event()
    disk = fleet.folder("london/0")
    shutil.copytree(disk, disk + ".old")

    def go_back():
        hung_up.wait(), time.sleep(0.19), fleet.kill("london/0")
        shutil.rmtree(disk), shutil.copytree(disk + ".old", disk)
        time.sleep(0.35), fleet.start("london/0")

    def call(number):
        files = credentials[number]
        b, a = Party(files[1], "--window", 256), Party(files[0], "--window", 256)
        a.say("hello")
        until(lambda: a.last("acked") and a.saw("admitted"), 15, "the first message"), time.sleep(1 + 0.05 * number)
        a.say(*["x" * 2500] * 40), time.sleep(0.2), a.kill(), time.sleep(1)
        a = Party(files[0], "--window", 256)
        a.say(*LAST), time.sleep(2 * CONTROL), a.tell(hangup=True), hung_up.set()
        need(b.ended(30), "a call did not end")
        order = [event.get("body") for event in b.saw("control", "peer_hung_up")]
        return order[-4:] != [*LAST, None]

    credentials = [fleet.mint() for _ in range(12)]
    threading.Thread(target=go_back, daemon=True).start()
    wrong = together(call, range(12))
    return any(wrong), f"{sum(wrong)} of 12 receivers did not have the three messages and then peer_hung_up"


main(story)
