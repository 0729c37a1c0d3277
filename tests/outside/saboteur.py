#!/usr/bin/env python3
"""Stands in for `meshline connect` and breaks each promise once, to show that the checker can fail."""

import asyncio
import json
import os
import socket
import subprocess
import sys
import threading

from judge import Verdicts, harm

MUST_NOTICE = [
    "P1: media flows again within 1 s",
    "P25: a call ends only by a hang-up, and then does end",
    "P2: at most once",
    "P2: never from another call, and unchanged",
    "P3: never after 400 ms",
    "P5: control is in order, unchanged and never repeated",
    "P5: every acknowledged message is delivered",
    "P53: `delivered` means that the other party has it",
]


async def sabotage(testbed):
    """One call is sabotaged and one is not; the judge must tell them apart."""
    verdicts, testbed.verdicts = testbed.verdicts, Verdicts(loud=False)
    os.environ["MESHLINE"] = str(testbed.program)
    async with testbed.world("--redb", sites=["london", "paris"]) as (_, loadgen):
        sound = await loadgen.place("sound", "london", "paris", says_per_s=10)
        broken = await loadgen.book("broken", "london", "paris", says_per_s=10)
        broken.program = __file__
        broken.a.start(), broken.b.start()
        await asyncio.sleep(5)
    for claim in MUST_NOTICE:
        blamed = {failure.split("-")[0] for failure in testbed.verdicts.broken[claim]}
        verdicts.expect("own: the checker notices sabotage", blamed == {"broken"}, f"{claim}: it blamed {blamed}")
    harmed = [bool(harm(call, call.since, call.until, loadgen.stalls)) for call in (sound, broken)]
    verdicts.expect("own: the checker notices sabotage", harmed == [False, True], f"usable: {harmed}")
    testbed.verdicts = verdicts


def spoil_media(sock, outlet):
    for count in range(10**9):
        data = sock.recv(2048)
        if count == 20:
            threading.Timer(0.4, sock.sendto, (data, outlet)).start()
        elif count == 30:
            sock.sendto(b"\xff" + data[1:], outlet)
        elif not 50 <= count < 102:
            for _ in range(1 + (count == 10)):
                sock.sendto(data, outlet)


def spoil_events(lines):
    for event in map(json.loads, lines):
        if event["event"] == "ended":
            event["reason"] = "lost"
        for _ in range({3: 2}.get(event["seq"], event["seq"] < 10) if event["event"] == "control" else 1):
            print(json.dumps(event), flush=True)


if __name__ == "__main__":
    words, tap = sys.argv[1:], socket.socket(type=socket.SOCK_DGRAM)
    tap.bind(("127.0.0.1", 0))
    at = words.index("--audio-out") + 1
    outlet, words[at] = ("127.0.0.1", int(words[at])), str(tap.getsockname()[1])
    threading.Thread(target=spoil_media, args=(tap, outlet), daemon=True).start()
    spoil_events(subprocess.Popen([os.environ["MESHLINE"], *words], stdout=subprocess.PIPE).stdout)
