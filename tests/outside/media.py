"""Media of our own making: every packet says whose it is, and the record says when it went in and came out."""

import hashlib
import itertools
import math
import socket
import struct
import time
from array import array
from pathlib import Path

AUDIO, VIDEO = 0, 1
SIZES = {AUDIO: 100, VIDEO: 1200}
LABEL = struct.Struct("!IBBI")  # Call, sending party, medium, number.
SO_TIMESTAMPNS = 35  # Linux's. The kernel stamps each arrival, so our own stalls make nothing look late.
GRAIN_S = 1e-4  # Of the times in a record that is sent elsewhere to be judged.
EPHEMERAL = int(Path("/proc/sys/net/ipv4/ip_local_port_range").read_text().split()[0])
PORTS = itertools.cycle(range(EPHEMERAL - 2768, EPHEMERAL))  # Just below those that the kernel hands out.


def reserve():
    """A UDP socket, and a TCP one at its port that keeps other checkers off it even when the first is closed."""
    for port in PORTS:
        sock, lock = socket.socket(type=socket.SOCK_DGRAM), socket.socket()
        try:
            lock.bind(("127.0.0.1", port))
            sock.bind(("127.0.0.1", port))
            return sock, lock
        except OSError:
            sock.close(), lock.close()


def steps(values):
    """Differences, which compress well."""
    return [after - before for before, after in itertools.pairwise([0, *values])]


class Stream:
    """One party's audio or video: sent into its process, and heard from the other's."""

    def __init__(self, *label):
        self.label = label
        self.sent = array("d")  # By number, the time just after it was sent.
        self.numbers, self.arrived = array("I"), array("d")
        self.strange = []  # Datagrams that came out here and were never put into this stream.
        self.size = SIZES[label[2]]
        (inlet, self.outlet), self.locks = zip(reserve(), reserve())
        with inlet:
            self.inlet = inlet.getsockname()
        self.outlet.setblocking(False)
        self.outlet.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
        self.outlet.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 21)

    def __getstate__(self):
        """Rounds so that no packet looks younger than it was."""
        sent, arrived = (math.floor(at / GRAIN_S) for at in self.sent), (math.ceil(at / GRAIN_S) for at in self.arrived)
        return self.label, self.strange, steps(self.numbers), steps(sent), steps(arrived)

    def __setstate__(self, state):
        self.label, self.strange, numbers, *times = state
        self.numbers = array("I", itertools.accumulate(numbers))
        self.sent, self.arrived = (array("d", (at * GRAIN_S for at in itertools.accumulate(part))) for part in times)

    def packet(self, number):
        label = LABEL.pack(*self.label, number)
        return label + hashlib.shake_128(label).digest(self.size - LABEL.size)

    def number_of(self, data):
        return LABEL.unpack_from(data.ljust(LABEL.size))[3]

    def put(self, data):
        self.outlet.sendto(data, self.inlet)

    def send(self):
        self.put(self.packet(len(self.sent)))
        self.sent.append(time.time())

    def hear(self):
        while True:
            try:
                data, [(_, _, stamp)], _, _ = self.outlet.recvmsg(65536, 64)
            except BlockingIOError:
                return
            number = self.number_of(data)
            if number < len(self.sent) and data == self.packet(number):
                seconds, nanoseconds = struct.unpack("ll", stamp)
                self.numbers.append(number)
                self.arrived.append(seconds + nanoseconds / 1e9)
            else:
                self.strange.append(data[: LABEL.size].hex())

    def close(self):
        self.hear()
        for sock in (self.outlet, *self.locks):
            sock.close()
