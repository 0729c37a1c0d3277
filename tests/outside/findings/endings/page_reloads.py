"""What a page is told when it is loaded again. The package runs under Node: give the word `pages` after the case.

counts:  a tab with three acknowledged messages is replaced while a fourth waits, and then joins again as the manual says.
         Its `counts.sent` is 0. With --control no fourth message waits.
reason:  a call is denied. A new tab of one party hangs up as it joins, and ends `refused` without the event that says why.
         With --control it does not hang up.
after:   A rings, hangs up and ends settled. Its page is opened in a new tab, and says hello, just as B joins.
         B gets that too. With --control B joins once that tab has ended. Without the word `pages`, `connect` plays both.
both:    with one file, a call ends settled. Both parties open it again at once, in new tabs. Both end unsettled, after 25 s.
         With --control they open it in turn.
"""

import time

from rig.base import CONTROL, WORDS, need, until
from rig.clocks import Fleet, Party, main

HOSTS = [site + " tcp=8443 web=ws://{ip}:8443" for site in ("london", "london", "paris", "paris")]


def counts():
    fleet = Fleet(HOSTS, cell=True)
    files = fleet.mint("--pages")
    a, b = (Party(file, state=True) for file in files)
    a.say("one", "two", "three")
    until(lambda: a.last("acked") == 3 and len(b.got()) == 3, 30, "three messages")
    a.pause()
    other = Party(files[0])
    other.say("from the other tab")
    until(lambda: other.last("acked") == 1, 30, "the other tab's message")
    if not CONTROL:
        a.say("four")
    a.wake()
    need(a.ended(20), "the first tab did not end")
    other.kill()
    again = Party(files[0], state=True)
    again.say("five")
    until(lambda: "five" in b.got(), 30, "the next message")
    sent, seq = again.saw("resumed")[0]["sent"], b.saw("control")[-1]["seq"]
    return sent < 3, f"after 3 acknowledged messages and {a.ended()['reason']}, counts.sent is {sent}, and the next has seq {seq}"


def reason():
    fleet = Fleet(HOSTS, cell=True)
    files = fleet.mint("--pages", "--call", "one")
    a, b = (Party(file) for file in files)
    a.say("hello")
    until(b.got, 30, "a message")
    fleet.run("deny", "--call", "one")
    need(a.ended(40) and b.ended(40), "the pages did not end")
    again = Party(files[0])
    if not CONTROL:
        again.tell(hangup=True)
    end = need(again.ended(40), "the new tab did not end")
    told = [it["reason"] for it in again.saw("refused")]
    return end["reason"] == "refused" and not told, f"the new tab ended {end}, and its `refused` events were {told}"


def after():
    fleet = Fleet(HOSTS, cell=True)

    def one(lead_s):
        files = fleet.mint(*["--pages"] * ("pages" in WORDS))
        a = Party(files[0])
        a.say(*(f"ring {number}" for number in range(20)))
        until(lambda: a.last("acked") == 20, 30, "the first messages")
        need(a.hang_up() == {"reason": "hung-up" if "pages" in WORDS else "hung_up", "settled": True}, "A did not settle")
        if CONTROL:
            again = Party(files[0])
        else:
            b = Party(files[1])
            time.sleep(lead_s)
            again = Party(files[0])
        again.say("after the hang-up")
        need(again.ended(60), "the new tab did not end")
        if CONTROL:
            b = Party(files[1])
        need(b.ended(60), "B did not end")
        return "after the hang-up" in b.got(), again.last("acked") > 0

    came, acked = map(sum, zip(*map(one, [0, 0.02, 0.05, 0.1] * 2), strict=True))
    return came, f"a message from after the hang-up came in {came} calls of 8, and was acknowledged in {acked}"


def both():
    fleet = Fleet(HOSTS)
    files = fleet.mint(*["--pages"] * ("pages" in WORDS))
    a, b = (Party(file) for file in files)
    a.say("hello")
    until(lambda: a.last("acked"), 30, "a message")
    need(a.hang_up()["settled"] and b.ended(40)["settled"], "the call did not settle")
    time.sleep(3)
    began, a = time.time(), Party(files[0])
    if CONTROL:
        a.ended(60)
    b = Party(files[1])
    ends = [need(it.ended(60), "a new tab did not end") for it in (a, b)]
    return not all(it["settled"] for it in ends), f"the new tabs ended {ends}, after {time.time() - began:.0f} s"


main({"counts": counts, "reason": reason, "after": after, "both": both}[WORDS[0]])
