"""Admitted TURN calls where room is short.

    young-bind   A link has room for audio only. A caller without ICE talks by Send indications, and is admitted. The other party's
                 name states video. It listens for 4 s, and then binds a channel to answer. It must go on hearing the caller.
                 With --talks it has talked too.                                                Control: it binds none.
    backing-off  An admitted call restarts ICE at a full sibling of its server. Its agents repeat a check after $RTO s (0.5), and
                 double that each time, as RFC 8489 says.                                       Control: the sibling has room.
"""
import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "floating"))
from floats import Client, Fleet, Party, allocated, wait_for
from rig.base import CONTROL, named_case, need, play
from rig.stock import loop, now


def dial(fleet, terms, ice=False, places=("london/0", "paris/0")):
    """The parties of a new call, or None if it is refused."""
    a, b = two = [Party(it, ice) for it in allocated([Client(fleet, fleet[it].ip, terms=terms) for it in places])]
    codes = []
    a.aim(b, codes.append), b.aim(a, codes.append)
    loop.run(3, lambda: len(codes) == 2)
    [it.talk() for it in two]
    if codes == [0, 0] and loop.run(1, lambda: a.ages and b.ages):
        return two
    for it in two:
        it.is_open = False
        it.client.refresh(seconds=0)
    return None


def young_bind():
    fleet = Fleet({"london": 1, "paris": 1}, lanes=1, addresses=0, flags=["--link-mbps", "6"])
    loop.run(3)
    need(not all(dial(fleet, "v1000f") for _ in range(20)), "the link did not fill")
    a, b = [Party(it) for it in allocated([Client(fleet, it.ip, terms=terms) for it, terms in zip(fleet.relays, ["f", "v1000f"], strict=True)])]
    for party, peer in (a, b), (b, a):
        party.peer, party.is_ready = peer, lambda: True
        party.client.parties[peer.client.relayed] = party
        need(wait_for(lambda then, party=party, peer=peer: party.client.permit(peer.client.relayed, then)) == 0, "no permission")
    a.talk()
    need(loop.run(5, lambda: len(b.ages) > 25), "the call did not begin")
    if "--talks" in sys.argv:
        b.talk()
    loop.run(3.5)
    began = now()
    code = None if CONTROL else wait_for(lambda then: b.aim(a, then))
    loop.run(8)
    return b.gap(began) > 1, f"ChannelBind got {code}, and the admitted call's longest gap was {b.gap(began):.2f} s"


class BackingOff(Party):
    """Sends its first check again whenever that is due."""

    check, due, wait = None, 0, float(os.environ.get("RTO", 0.5))

    def put(self, data):
        if data[:2] == b"\0\1" and not self.has_passed:
            if now() < self.due - 0.02:
                return
            self.due, self.wait = now() + self.wait, self.wait * 2
            data = self.check = self.check or data
        super().put(data)


def backing_off():
    fleet = Fleet({"london": 3, "paris": 3}, lanes=1, addresses=0, flags=["--relay-mbps", "20"])
    loop.run(4)

    def connect(kind, place, olds=()):
        two = [kind(it, True) for it in allocated([Client(fleet, fleet[it].ip, it[:5], "v1000f") for it in (place, "paris/0")])]
        for new, old in zip(two, olds, strict=False):
            new.ssrcs, new.sequences, old.is_open = old.ssrcs, old.sequences, False
        for party, peer in two, two[::-1]:
            party.aim(peer, lambda _: 0)
            party.talk(30)
        return two

    first = connect(Party, "london/0")
    need(loop.run(5, lambda: all(len(it.ages) > 25 for it in first)), "the call did not begin")
    others = 0
    while others < (2 if CONTROL else 7) and (two := dial(fleet, "v1000f", True, ("london/1", f"paris/{1 + others % 2}"))):
        others += 1
        [it.talk(90, audio=False) for it in two]
    need(CONTROL or others >= 5, f"only {others} other calls fit")
    second, began = connect(BackingOff, "london/1", first), now()
    loop.run(10)
    gap = max(it.gap(began) for it in second)
    return gap > 2, f"the sibling had {others} other calls; after the restart the longest gap was {gap:.2f} s of 10"


play(lambda: named_case({"young-bind": young_bind, "backing-off": backing_off})())
