"""Usage, from a checkout's root: PYTHONPATH=tests python3 downlink.py CASE [--control]

For 12 s all that is sent to three parties waits 0.35 s in a queue. What they send meets none, and their timestamps keep time.

sidecar   They are a server's, and the queue is between the sidecar and the server.
answers   The same, but only the server's answers to ICE's checks are slow, by 0.5 s. No media waits, in either direction.
browser   They do ICE as Chromium does, and the queue is on their downlinks.

With --control the wait is 0.15 s. $SIDECAR names another program for the sidecar.
"""

import os

from rig import sidecars
from rig.base import CONTROL, MESHLINE, say
from rig.stock import Fleet, Ice, connected, loop, main, now, pair


def hold(receiver, seconds, only_checks):
    handle = receiver.handle

    def later(data, source, at):
        if only_checks and data[:2] != b"\0\1":
            return handle(data, source, at)
        loop.at(at + (0.15 if CONTROL else seconds), lambda: handle(data, source, now()))

    receiver.handle = later


def story(has_sidecar, seconds=0.35, only_checks=False):
    sidecars.MESHLINE = os.environ.get("SIDECAR", MESHLINE)
    with Fleet(relays=2) as fleet:
        if has_sidecar:
            held = [sidecars.Sidecar()]
            calls = [held[0].call(fleet) for _ in range(3)]
        else:
            calls = [pair(*map(Ice, fleet.call("london", "paris"))) for _ in range(3)]
            held = [near for near, _ in calls]
        connected(sum(calls, []))
        loop.run(6)
        began = now()
        for receiver in held:
            hold(receiver, seconds, only_checks)
        loop.run(12)
        for name in fleet.hosts:
            say(name, fleet.metrics(name, "late"), fleet.metrics(name, "takeover"))
        sent = [(n, far) for near, far in calls for n, at in enumerate(near.sent) if began < at < now() - 1]
        lost, gap = sum(n not in far.seen for n, far in sent), max(far.gap(began) for _, far in calls)
        return gap > 1, f"{lost} of the {len(sent)} packets that they sent were lost, and the longest gap at the other party was {gap:.2f} s"


main({"sidecar": lambda: story(True), "answers": lambda: story(True, 0.5, True), "browser": lambda: story(False)})
