#!/usr/bin/env python3
"""Real Chromium on TCP, whose downlink loses LOSS percent of its segments for 40 s. Control: it loses none.

TCP repairs that by itself, so audio may not stop for over LONGEST_S, in either direction."""
import json
import os
import subprocess

from rig.stock import CONTROL, Fleet, loop, main, now

CALLS, LOSS, LOSSY_S, LONGEST_S = 3, int(os.environ.get("LOSS", "30")), 40, 5

BROWSER = """
const { STACKS } = await import(`${process.cwd()}/tests/outside/webrtc/stacks.mjs`);
const [browser, reads] = [await STACKS.chromium({}), []];
for (const ice of JSON.parse(process.argv[1])) reads.push(await browser.connect({ ice, offerer: 0, video: 0, isTimed: true }));
const heard = async () => (await Promise.all(reads.map((read) => read()))).flat().map((party) => party.heard);
while (!(await heard()).every((times) => times.length > 300)) await new Promise((done) => setTimeout(done, 500));
console.log("connected");
process.stdin.on("end", async () => (console.log(JSON.stringify(await heard())), browser.stop(), process.stdout.end(process.exit))).resume();
"""


def only(protocol, credential):
    return credential["ice"] | {"candidates": [it for it in credential["ice"]["candidates"] if f" {protocol} " in it]}


def longest_gap(times_ms, since, until):
    times = [since, *(it / 1000 for it in times_ms if since < it / 1000 < until), until]
    return round(max(b - a for a, b in zip(times, times[1:], strict=False)), 1)


def story():
    with Fleet(relays=2) as fleet:
        calls = [[only("tcp", a), only("udp", b)] for a, b in (fleet.call("london", "paris") for _ in range(CALLS))]
        command = ["node", "--input-type=module", "-e", BROWSER, json.dumps(calls)]
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as node:
            assert node.stdout.readline() == "connected\n", "Chromium did not connect"
            rule = f"tcp sport 7443 numgen random mod 100 < {LOSS} drop"
            if not CONTROL:
                subprocess.run(["nft", f"table inet loss {{ chain it {{ type filter hook input priority 0; {rule}; }}; }}"], check=True)
            began = now()
            loop.run(LOSSY_S)
            ended = now()
            heard = json.loads(node.communicate()[0])
        gaps = [longest_gap(times, began, ended) for times in heard]
        shares = [round(100 * sum(began < it / 1000 < ended for it in times) / 50 / LOSSY_S) for times in heard]
        return max(gaps) > LONGEST_S, (f"longest gaps in s: {gaps[::2]} on TCP, {gaps[1::2]} at their peers; "
                                       f"percent heard: {shares[::2]} and {shares[1::2]}")


main({"down": story})
