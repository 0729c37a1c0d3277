"""turn_cases.py CASE [--control], with PYTHONPATH=tests. Scripted TURN clients, on two real relays.

tone    No fault. Raw G.711: a second of speech, then 4 s of a 425 Hz tone, whose frames alternate.   Control: 400 Hz, all frames alike
step    As pion. Its uplink has a queue of 0.7 s, in which its timestamps step ahead by 1 s.          Control: no step
fast    As pion. Its clock is 2% fast, and a queue grows by 20 ms a second.                           Control: an exact clock
codec   As pion. In that queue of 0.7 s it changes from G.711 to Opus, on one SSRC.                   Control: no change
BROWSER=1 has the last three echo challenges, as a browser does.
"""

import math
import os
import struct
import zlib

from rig.base import CONTROL
from rig.stock import Fleet, Turn, connected, loop, main, now
from rig.streams import TurnAsPion, TurnWithIce, join, late, queued, stream, watch_stalls


def tone():
    with Fleet() as fleet:
        a, b = join(Turn(fleet, "london/0"), Turn(fleet, "paris/0"))
        got, hertz = [], 400 if CONTROL else 425
        b.take = lambda packet, _: got.append(packet)
        loop.run(1)
        wave = [math.sin(2 * math.pi * (n * hertz % 8000) / 8000) for n in range(32000)]
        coded = bytes(255 - round(127 * math.log1p(255 * abs(it) / 4) / math.log(256)) - 128 * (it < -1e-9) for it in wave)
        speech, frames = [b"\xf0" + os.urandom(159) for _ in range(50)], [coded[n : n + 160] for n in range(0, 32000, 160)]
        for frame in speech + frames:
            a.put(frame)
            loop.run(0.02)
        loop.run(0.5)
        heard = [sum(it in part for it in got) for part in (speech, frames)]
        return heard[1] < 190, f"{heard[0]} of 50 frames of speech came, and {heard[1]} of 200 of the tone; {fleet.metrics('paris/0', 'duplicates')}"


def hidden_queue(case):
    with Fleet() as fleet:
        a, b = join((TurnWithIce if os.environ.get("BROWSER") else TurnAsPion)(fleet, "london/0"), TurnWithIce(fleet, "paris/0"))
        began, state, stalls = now(), [0, 0], watch_stalls()

        def is_on(name):
            return case == name and not CONTROL

        def emit():
            state[0] += 1
            is_opus = case != "codec" or (is_on("codec") and state[0] > 500)
            state[1] += (979 if is_on("fast") else 960 if is_opus else 160) + 48000 * (is_on("step") and state[0] == 500)
            packet = struct.pack("!BBHIIII", 0x80, 111 * is_opus, *state, 7, a.number, len(a.sent)) + os.urandom(57)
            a.put(packet + zlib.crc32(packet).to_bytes(4))
            a.sent.append(now())
            loop.at(began + state[0] / 50, emit)

        emit(), stream(b)
        connected([a, b])
        loop.run(4)
        a.send = queued(a.send, lambda t: min(0.7, t * (0.02 if case == "fast" else 0.3)))
        loop.run(38 if case == "fast" else 18)
        ages = late(b, 0.42)
        return bool(ages), (f"{len(ages)} packets came late, at up to {max(ages, default=0):.2f} s. In the last 3 s B heard {b.heard(now() - 3)} "
                            f"and A {a.heard(now() - 3)}. The checker stalled for {stalls[0]:.2f} s at most")


main({"tone": tone, **{it: lambda it=it: hidden_queue(it) for it in ("step", "fast", "codec")}})
