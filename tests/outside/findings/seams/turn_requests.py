"""A TURN user's requests have no limit, and what comes by TCP is run on the lane 1,024 messages at a time, however long that takes.

    stranger   One connection with no credential sends Binding requests with 4,000 empty optional attributes.
    user       One allocation sends CreatePermission for 64 of the fleet's relayed ports.
    small      One connection with no credential sends empty ChannelData.

Each sends for 6 s at no more than $MBPS Mbit/s (100), while an admitted TURN call on UDP uses the same relay. With --control the same
number of bytes goes as ChannelData for no channel, in messages of the same length. With --udp the messages go by UDP.
"""
import contextlib
import itertools
import os
import re
import socket
import struct
import sys
import time

from rig.base import CONTROL
from rig.stock import PEER, PERMIT, Fleet, Turn, attribute, connected, loop, main, now, pair, stun, xor_address

SECONDS, MBPS = 6, float(os.environ.get("MBPS", 100))


def pour(client, messages):
    """Sends them round and round from a process of its own, and throws the answers away."""
    reading, writing = os.pipe()
    if pid := os.fork():
        return pid, reading
    began, sent, sock = now(), 0, client
    sock.setblocking(False)
    _is_tcp, rest, messages = sock.type == socket.SOCK_STREAM, b"", itertools.cycle(messages)
    while now() < began + SECONDS:
        with contextlib.suppress(OSError):
            while sock.recv(1 << 20):
                pass
        try:
            while sent * 8e-6 < MBPS * (now() - began) and now() < began + SECONDS:
                rest = rest or next(messages)
                count = sock.send(rest)
                sent, rest = sent + count, rest[count:]
        except OSError:
            pass
        time.sleep(0.002)
    os.write(writing, str(sent).encode())
    os._exit(0)


def lane_seconds(pid):
    tasks = [open(f"/proc/{pid}/task/{it}/stat").read() for it in os.listdir(f"/proc/{pid}/task")]
    return sum(sum(map(int, it.rsplit(")")[1].split()[11:13])) for it in tasks if "(lane-" in it) / 100


def case(make):
    protocol = "udp" if "--udp" in sys.argv else "tcp"
    with Fleet() as fleet:
        call = connected(pair(Turn(fleet, "london/0"), Turn(fleet, "paris/0")))
        sock, messages = make(fleet, protocol)
        if CONTROL:
            messages = [struct.pack("!HH", 0x4000, len(it) - 4) + bytes(len(it) - 4) for it in messages]
        relay = fleet.processes["london/0"].pid
        began, used, logged = now(), lane_seconds(relay), len(open(fleet.home("london/0") + "/log").read())
        pid, result = pour(sock, messages)
        loop.run(3)
        a, b = Turn(fleet, "london/0", must=False), Turn(fleet, "paris/0")
        a.peer, b.peer = b, a
        code = a.code if not a.relayed else b.bind() or a.bind()
        loop.run(began + SECONDS - now())
        ended, used = now(), lane_seconds(relay) - used
        os.waitpid(pid, 0)
        mbps = int(os.read(result, 99)) * 8e-6 / SECONDS
        loop.run(1)
        gap = max(it.gap(began, ended) for it in call)
        lost = max(sum(began < at < ended and n not in it.seen for n, at in enumerate(it.peer.sent)) for it in call)
        stalls = re.findall(r"held up ms=(\d+)\S* doing=\"working", open(fleet.home("london/0") + "/log").read()[logged:])
        seen = f"{mbps:.0f} Mbit/s by {protocol}: the lane was {used / (ended - began):.0%} busy, its longest logged turn {max(map(int, stalls), default=0)} ms"
        return gap > 0.2 or code != 0, f"{seen}; the admitted call's longest gap {gap * 1e3:.0f} ms, {lost} of 300 lost; a new call got {code}"


def bare(fleet, protocol):
    sock = socket.socket(type=socket.SOCK_STREAM if protocol == "tcp" else socket.SOCK_DGRAM)
    sock.connect((fleet.hosts["london/0"], 3478))
    sock.send(stun(1, b""))
    return sock


def stranger(fleet, protocol):
    return bare(fleet, protocol), [stun(1, b"".join(attribute(0x9000 + n, b"") for n in range(4000)))]


def small(fleet, protocol):
    return bare(fleet, protocol), [struct.pack("!HH", 0x4000, 0) * (4000 if protocol == "tcp" else 1)]


def user(fleet, protocol):
    client = Turn(fleet, "london/0", protocol)
    loop.unwatch(client.sock)
    protocol == "udp" and client.sock.connect(client.server)
    def peers(first):
        return b"".join(attribute(PEER, xor_address(fleet.hosts["paris/0"], first + n)) for n in range(64))
    return client.sock, [client.request(PERMIT, peers(50000))]


main({make.__name__: lambda make=make: case(make) for make in (stranger, user, small)})
