"""Calls by TURN and ICE on relays that have run for long. A preloaded library adds to CLOCK_BOOTTIME from 0.3 s after the start.

    wrap   Their clocks pass 2^32 ms (49.7 days) in the middle of the calls.
    year   They pass 8 times that (398 days).
"""
import json
import os
import subprocess

from rig.base import CONTROL, need, scratch_folder
from rig.stock import Fleet, Ice, Turn, connected, loop, main, now, pair

SHIM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <time.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    static int (*real)(clockid_t, struct timespec *); static double first; static long ahead;
    if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
    int result = real(clock, time);
    if (clock != CLOCK_BOOTTIME) return result;
    double now = time->tv_sec + time->tv_nsec / 1e9;
    if (!first) first = now, ahead = atol(getenv("AHEAD"));
    if (now > first + 0.3) time->tv_sec += ahead;
    return result;
}
"""


def case(wraps):
    folder, wrap = scratch_folder(), 2**32 / 1e6
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", f"{folder}/shim.so", "-ldl"], input=SHIM, text=True, check=True)
    need(now() % wrap < wrap - 5, "a clock that is not about to wrap")
    ahead, due = 0 if CONTROL else int(wraps * 1000 * wrap - wrap - now() % wrap - 16), now() + 16

    class Old(Fleet):
        def launch(self, name, program=None):
            os.environ.update(LD_PRELOAD=f"{folder}/shim.so", AHEAD=str(ahead))
            super().launch(name)
            del os.environ["LD_PRELOAD"]

    with Old() as fleet:
        def turn(protocol):
            return pair(Turn(fleet, "london/0", protocol), Turn(fleet, "paris/0", protocol))
        parties = connected(turn("udp") + turn("tcp") + pair(*map(Ice, fleet.call("london", "paris"))))
        need((began := now()) < due - 2, "calls before the wrap")
        loop.run(due + 6 - now())
        gaps = [round(it.gap(began) * 1e3) for it in parties]
        connected(turn("udp"))
        days = json.loads(fleet.admin("london/0", "/v1/status"))["uptime_s"] / 86400
        return max(gaps) > 200, f"after {days:.1f} days the longest gaps were {gaps} ms, and a new call connected"


main({"wrap": lambda: case(1), "year": lambda: case(8)})
