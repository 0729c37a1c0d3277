"""A WebRTC call whose party has a slow last mile and a longer deadline is admitted, and the other party hears nothing.

With --control each site has two relays, and not three, so that no edge needs a lease.

both: both tokens allow 800 ms, and the last mile takes 300 each way.
one: only the slow party's token does, and its last mile takes 110.
"""

from collections.abc import Callable

from rig.stock import CONTROL, Fleet, Ice, connected, loop, main, now, pair


def delayed(act: Callable[..., None], seconds: float) -> Callable[..., None]:
    return lambda *what: loop.at(now() + seconds, lambda: act(*what))


def story(deadlines: tuple[str, str], seconds: float) -> tuple[bool, str]:
    with Fleet(relays=2 if CONTROL else 3) as fleet:
        slow, other = (Ice(fleet.call("london", "paris", "--call", "far", "--deadline-ms", it)[n]) for n, it in enumerate(deadlines))
        slow.send, slow.handle = delayed(slow.send, seconds), delayed(slow.handle, seconds)
        pair(slow, other)
        connected([slow])
        loop.run(8)
        heard = other.heard(now() - 4)
        return heard < 150, f"the other party heard {heard} of the last 200 packets"


main({"both": lambda: story(("800", "800"), 0.3), "one": lambda: story(("800", "400"), 0.11)})
