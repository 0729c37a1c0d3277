"""What reaches the clients' host from the sites, read off the wire with the kernel's times."""

import collections
import itertools
import socket
import struct
import threading

ALL_PROTOCOLS, SO_TIMESTAMPNS, UDP = 3, 35, 17
DATA_INDICATION, DATA = b"\x00\x17", b"\x00\x13"

# The length of the packets of turnutils_uclient, which are not RTP, and the port of the peer that echoes them.
UCLIENT_BYTES, ECHO_PORT = 171, 3480

# A packet of audio is over 400 ms old if so many later ones have come before it.
LATE_PACKETS = 20


def unwrapped(body):
    """What a TURN message carries, or the datagram itself if it is none."""
    if 0x40 <= body[0] < 0x80:
        return body[4 : 4 + int.from_bytes(body[2:4])]
    place = 20
    while body[:2] == DATA_INDICATION and place < len(body):
        length = int.from_bytes(body[place + 2 : place + 4])
        if body[place : place + 2] == DATA:
            return body[place + 4 : place + 4 + length]
        place += 4 + (length + 3) // 4 * 4
    return body


class Sniffer:
    """A stream belongs to the call whose `title` was set when it began. It goes "down" if it first came from London."""

    def __init__(self):
        self.title, self.streams, self.owners = None, collections.defaultdict(list), {}
        self.newest, self.late = {}, collections.Counter()
        self.socket = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(ALL_PROTOCOLS))
        self.socket.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
        self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 24)
        threading.Thread(target=self.read, daemon=True).start()

    def read(self):
        while True:
            packet, [(_, _, stamp)], _, (device, ethertype, kind, *_) = self.socket.recvmsg(65536, 64)
            protocol, header = {0x0800: (9, 20), 0x86DD: (6, 40)}.get(ethertype, (0, len(packet)))
            if kind != socket.PACKET_HOST or not device.startswith("to-") or len(packet) < header + 20 or packet[protocol] != UDP:
                continue
            (seconds, nanoseconds), port, body = struct.unpack("qq", stamp), packet[header + 2 : header + 4], packet[header + 8 :]
            body = body if int.from_bytes(port) == ECHO_PORT else unwrapped(body)
            if len(body) >= 12 and body[0] >> 6 == 2 and not 192 <= body[1] < 224 and len(body) != UCLIENT_BYTES:
                stream = (port, body[8:12])
            elif len(body) == UCLIENT_BYTES:
                stream = (port, body[8:12]) if (port, body[8:12]) in self.owners else (packet[header : header + 4], None)
            else:
                continue
            self.owners.setdefault(stream, (self.title, "down" if device.startswith("to-london") else "up"))
            self.streams[stream].append((seconds + nanoseconds / 1e9, hash(body)))
            if stream[1]:
                number = int.from_bytes(body[2:4])
                behind = (self.newest.setdefault(stream, number) - number) % 2**16
                self.late[self.owners[stream][0]] += LATE_PACKETS <= behind < 2**15
                self.newest[stream] = self.newest[stream] if behind < 2**15 else number

    def of(self, title):
        """The way and the packets of each stream of a call. A few stray packets are no stream."""
        found = [(way, self.streams[stream]) for stream, (owner, way) in list(self.owners.items()) if owner == title]
        return [(way, packets) for way, packets in found if len(packets) >= 50]

    def gaps(self, title, began, ended):
        """For each way, the longest time in ms without a packet of one stream, of those that overlap this period."""
        longest = {}
        for way, packets in self.of(title):
            before = max((at for at, _ in packets if at <= began), default=began)
            times = [before, *(at for at, _ in packets if began < at < ended), ended]
            longest[way] = max(longest.get(way, 0), round(1e3 * max(b - a for a, b in itertools.pairwise(times))))
        return longest

    def has_heard(self, title, since, count):
        """Whether each stream of a call has had so many packets since then."""
        streams = self.of(title)
        return bool(streams) and all(packets[-count][0] > since for _, packets in streams)

    def repeats(self, title):
        """How many packets of a call have come twice, since it began."""
        return sum(len(copy) - len({digest for _, digest in copy}) for copy in (list(packets) for _, packets in self.of(title)))
