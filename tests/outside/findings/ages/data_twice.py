"""data_twice.py twice|late [--control]: a data channel's packets, by ICE, come twice or late. The control has no fault.

twice  One link takes 850 ms for a second, and calls go round it.
late   One relay at a time is paused for 0.8 s.
"""

import collections
import itertools

from rig.base import CONTROL, named_case, play, say
from rig.stock import loop
from stock_world import KINDS, Browser, World, talk


def story():
    case = named_case({"twice": "twice", "late": "late"})
    with World(*((("london", "madrid"), 2) if case == "late" else (("london", "paris", "madrid"), 1))) as w:
        parties = []
        for _ in range(4):
            ours, theirs = w.call("london", "madrid")
            parties += talk(Browser(ours, w.host("london")), Browser(theirs, w.host("madrid")), data=50)
        loop.run(5)
        for name in itertools.islice(itertools.cycle(w.hosts), 6):
            if case == "late":
                CONTROL or w.pause(name, 0.8)
            else:
                CONTROL or w.set(["london/0"], ["madrid/0"], True, ms=850)
                loop.run(1), w.set(["london/0"], ["madrid/0"], True, ms=w.between("london", "madrid"))
            loop.run(4)
        found, oldest = collections.Counter(), 0
        for party in parties:
            seen = {}
            for at, _, index, via in party.got:
                sent, kind = party.peer.out[index]
                found["twice", KINDS[kind]] += index in seen
                found["late", KINDS[kind]] += at - sent > 0.4
                if index in seen and found["twice", KINDS[kind]] < 6:
                    say(f"{KINDS[kind]} packet {index} came {seen[index]}, and at {at - sent:.3f} s by {via}")
                seen[index], oldest = f"at an age of {at - sent:.3f} s by {via}", max(oldest, at - sent)
        return found[case, "data"], f"{dict(found)}; the oldest was {oldest:.2f} s"


play(story)
