"""A client's uplink holds its packets while its address moves, by a SIGTERM of the holder. The heir passes them on late.

    stall KIND      the uplink holds everything for 1.5 s, and then delivers it
    queue KIND      a queue on the uplink grows to 0.7 s, and stays for 7 s

KIND is a TURN client without ICE (plain), with it (ice), with it but deaf to unsigned requests (pion), or a party of ICE (bare).
With --control the uplink is the same, and the relay is left alone.
"""
import os

from floats import Client, Fleet, allocated, call, ice_calls
from rig.base import CONTROL, WORDS, named_case, play
from rig.stock import loop, now


def story():
    is_queue, kind = named_case({"stall": False, "queue": True}), {"plain": False, "ice": True, "pion": "pion", "bare": "bare"}[WORDS[1]]
    fleet = Fleet({"london": 2, "paris": 2})
    relay = fleet["london/0"]
    if kind == "bare":
        parties = ice_calls(fleet, 4, at=relay.floating)
    else:
        clients = allocated([Client(fleet, fleet[it].floating[0], terms="f") for _ in range(4) for it in ("london/0", "paris/0")])
        parties = call(list(zip(clients[::2], clients[1::2], strict=False)), ice=kind)
    loop.run(8)
    senders, held, began, before = [getattr(it, "client", it) for it in parties[::2]], [], now(), float(os.environ.get("BEFORE", 0.5))
    for sender in senders:
        if is_queue:
            sender.send = lambda *what, send=sender.send: loop.at(now() + 0.7 * min(1, now() - began), lambda: send(*what))
        else:
            sender.send = lambda *what, send=sender.send: held.append((send, what))
    loop.run(3 if is_queue else before)
    moved = now()
    if not CONTROL:
        relay.process.terminate()
    loop.run(5 if is_queue else 1.5 - before)
    for sender in senders * (not is_queue):
        del sender.send
    for send, what in held:
        send(*what)
    loop.run(3)
    late = [(at - moved, age) for it in parties for at, age in it.ages if age > 0.4]
    when = f", the oldest by {max(it[1] for it in late):.2f} s, from {min(late)[0]:.2f} to {max(late)[0]:.2f} s after the SIGTERM" if late else ""
    return len(late) > 0, f"{len(late)} packets of 4 calls were over 400 ms old when they came{when}"


play(story)
