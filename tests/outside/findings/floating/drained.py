"""While a site is drained its TURN calls stay, but their addresses have no heir.

    kill      the holder is killed
    upgrade   it gets SIGTERM, and must stop within 10 s

With --control the site is not drained.
"""
import signal

from floats import Client, Fleet, allocated, call
from rig.base import CONTROL, named_case, need, play
from rig.stock import loop, now


def story():
    how = named_case({"kill": signal.SIGKILL, "upgrade": signal.SIGTERM})
    fleet = Fleet({"london": 3, "paris": 2}, lanes=1)
    address = fleet["london/0"].floating[0]
    clients = allocated([Client(fleet, fleet[it].floating[0], terms="f") for _ in range(4) for it in ("london/0", "paris/0")])
    parties = call(list(zip(clients[::2], clients[1::2], strict=False)), ice=True)
    if not CONTROL:
        fleet.run("drain", "--site", "london")
    loop.run(25)
    need(all(it.heard(now() - 1) for it in parties), "the calls did not stay")
    relay = need(fleet.who(address), "the address has no holder")
    relay.process.send_signal(how)
    loop.run(10)
    silent, runs = sum(not it.heard(now() - 2) for it in parties[::2]), relay.process.poll() is None
    return silent or runs, f"10 s later {silent} of 4 calls were silent, and {relay.name} " + ("still ran" if runs else "had ended")


play(story)
