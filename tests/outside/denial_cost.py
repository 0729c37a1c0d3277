"""Measures what a denial and a change of one entry cost a relay when 8,400 are listed, of which two sites of 60 run. With $JOINS it also times sixty joins.

    MESHLINE=target/release/meshline PYTHONPATH=tests clients/js/test/isolated python3 tests/outside/denial_cost.py [RELAYS]

The cost is the processor time of each whole process until the change is in force at all, less that of as long an idle time.
"""

import base64
import os
import statistics
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from rig.upkeep import CASE, NEW, Fleet, main, need, spawn, until

LISTED, EACH, DENIALS = 8400, int(CASE or 60), 3


def absent_sites():
    def key():
        return base64.urlsafe_b64encode(os.urandom(32)).decode().rstrip("=")

    for site in range(2, LISTED // 60):
        yield f'\n[[site]]\nid = {site}\nname = "site-{site}"\nposition = [{site / 2}, {site}.0]\nneighbours = ["london"]\n'
        for number in range(60):
            host = f"127.3.{site}.{number + 1}"
            yield f'\n[[site.relay]]\nnumber = {number}\naddress = "{host}:7400"\nlanes = 1\nadmin = "http://{host}:9400"\n'
            yield f'exchange_key = "{key()}"\nsigning_key = "{key()}"\nmbps = 1000.0\n'


def spend(fleet, work):
    """How long `work` takes in seconds, and the milliseconds of processor time that each relay uses meanwhile."""
    def used():
        # This is the clock that clock_getcpuclockid(3) gives.
        return [time.clock_gettime(~it.pid << 3 | 2) for it in fleet.running.values()]

    began, before = time.time(), used()
    work()
    return time.time() - began, [1e3 * (b - a) for a, b in zip(before, used(), strict=True)]


def memory(fleet, field):
    """The median relay's `field` of proc_pid_status(5), in MiB."""
    texts = [Path(f"/proc/{it.pid}/status").read_text() for it in fleet.running.values()]
    return statistics.median(int(text.split(f"{field}:")[1].split()[0]) for text in texts) / 1024


def change(fleet, *words):
    def counts():
        return [fleet.log(name).count("new directory") for name in fleet.running]

    def until_stored():
        need(until(lambda: all(b > a for a, b in zip(before, counts(), strict=True)), 60), "the change did not spread")
        time.sleep(0.3)

    before, began = counts(), time.time()
    command = spawn([NEW, *words], cwd=fleet.folder, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    seconds, busy = spend(fleet, until_stored)
    need(command.wait() == 0, "the change failed")
    returned = time.time() - began
    _, idle = spend(fleet, lambda: time.sleep(seconds))
    costs = [a - b for a, b in zip(busy, idle, strict=True)]
    print(f"{words[0]}: in force after {seconds - 0.3:.1f} s, returned after {returned:.1f} s; "
          f"the median relay used {statistics.median(costs):.1f} ms, and the mean {statistics.mean(costs):.1f}; "
          f"it holds {memory(fleet, 'VmRSS'):.0f} MiB, and at most held {memory(fleet, 'VmHWM'):.0f}", flush=True)


def story(folder):
    fleet = Fleet(folder)
    for name in (f"{site}/{number}" for site in ("london", "paris") for number in range(EACH)):
        fleet.add(name)
    fleet.write()
    fleet.up(patience_s=90)
    fleet.edit(lambda text: text + "".join(absent_sites()))
    change(fleet, "publish")
    time.sleep(15)
    for number in range(DENIALS):
        change(fleet, "deny", "--user", f"user-{number}")
    for _ in range(DENIALS):
        fleet.edit(lambda text: "mbps = 999.0".join(text.rsplit("mbps = 1000.0", 1)))
        change(fleet, "publish")
    if "JOINS" in os.environ:
        registrar = spawn([NEW, "enrol", "hosts", "--listen", "127.0.0.1:0"], cwd=folder, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
        join, began = registrar.stdout.readline().split()[1:], time.time()
        with ThreadPoolExecutor(60) as pool:
            list(pool.map(lambda n: fleet.run(*join, "--out", f"new-{n}", f"127.4.0.{n + 1}", "paris"), range(60)))
        print(f"sixty joins took {time.time() - began:.1f} s")
    return False, "measured"


main(story)
