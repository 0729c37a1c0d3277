"""After a move, the address of an ICE client that has long vanished is sent its call again.

    kill      the holder is killed, 3 s after a newcomer has got the client's port
    upgrade   the same with SIGTERM
    pion      as `kill`, with clients that ignore unsigned requests, and 6 s after

With --control the relay is left alone.
"""
import collections
import os
import signal
import socket

from floats import Client, Fleet, allocated, call
from rig.base import CONTROL, WORDS, named_case, need, play
from rig.stock import loop, now, receive


def story():
    how = named_case({"kill": signal.SIGKILL, "upgrade": signal.SIGTERM, "pion": signal.SIGKILL})
    fleet = Fleet({"london": 2, "paris": 2})
    relay = fleet["london/0"]
    clients = allocated([Client(fleet, fleet[it].floating[0], terms="f") for _ in range(4) for it in ("london/0", "paris/0")])
    parties = call(list(zip(clients[::2], clients[1::2], strict=False)), ice="pion" if WORDS[0] == "pion" else True)
    loop.run(4)
    strays = collections.defaultdict(list)
    for party in parties[::2]:
        address, party.is_open = party.client.sock.getsockname(), False
        party.client.close()
        newcomer = socket.socket(type=socket.SOCK_DGRAM)
        newcomer.bind(address)
        loop.watch(newcomer, lambda it=newcomer: strays[it].extend(at for data, _, at in receive(it) if data[:1] == b"\x40" and data[4] == 0x80))
    vanished = now()
    loop.run(quiet := 6 if WORDS[0] == "pion" else 3)
    first, moved = max(max(it) for it in strays.values()) - vanished, now()
    need(first < quiet - 1, "the holder did not stop sending")
    if not CONTROL:
        relay.process.send_signal(how)
    loop.run(float(os.environ.get("S", 20)))
    again = [[at - vanished for at in it if at > moved] for it in strays.values()]
    span = f", from {min(sum(again, [])):.1f} to {max(sum(again, [])):.1f} s" if any(again) else ""
    return any(again), f"media stopped {first:.2f} s after the clients had vanished; then their ports got {[len(it) for it in again]} packets more{span}"


play(story)
