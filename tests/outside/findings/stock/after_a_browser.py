#!/usr/bin/env python3
"""In each of six calls, two browsers talk and leave. WAIT seconds later both parties join that call with the library,
and new credentials. They must be admitted. Control: the second call has another name."""
import json
import os
import subprocess

from rig.stock import CONTROL, MESHLINE, Fleet, Ice, connected, loop, main, pair

CALLS, WAIT = 6, float(os.environ.get("WAIT", "1"))


def library(fleet, credential):
    """Starts `meshline connect`, and returns a function that says what has become of its call."""
    path, port = f"{fleet.folder}/party-{len(fleet.children)}", 12000 + 2 * len(fleet.children)
    command = [MESHLINE, "connect", f"{path}.json", "--audio-in", str(port), "--audio-out", str(port + 1)]
    with open(f"{path}.json", "w") as file:
        json.dump(credential, file)
    with open(f"{path}.out", "w") as output:
        fleet.children.append(subprocess.Popen(command, stdin=subprocess.PIPE, stdout=output))

    def fate():
        with open(f"{path}.out") as output:
            events = [json.loads(line) for line in output if line.endswith("\n")]
        return [it.get("reason", it["event"]) for it in events if it["event"] in ("admitted", "refused", "ended")]

    return fate


def story():
    with Fleet() as fleet:
        def mint(prefix):
            return [fleet.call("london", "paris", "--call", f"{prefix}-{number}") for number in range(CALLS)]

        for browser in connected([party for call in mint("call") for party in pair(*map(Ice, call))]):
            browser.close()
        loop.run(WAIT)
        calls = [[library(fleet, it) for it in call] for call in mint("other" if CONTROL else "call")]
        loop.run(5)
        failed = [seen for call in calls if (seen := [fate() for fate in call]) != [["admitted"]] * 2]
        return failed, f"{len(failed)} of {CALLS} calls of two libraries failed, {WAIT:.0f} s after the browsers had left: {failed[:1]}"


main({"admitted": story})
