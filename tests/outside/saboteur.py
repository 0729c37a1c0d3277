#!/usr/bin/env python3
"""Stands in for `meshline connect` and breaks each promise once, to show that the checker can fail."""

import asyncio
import json
import os
import socket
import subprocess
import sys
import threading
from types import SimpleNamespace as Thing

from calls import Party
from judge import Verdicts, harm, judge
from world import Fault

MUST_NOTICE = [
    "P1: media flows again within 1 s",
    "P25: a call ends only by a hang-up, and then does end",
    "P2: at most once",
    "P2: never from another call, and unchanged",
    "P3: never after 400 ms",
    "P5: control is in order, unchanged and never repeated",
    "P5: every acknowledged message is delivered",
    "P54: `settled` is true only with every acknowledged message",
    "P1: after 1 s, more than a trickle gets through",
    "P103: with no fault, at most 1% is lost",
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


def made_up(arrives=lambda at: True, faults=(), since=100, a=(), b=(), end="hung_up", is_slow_video=False):
    """The record of a call from 100 s to 130 s, with a packet each way every 20 ms, or every 100 ms if it is video that follows a low rate."""
    call = Thing(name="call", since=since, until=130, joined=99, away=[], media_due=True, sites=["x", "y"], world=Thing(faults=list(faults)))
    call.follows_rate, per_s = is_slow_video, 10 if is_slow_video else 50
    call.parties = call.a, call.b = Party.__new__(Party), Party.__new__(Party)
    for party, peer, events in ((call.a, call.b, a), (call.b, call.a, b)):
        sent = [100 + n / per_s for n in range(30 * per_s * bool(since))]
        numbers = [n for n, at in enumerate(sent) if arrives(at)]
        stream = Thing(label=(0, 0, int(is_slow_video)), sent=sent, numbers=numbers, arrived=[sent[n] + 0.05 for n in numbers], strange=[])
        events = [event | {"at": 101, "life": 0} for event in events] + [{"event": "ended", "reason": end, "settled": True, "at": 131, "life": 0}]
        vars(party).update(name="party", peer=peer, streams=[stream], said=[], events=events, exits=[int(end == "refused")])
    call.streams = lambda: call.a.streams + call.b.streams
    call.refused = lambda: any(party.saw("refused") for party in call.parties)
    return call


async def blind_spots(testbed):
    """Records that an earlier judge passed, though each breaks a promise; and three that break none."""
    refusal, cut = {"event": "refused", "reason": "capacity"}, [Fault("cut", 110, 130, True)]
    for name, is_broken, call in [
        ("nothing amiss", False, made_up()),
        ("0.9 s of silence after a cut", False, made_up(lambda at: not 110 < at < 110.9, cut)),
        ("one packet in each 0.9 s", True, made_up(lambda at: at < 110 or round(at * 50) % 45 == 0, cut)),
        ("half is lost after a cut", True, made_up(lambda at: at < 110 or round(at * 50) % 2, cut)),
        ("slow video loses one packet in ten after a cut", False, made_up(lambda at: at < 110 or round(at * 10) % 10, cut, is_slow_video=True)),
        ("slow video loses half after a cut", True, made_up(lambda at: at < 110 or round(at * 10) % 2, cut, is_slow_video=True)),
        ("slow video is a trickle in its last 1.4 s", True, made_up(lambda at: not 128.6 < at < 129.65 or round(at * 10) % 3 == 0, cut, is_slow_video=True)),
        ("one congested link, noted as several faults", True, made_up(lambda at: not 110 < at < 118, [Fault("congest", 110, 118, False)])),
        ("admitted, and then refused", True, made_up(since=None, a=[{"event": "admitted"}, refusal], b=[refusal], end="refused")),
        ("2% is lost with no fault", True, made_up(lambda at: round(at * 50) % 50)),
    ]:
        judge(call, [], verdicts := Verdicts(loud=False))
        testbed.verdicts.expect("own: the checker notices sabotage", bool(verdicts.failures()) == is_broken, name)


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
