"""A box on a party's path to its edges. It can give the party a new address, and it keeps a copy of what passes."""

import asyncio
import contextlib
import socket
import time


class Nat:
    def __init__(self, party, up_s=0, down_s=0):
        """Puts itself into the party's credential. It holds each datagram for as long as its direction says."""
        self.up_s, self.down_s = up_s, down_s
        self.farther_s = {}  # By an edge's address, a further delay in each direction.
        self.uplink = self.downlink = lambda data: 0  # How much longer a datagram is held, or None if it is lost.
        self.party, self.outer, self.inner = None, None, {}
        self.up, self.down = [], []  # Datagrams with the edge that they went to; and those that came back.
        edges = party.credential()["edges"]
        for edge in edges:
            host, port = edge["address"].split(":")
            self.inner[host, int(port)] = inner = listen("127.0.0.1", self.send_up, (host, int(port)))
            edge["address"] = "%s:%d" % inner.getsockname()
        party.credential(edges=edges)
        self.move("127.0.0.1")

    def move(self, address):
        """Whatever is still sent to the old address is lost."""
        old, self.outer = self.outer, listen(address, self.send_down)
        if old:
            close(old)

    def send_up(self, data, source, edge):
        self.party = source
        self.up.append((data, edge))
        if (held_s := self.uplink(data)) is not None:
            send(self.up_s + held_s + self.farther_s.get(edge[0], 0), self.outer, data, edge)

    def send_down(self, data, edge):
        self.down.append(data)
        if edge in self.inner and (held_s := self.downlink(data)) is not None:
            send(self.down_s + held_s + self.farther_s.get(edge[0], 0), self.inner[edge], data, self.party)

    def close(self):
        for sock in (self.outer, *self.inner.values()):
            close(sock)


def lose(_):
    return None


class Narrow:
    """One direction of a link of this rate, behind a tail-drop queue."""

    def __init__(self, kbps, queue_s):
        self.kbps, self.queue_s, self.busy_until = kbps, queue_s, 0

    def __call__(self, data):
        now = time.time()
        if self.busy_until > now + self.queue_s:
            return None
        self.busy_until = max(self.busy_until, now) + (len(data) + 28) * 8 / (self.kbps * 1e3)
        return self.busy_until - now


def send(after_s, sock, data, to):
    if after_s:
        asyncio.get_running_loop().call_later(after_s, send, 0, sock, data, to)
    elif sock.fileno() >= 0:
        sock.sendto(data, to)


def listen(address, take, *more):
    """A socket whose datagrams are given to `take`, with their source."""

    def read():
        with contextlib.suppress(BlockingIOError):
            while True:
                take(*sock.recvfrom(65536), *more)

    sock = socket.socket(type=socket.SOCK_DGRAM)
    sock.bind((address, 0))
    sock.setblocking(False)
    asyncio.get_running_loop().add_reader(sock, read)
    return sock


def close(sock):
    asyncio.get_running_loop().remove_reader(sock)
    sock.close()
