"""turn_copies.py CASE [--control]

Beside its audio, a TURN client sends other packets, each of which its uplink copies at once.

sparse       RTP, one packet in 2.5 s, as on a stream of retransmissions.   --control: one in 0.5 s. The first is copied in neither
two-records  Datagrams with two DTLS records.                               --control: one record
"""

import os
import struct

from rig.base import CONTROL, need
from rig.stock import Fleet, Turn, connected, loop, main, pair


def copies(packet_of, interval):
    with Fleet() as fleet:
        a, b = connected(pair(Turn(fleet, "london/0"), Turn(fleet, "paris/0")))
        got, sent = [], [packet_of(number) for number in range(7)]
        b.take = lambda packet, _: got.append(packet)
        for number, packet in enumerate(sent):
            for _ in range(2 if number else 1):
                a.put(packet)
            loop.run(interval)
        counts = [got.count(packet) for packet in sent[1:]]
        need(all(counts), "a packet was lost")
        return max(counts) > 1, f"the copied packets came {counts} times"


def rtp(number):
    return struct.pack("!BBHII", 0x80, 97, number, number * (45_000 if CONTROL else 225_000), 7) + os.urandom(1_000)


def dtls(number):
    records = [struct.pack("!BHHHIH", 23, 0xFEFD, 1, 0, 2 * number + it, 60) + os.urandom(60) for it in range(2)]
    return records[0] if CONTROL else b"".join(records)


main({"sparse": lambda: copies(rtp, 0.5 if CONTROL else 2.5), "two-records": lambda: copies(dtls, 0.5)})
