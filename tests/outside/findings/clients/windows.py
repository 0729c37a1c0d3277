#!/usr/bin/env python3
"""`connect` with a window, and with receipts that overtake its input."""

import contextlib
import random
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from rig.base import drop
from rig.parties import Fleet, Party, admit, background, main, need, until

WINDOW = 16


def kills(folder, control, count=1500):
    """A receiver is killed again and again in a burst, and returns with its state, an old copy or none. Control: no kills."""
    a, b = Fleet(folder, cell=True).call()
    a.start("--state", a.state)
    background(lambda: [a.write(send=str(number)) or time.sleep(0.005) for number in range(count)])
    highest, repeats, copies = 0, [], [None]
    while highest < count:
        b.start("--window", WINDOW, "--state", b.state)
        share = count if control else random.randint(1, 100)
        if not until(lambda share=share: len(b.saw("control")) >= share or b.last("control") == count, 60):
            return True, f"messages stopped after {highest}"
        b.kill()
        time.sleep(0.3)
        came = b.saw("control")
        again = [it for it in came if it["seq"] <= highest]
        numbers, new = [it["seq"] for it in came], len(came) - len(again)
        if numbers != sorted({it["seq"] for it in again}) + list(range(highest + 1, highest + 1 + new)):
            return True, f"a gap or a change of order after {highest}: {numbers}"
        if len(again) > WINDOW or not all(it.get("may_be_repeat") for it in again):
            return True, f"too many repeats, or one without its mark: {again}"
        highest = max(highest, came[-1]["seq"])
        repeats.append(len(again))
        copies.append(b.state.read_bytes())
        copy = random.choice([None, copies[-1], random.choice(copies)])
        b.state.write_bytes(copy) if copy else b.state.unlink()
    return False, f"{count} messages came in order, in {len(repeats)} runs with {sum(repeats)} repeats, at most {max(repeats)} in one"


def both_full(folder, control, count=25):
    """With one file, both apps send far more than fits, answer each message in the line of its receipt, and hang up
    behind all that. Control: short messages."""
    pair = Fleet(folder).call()
    for party, window in zip(pair, (1, WINDOW), strict=True):
        party.start("--receipts", "--window", window)
    admit(*pair)

    def talk(party):
        for number in range(count):
            party.write(send=f"ask {number}".ljust(10 if control else 16_000))
        for seq in range(1, 2 * count + 1):
            if not until(lambda seq=seq: party.last("control") >= seq, 60):
                return
            kind, number = party.bodies()[seq - 1].split()
            party.write(done=seq, **({"send": f"answer {number}"} if kind == "ask" else {}))
        party.write(hangup=True)
        until(lambda: party.saw("ended"), 30)

    with ThreadPoolExecutor() as pool:
        list(pool.map(talk, pair))
    expected = [f"{kind} {number}" for kind in ("ask", "answer") for number in range(count)]
    seen = [([it.strip() for it in party.bodies()] == expected, party.last("ended", "settled"), party.saw("error")) for party in pair]
    return seen != [(True, True, [])] * 2, f"all came, settled, errors: {seen}"


def slow_receiver(folder):
    """Returns a receiver whose app is busy with the first message of a full window."""
    a, b = Fleet(folder, cell=True).call()
    admit(a.start(), b.start("--receipts", "--window", WINDOW))
    for number in range(WINDOW):
        a.write(send=str(number))
    need(b.bodies, 20, "the first message")
    time.sleep(1)
    return b


def replace(party):
    later = Party(party.credential).start("--window", WINDOW)
    need(lambda: later.last("control") == WINDOW, 30, "the later run's messages")


def work_through(party):
    """Gives each receipt, and returns the numbers of the messages after the first that came without a mark."""
    for seq in range(1, WINDOW + 1):
        until(lambda seq=seq: party.last("control") >= seq or party.saw("ended"), 10)
        if party.last("control") < seq:
            break
        with contextlib.suppress(BrokenPipeError):
            party.write(done=seq)
    return [it["seq"] for it in party.saw("control")[1:] if not it.get("may_be_repeat")]


def woken(folder, control):
    """A receiver is paused with a full window, and replaced. Control: it is not replaced, and must get them all."""
    b = slow_receiver(folder)
    b.process.send_signal(signal.SIGSTOP)
    if not control:
        replace(b)
    time.sleep(3)
    # On loopback it would learn of its successor within a millisecond.
    heal = drop("meta l4proto udp")
    b.process.send_signal(signal.SIGCONT)
    background(lambda: time.sleep(0.2) or heal())
    came = work_through(b)
    return len(came) != (WINDOW - 1 if control else 0), f"after its pause it was handed {came} without a mark"


def cut_off(folder, control):
    """The same, but it is cut off and not paused. Control: it is not cut off."""
    b = slow_receiver(folder)
    sockets = subprocess.check_output(["ss", "-Huanp"], text=True).splitlines()
    ports = {line.split()[3].rpartition(":")[2] for line in sockets if f"pid={b.process.pid}," in line}
    if not control:
        drop(f"udp dport {{ {','.join(ports)} }}")
    replace(b)
    time.sleep(3)
    came = work_through(b)
    return bool(came), f"after its successor it was handed {came} without a mark"


def narrower(folder, control):
    """A receiver dies with a full window, and its next run asks for none. Control: it asks for the same."""
    b = slow_receiver(folder)
    b.kill()
    later = Party(b.credential).start(*(("--window", WINDOW) if control else ()))
    need(lambda: later.last("control") == WINDOW, 30, "the later run's messages")
    came = [it["seq"] for it in later.saw("control") if not it.get("may_be_repeat")]
    return bool(came), f"the later run was handed {came} without a mark"


main({"narrower": narrower, "kills": kills, "both-full": both_full, "woken": woken, "cut-off": cut_off})
