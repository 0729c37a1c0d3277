"""Two of a site's four relays are drained, the site is filled with video calls, and one relay dies. The control lists only two.

    failure  admitted calls lose their video
    metric   the site refuses calls while `meshline_reserved_ratio` is too low for MeshlineNearlyFull
    route    `meshline route` shows a path, and exits with 0, for a site that refuses even audio. No drain; the control leaves it empty
"""
import re
import subprocess
import time
import urllib.request

from rig.base import CONTROL, HTTP, MESHLINE, named_case, need
from rig.relays import Fleet, VIDEO, main, until


def fill(fleet, count, *mint, **keys):
    calls = []
    for _ in range(count):
        calls.append(call := fleet.call("london", "paris", mint, **keys))
        until(lambda: call[0].got("admitted", "refused"), 10, "a verdict")
        time.sleep(1)
    return [call for call in calls if call[0].got("admitted")]


def full_site(is_drained, count=7, **keys):
    fleet = Fleet(["london mbps=10"] * (2 + 2 * is_drained) + ["paris", "paris", "new-york"], "--open-admin")
    if is_drained:
        fleet.run("drain", "--wait", "--relay", "london/2", "--relay", "london/3")
    time.sleep(4)
    calls = fill(fleet, count, "--video", **keys)
    need(not count or 0 < len(calls) < count, "the site should fill up")
    return fleet, calls


def failure():
    fleet, calls = full_site(not CONTROL, video_size=1200)
    time.sleep(5)
    fleet.kill("london/0")
    time.sleep(5)
    since = time.time()
    time.sleep(20)
    heard = [b.hears(since, VIDEO) // 20 for _, b in calls]
    return min(heard) < 70, f"{len(calls)} calls admitted; from 5 to 25 s after the death they got {heard} packets of video a second, at {[a.kbps for a, _ in calls]} kbit/s"


def metric():
    fleet, calls = full_site(not CONTROL)
    def token(name):
        return {"authorization": "Bearer " + open(fleet.folder(name) + "/admin.key").read().strip()}
    pages = [HTTP.open(urllib.request.Request(f"http://{fleet.ip[it]}:9400/metrics", headers=token(it))).read().decode() for it in fleet.at("london")]
    ratio = max(map(float, re.findall(r'meshline_reserved_ratio\{to=""\} (\S+)', "".join(pages))))
    return ratio <= 0.85, f"{7 - len(calls)} of 7 calls refused, at a reserved ratio of {ratio:.2f}"


def route():
    fleet, _ = full_site(False, 0 if CONTROL else 3)
    fill(fleet, 2)
    done = subprocess.run([MESHLINE, "route", "london", "paris"], cwd=fleet.dir, capture_output=True, text=True)
    is_shown, is_admitted = done.returncode == 0 and not re.search("full|room|refus", done.stdout + done.stderr), bool(fill(fleet, 1))
    return is_shown != is_admitted, f"`route` shows a path: {is_shown}; the next audio call was admitted: {is_admitted}"


main(lambda: named_case(dict(failure=failure, metric=metric, route=route))())
