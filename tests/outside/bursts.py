#!/usr/bin/env python3
"""Times call control on real processes, with parties 250 ms apart there and back. The cell is at the near party's site.

    PYTHONPATH=tests tests/outside/bursts.py WINDOW [connect] [c] [rust] [cancel] [requests]

`c` needs the C library beside $MESHLINE, and `rust` the SDK's example `burst`. $PARTIES names another program for `connect`,
or two with a comma between them.
"""

import ctypes
import itertools
import json
import os
import re
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from time import monotonic, sleep

from rig import base, parties

FAR_APART = """duration_s = 1
[world]
sites = ["london", "tokyo"]
relays_per_site = 3
relay_mbps = 1000
link_mbps = 1000
stores = [["london"]]
[[world.link]]
between = ["london", "tokyo"]
rtt_ms = 210
"""
WINDOW, NUMBERS = int(base.WORDS[0]), itertools.count()
PROGRAMS = os.environ.get("PARTIES", base.PROGRAM).split(",")


def mint(lab):
    files = [lab.with_name(f"{next(NUMBERS)}.json") for _ in "ab"]
    parties.run(base.PROGRAM, "lab", "call", "--dir", lab, "--from", "london", "--to", "tokyo", *files)
    return files


def join(credential, program, has_state=False):
    party = parties.Party(credential)
    command = party.command(*["--window", WINDOW] * (WINDOW > 1 and program == base.PROGRAM), *["--state", party.state] * has_state)
    party.command = lambda: [program, *command[1:]]
    return party.start()


def when(party, kind, count=1):
    return base.until(lambda: party.saw(kind)[count - 1 :], 200, kind)[0]["at"]


def talking(credentials, has_state):
    pair = [join(it, PROGRAMS[place], has_state) for place, it in zip((0, -1), credentials, strict=True)]
    parties.admit(*pair)
    sleep(2)
    return pair


def hang_up(first, second):
    first.write(hangup=True)
    base.need(all(when(it, "ended") and it.last("ended", "settled") for it in (first, second)), "a party ended unsettled")


def by_connect(credentials, count, has_state):
    (sender, receiver), began = talking(credentials, has_state), monotonic()
    for body in (bodies := [f"{number:040}" for number in range(count)]):
        sender.write(send=body)
    took = when(sender, "delivered", count) - began
    hang_up(sender, receiver)
    base.need(receiver.bodies() == bodies, "the messages differ")
    return took


def by_c(credentials, count, has_state):
    library = ctypes.CDLL(parties.LIBRARY)
    library.meshline_join_with_window.restype = ctypes.c_void_p

    def enter(credential):
        state = bytes(credential.with_suffix(".state")) if has_state else None
        return ctypes.c_void_p(library.meshline_join_with_window(credential.read_bytes(), state, 0, WINDOW))

    def wait(call, kind, number=0):
        event = parties.Event()
        while library.meshline_next_event(call, -1, ctypes.byref(event)) == parties.OK:
            if parties.KINDS[event.kind] == kind and event.number >= number:
                return

    sender, receiver = map(enter, credentials)
    parties.background(wait, receiver, "ended")
    wait(sender, "admitted")
    sleep(2)
    began = monotonic()
    for _ in range(count):
        library.meshline_send_message(sender, b"x" * 40, ctypes.c_size_t(40), None)
    wait(sender, "delivered", count)
    took = monotonic() - began
    library.meshline_hang_up(sender)
    wait(sender, "ended")
    return took


def by_rust(credentials, count, has_state):
    example = Path(base.PROGRAM).parent / "examples/burst"
    return float(parties.run(example, *credentials, count, WINDOW, *["with-state"] * has_state))


def bursts(lab, name):
    interface = {"connect": by_connect, "c": by_c, "rust": by_rust}[name]
    for count, has_state in itertools.product([20] + [200] * (WINDOW > 1), (False, True)):
        with ThreadPoolExecutor() as pool:
            near, far = pool.map(interface, [mint(lab), mint(lab)[::-1]], [count] * 2, [has_state] * 2)
        print(f"{name}: {count} messages{', state files' * has_state}: near {near:.2f} s, far {far:.2f} s")


def cancel(lab, _):
    """The caller rings, sends an offer and 20 candidates, and gives up. Only then does the other party join."""
    credentials = mint(lab)
    caller = join(credentials[0], PROGRAMS[0])
    for size in [4, 4000] + [200] * 20:
        caller.write(send="x" * size)
    when(caller, "acked", 22)
    caller.write(hangup=True)
    when(caller, "ended")
    callee = join(credentials[1], PROGRAMS[-1])
    print(f"a cancelled call rang for {when(callee, 'peer_hung_up') - when(callee, 'control'):.2f} s")
    when(callee, "ended")


def requests(lab, _):
    def counts():
        relays = json.loads((lab / "cluster.json").read_text())["relays"]
        text = "".join(base.HTTP.open(relay["admin"] + "/metrics").read().decode() for relay in relays)
        return [sum(map(int, re.findall(rf"^meshline_mailbox_{kind}_total\S* (\d+)", text, re.M))) for kind in ("stored", "fetches")]

    for has_state in (False, True):
        before, pair = counts(), talking(mint(lab), has_state)
        for turn in range(12):
            pair[turn % 2].write(send="x" * 40)
            when(pair[turn % 2], "acked", turn // 2 + 1)
        hang_up(*pair)
        puts, fetches = (new - old for new, old in zip(counts(), before, strict=True))
        print(f"12 messages, one by one{', state files' * has_state}: {puts} puts, {fetches} fetches")


def story():
    lab = Path(base.scratch_folder()) / "lab"
    lab.with_name("world.toml").write_text(FAR_APART)
    base.start_process([base.PROGRAM, "lab", "up", lab.with_name("world.toml"), "--dir", lab], stdout=subprocess.DEVNULL)
    base.until((lab / "cluster.json").exists, 60, "the lab")
    sleep(4)
    for name in base.WORDS[1:]:
        {"cancel": cancel, "requests": requests}.get(name, bursts)(lab, name)
    return False, "every message came"


base.play(story)
