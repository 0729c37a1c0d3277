#!/usr/bin/env python3
"""`connect` with a window, and with receipts that overtake its input."""

import random
import time
from concurrent.futures import ThreadPoolExecutor

from rig.parties import Fleet, admit, background, main, until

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


main({"kills": kills, "both-full": both_full})
