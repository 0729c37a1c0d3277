"""A box on a party's path to its edges. It can give the party a new address, and it keeps a copy of what passes."""

import asyncio
import contextlib
import socket


class Nat:
    def __init__(self, party):
        """Puts itself into the party's credential."""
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
        self.outer.sendto(data, edge)

    def send_down(self, data, edge):
        self.down.append(data)
        if edge in self.inner:
            self.inner[edge].sendto(data, self.party)

    def close(self):
        for sock in (self.outer, *self.inner.values()):
            close(sock)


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
