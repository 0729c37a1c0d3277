"""A WebRTC call's record is held against what its receiver got.

    mute-still     A sends nothing for 3 s, and its timestamps go on from where they stood. The call is recorded as unusable
    mute-wideband  the same with true timestamps of 16 kHz
    video-outage   B gets no video for 25 s of 35, since A's uplink drops large packets. The call is recorded as usable, with 0% lost.
                   The control drops them for 5 s, which is recorded truly
    second-stream  A sends two streams of video, and its uplink drops the larger for 5 s. The call is recorded as usable
"""
import itertools
import json
import os
import struct
import zlib

from rig.base import CONTROL, drop, need
from rig.stock import Fleet, Ice, connected, loop, main, now


def send(party, kind, sequence, stamp, ssrc, size):
    packet = struct.pack("!BBHIIII", 0x80, kind, sequence & 0xFFFF, stamp % 2**32, ssrc, party.number, len(party.sent)) + os.urandom(size - 24)
    party.put(packet + zlib.crc32(packet).to_bytes(4))
    party.sent.append(now())


def begin(fleet, *flags):
    a, b = map(Ice, fleet.call("london", "paris", "--users", "ada", "bob", *flags))
    a.peer, b.peer = b, a
    b.talk()
    return a, b


def record(fleet, *parties):
    for party in parties:
        party.close()
    loop.run(25)
    print(fleet.run("trace", "--user", "ada"))
    return json.loads(fleet.run("trace", "--user", "ada", "--json"))


def mute(ticks, stands_still):
    with Fleet(relays=2, flags=["--open-admin"]) as fleet:
        a, b = begin(fleet)
        turns = itertools.count()

        def speak():
            if a.is_open and a.ages and (turn := next(turns)) not in ([] if CONTROL else range(200, 350)):
                send(a, 111, len(a.sent), ticks * (len(a.sent) if stands_still else turn), a.ssrcs[0], 81)
            return a.is_open

        loop.every(0.02, speak)
        connected([a, b])
        loop.run(12)
        need(max(y - x for x, y in zip(b.sent, b.sent[1:], strict=False)) < 0.1, "this checker stalled")
        got, sent = len(b.seen), len(a.sent)
        need(got >= sent - 3, "packets were lost")
        found = record(fleet, a, b)
        return found["blame"], f"B got {got} of {sent} packets; blame {found['blame']}, worst gap {found['parties'][1]['at_edge']['audio']['worst_gap_ms']} ms"


def video(seconds, has_small_stream):
    with Fleet(relays=2, flags=["--open-admin"]) as fleet:
        a, b = begin(fleet, "--video-kbps", "2500")
        a.talk()
        connected([a, b])
        if has_small_stream:
            numbers = itertools.count()
            loop.every(1 / 30, lambda: a.is_open and send(a, 0x80 | 96, next(numbers), int(now() * 30) * 3000, a.ssrcs[1] ^ 1, 800))
        loop.run(2)
        a.talk(150, audio=False)
        loop.run(3)
        heal = drop(f"udp sport {a.sock.getsockname()[1]} udp length > 1000")
        loop.run(seconds)
        heal()
        loop.run(5)
        lost = len(a.sent) - len(b.seen)
        found = record(fleet, a, b)
        return not found["blame"], f"B missed {lost} of {a.sequences[1]} large packets of video; blame {found['blame']}, video {found['parties'][1]['at_edge']['video']}"


main({
    "mute-still": lambda: mute(960, True),
    "mute-wideband": lambda: mute(320, False),
    "video-outage": lambda: video(5 if CONTROL else 25, False),
    "second-stream": lambda: video(5, not CONTROL),
})
