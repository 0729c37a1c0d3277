"""Three of Paris's four relays have lost their way to London. Calls between the two are then placed, one at a time.

    restarted   The three have restarted since, so they have never had the link.
    mixed       Two of the three run $V_BF85ED7C. That version tells nobody of the loss, so some calls fail.
    all         The fourth has lost it too, so calls must go by Madrid. No relay may be kept busy by packets that go in circles.

--control: nothing is cut
"""
import os
import time
from pathlib import Path

from rig.base import CONTROL, WORDS, need, start_process, until
from rig.relays import Fleet, main

CALLS, PATIENCE_S, MOST_BUSY = 10, 4, 0.3


class MixedFleet(Fleet):
    def start(self, name):
        if WORDS != ["mixed"] or name not in ("paris/0", "paris/1"):
            return super().start(name)
        command = [os.environ["V_BF85ED7C"], "relay", "--config", self.folder(name) + "/relay.toml"]
        self.relays[name] = start_process(command, stderr=open(self.folder(name) + "/log", "a"))

    def seconds_used(self):
        stats = [Path(f"/proc/{it.pid}/stat").read_text().split() for it in self.relays.values()]
        return [(int(it[13]) + int(it[14])) / os.sysconf("SC_CLK_TCK") for it in stats]


def place(fleet):
    """How long it took until both were heard, or None."""
    began, call = time.time(), fleet.call("london", "paris")
    is_heard = until(lambda: all(party.hears(0) for party in call), PATIENCE_S)
    took = round(time.time() - began, 1)
    for party in call:
        party.is_muted = True
        party.kill()
    time.sleep(0.7)
    return took if is_heard else None


def story():
    need(WORDS in (["restarted"], ["mixed"], ["all"]), "name a case")
    fleet = MixedFleet(["london"] * 2 + ["paris"] * 4 + ["madrid"] * (WORDS == ["all"]))
    lost = fleet.at("paris") if WORDS == ["all"] else ["paris/0", "paris/1", "paris/3"]
    time.sleep(3)
    if not CONTROL:
        fleet.cut(lost, fleet.at("london"))
    for name in lost if WORDS == ["restarted"] else []:
        fleet.kill(name)
        fleet.start(name)
    time.sleep(0.5 if WORDS == ["all"] else 8)
    began, before = time.time(), fleet.seconds_used()
    waits = [place(fleet) for _ in range(CALLS)]
    busy = max(after - it for it, after in zip(before, fleet.seconds_used(), strict=True)) / (time.time() - began)
    return None in waits or busy > MOST_BUSY, f"{waits.count(None)} of {CALLS} calls were not heard: {waits}; the busiest relay used {busy:.0%} of a core"


main(story)
