"""By TURN without ICE, video with x264's usual groups of four (P, B2, B1, B3) is off for a while. Soon after it is back, its uplink stalls for 1.5 s.
Each call meets the stall at another moment. --control leaves the mute out."""
import itertools
import os
import struct
import zlib

from rig.base import CONTROL, play
from rig.stock import Fleet, Turn, loop, now, pair

FPS, OFF, ORDER = int(os.environ.get("FPS", 30)), int(os.environ.get("OFF", 3)), [4, 2, 1, 3]


def speak(party: Turn, began: float, stall_at: float) -> None:
    count, put = itertools.count(), party.send

    def tick() -> None:
        n = next(count)
        if 8 * FPS // 4 * 4 <= n < 8 * FPS // 4 * 4 + OFF * FPS // 4 * 4 and not CONTROL:
            return
        stamp = (1000 + n // 4 * 4 + ORDER[n % 4]) * 90000 // FPS
        packet = struct.pack("!BBHIIII", 0x80, 96, len(party.sent), stamp, party.ssrcs[0], party.number, len(party.sent)) + os.urandom(900)
        party.put(packet + zlib.crc32(packet).to_bytes(4)), party.sent.append(now())

    party.send = lambda data: loop.at(stall_at + 1.5, lambda: put(data)) if stall_at < now() < stall_at + 1.5 else put(data)
    loop.every(1 / FPS, tick, began)


def story() -> tuple[bool, str]:
    with Fleet() as fleet:
        calls = [(Turn(fleet, "london/0"), Turn(fleet, "paris/0")) for _ in range(14)]
        for a, b in calls:
            a.talk = lambda *_: 0
            pair(a, b)
        began = now() + 0.1
        for n, (a, _) in enumerate(calls):
            speak(a, began, began + (8 * FPS // 4 * 4 + OFF * FPS // 4 * 4 + n + 0.5) / FPS)
        loop.run(20 + OFF)
        oldest = [round(max(age for _, age in b.ages) * 1000) for _, b in calls]
        return max(oldest) > 420, f"the oldest packet of each call, in ms: {oldest}; lost: {[len(a.sent) - len(b.seen) for a, b in calls]}"


play(story)
