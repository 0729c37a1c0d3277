"""Usage, from a checkout's root: PYTHONPATH=tests python3 two_edges.py CASE [--control]

A relay is cut off from the others for 3 s, and 40 calls begin meanwhile. 30 s after the cut has healed, that relay is killed.
With --control the calls begin before the cut.

sidecar   The parties at its site are a server's.
browser   They do ICE as Chromium does.
"""

from rig.base import CONTROL, drop, need
from rig.sidecars import Sidecar
from rig.stock import Fleet, Ice, connected, loop, main, now, pair

CALLS, RELAY = 40, "london/2"


def story(start):
    with Fleet(relays=3) as fleet:
        credentials, ip, calls = [fleet.call("london", "paris") for _ in range(CALLS)], fleet.hosts[RELAY], []

        def place():
            for ours, theirs in credentials:
                calls.append(pair(start(ours), Ice(theirs)))
                loop.run(0.05)

        if CONTROL:
            place()
            loop.run(3)
        heal, began = drop(f"ip saddr {ip} ip daddr != 127.0.0.1", f"ip daddr {ip} ip saddr != 127.0.0.1"), now()
        if not CONTROL:
            place()
        loop.run(began + 3 - now())
        heal()
        parties, healed = connected(sum(calls, [])), now()
        loop.run(30)
        before, killed = max(it.gap(healed) for it in parties), now()
        need(before < 1, f"a gap of {before:.2f} s before the kill")
        fleet.kill(RELAY)
        loop.run(8)
        gaps = sorted(round(max(it.gap(killed) for it in call), 2) for call in calls)
        broken = sum(gap > 1 for gap in gaps)
        return broken, f"{broken} of {CALLS} calls were silent for over 1 s; the longest gaps were {gaps[-4:]}, and {before:.2f} s before the kill"


main({"sidecar": lambda: story(Sidecar().serve), "browser": lambda: story(Ice)})
