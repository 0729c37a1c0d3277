"""tcp_uncounted.py turn|ice [--control]: packets that grow late while they wait for a client's TCP are dropped, and not counted.

The way down to a receiver on TCP stalls five times. In the control it does not.
"""

from rig.base import CONTROL, named_case, play
from rig.stock import loop
from stock_world import Browser, World, talk, turn_call

# Every other counter is taken for one of drops.
TRAFFIC = ("bytes", "delivered", "signals", "sent_overlay", "checks", "socket_received", "socket_sent", "seconds")


def story():
    case = named_case({"turn": "turn", "ice": "ice"})
    with World(("london",), 1) as w:
        near, far = w.host("london"), w.host("london")
        if case == "turn":
            a, b = turn_call(w, ("london/0", near, "udp"), ("london/0", far, "tcp"))
        else:
            ours, theirs = w.call("london", "london")
            a, b = Browser(ours, near), Browser(theirs, far, "tcp")
        talk(a, b), loop.run(3)
        before, firsts = w.metrics("london/0", "_total"), [len(it.out) for it in (a, b)]
        for _ in range(5):
            heal = w.cut([] if CONTROL else ["london/0"], [far], "out")
            loop.run(1), heal(), loop.run(3)
        sent = [range(first, len(it.out)) for first, it in zip(firsts, (a, b), strict=True)]
        loop.run(2)
        missing = sum(len(set(out) - {it[2] for it in taker.got}) for out, taker in zip(sent, (b, a), strict=True))
        grown = {key: int(it - before.get(key, 0)) for key, it in w.metrics("london/0", "_total").items()}
        drops = {key: it for key, it in grown.items() if it and not any(word in key for word in TRAFFIC)}
        return missing > sum(
            drops.values()
        ) + 20, f"{missing} packets never came, though TCP loses none; the relay counted {drops}"


play(story)
