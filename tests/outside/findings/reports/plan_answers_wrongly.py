"""`meshline plan` gives a verdict that the running fleet, or the same table typed otherwise, contradicts.

    drained   both relays of a site are drained by name. The plan says that all its calls fit
    lone      one of a site's two relays is drained. The plan still says "also after any single failure"
    room      two of a site's four relays are drained. The plan says that calls fit which the fleet refuses
    risk      both links to a site name one risk. The plan says "also after any single failure"
    measured  the first relay in the directory is cut off. `--measured` says that no call can be placed
    column    the table says `yes` under `video`. The column is dropped without a word
    ditto     the table has ditto marks under `remarks`. A row is dropped without a word
"""
import re
import subprocess
import time

from rig.base import CONTROL, MESHLINE, named_case, need, say
from rig.relays import Fleet, main, until

SITES = ["london", "london", "paris", "paris", "new-york", "new-york"]
SAFE = "also after any single failure"


def plan(fleet, table, *flags):
    open(f"{fleet.dir}/calls.csv", "w").write(table)
    done = subprocess.run([MESHLINE, "plan", "calls.csv", *flags], cwd=fleet.dir, capture_output=True, text=True)
    say(f"exit {done.returncode}:", done.stdout.split("\n\n")[0], done.stderr)
    done.first = (done.stdout or done.stderr).strip().splitlines()[0]
    return done


def admitted(fleet, count, *mint):
    calls = []
    for _ in range(count):
        calls.append(call := fleet.call("london", "paris", mint))
        for party in call:
            party.is_muted = True
        until(lambda: call[0].got("admitted", "refused"), 10)
    return [call[0].got("admitted")[0]["edge"] for call in calls if call[0].got("admitted") and not call[0].got("video_refused")]


def drained(names=("london/0", "london/1")):
    fleet = Fleet(SITES, "--open-admin")
    if not CONTROL:
        fleet.run("drain", "--wait", *(word for name in names for word in ("--relay", name)))
    time.sleep(1)
    ready = [name for name in fleet.at("london") if fleet.get(name, "/readyz")]
    done = plan(fleet, "from,to,calls\nlondon,paris,2000\n")
    return (done.returncode == 0) != (len(ready) == 2), f"london has {len(ready)} relays in use; exit {done.returncode}: {done.first}"


def room():
    fleet = Fleet(["london mbps=10"] * 4 + SITES[2:], "--open-admin")
    if not CONTROL:
        fleet.run("drain", "--wait", "--relay", "london/2", "--relay", "london/3")
    time.sleep(4)
    done = plan(fleet, "from,to,calls,video_share\nlondon,paris,6,100%\n", "--measured")
    edges = admitted(fleet, 6, "--video")
    count = sum(edge.startswith("london") for edge in edges)
    return done.returncode == 0 and count < 6, f"the fleet admitted {count} of 6 video calls at london; exit {done.returncode}: {done.first}"


def risk():
    def link(site, risk):
        return f'\n[[link]]\nbetween = ["{site}", "new-york"]\nrisks = ["{risk}"]\n'
    fleet = Fleet(SITES, start=False, edit=lambda text: text + link("london", "cable-1") + link("paris", "cable-2" if CONTROL else "cable-1"))
    done = plan(fleet, "from,to,calls\nlondon,new-york,2000\n")
    return (SAFE in done.stdout) != CONTROL, f"new-york hangs on {1 + CONTROL} cable; exit {done.returncode}: {done.first}"


def measured():
    fleet = Fleet(SITES, "--open-admin")
    if not CONTROL:
        fleet.cut(["london/0"], [name for name in fleet.ip if name != "london/0"])
        until(lambda: not fleet.get("london/0", "/readyz"), 20, "the cut to be noticed")
    time.sleep(8)
    a, b = fleet.call("paris", "new-york")
    until(lambda: a.hears(0) > 20 and b.hears(0) > 20, 15, "a call")
    done = plan(fleet, "from,to,calls\nparis,new-york,10\n", "--measured")
    return done.returncode != 0, f"a call from paris to new-york works; exit {done.returncode}: {' '.join(done.stdout.splitlines()[:2])}"


def same_or_told(plain, typed):
    fleet = Fleet(SITES, start=False)
    right, done = plan(fleet, plain), plan(fleet, plain if CONTROL else typed)
    need(right.returncode == 1, "the plain table should not fit")
    is_told = done.stderr.strip() or re.search("column|heading|remark", done.stdout)
    return done.returncode == 0 and not is_told, f"typed plainly: {right.first} As given: {done.first}"


def column():
    return same_or_told("from,to,calls,video_share\nlondon,paris,2000,100%\n", "from,to,calls,video\nlondon,paris,2000,yes\n")
ROWS = "from,to,calls,remarks\nlondon,paris,100,evening peak\nparis,new-york,100,{0}\nlondon,new-york,9000,{0}\n"
def ditto():
    return same_or_told(ROWS.format("evening peak"), ROWS.format('"'))
CASES = dict(drained=drained, lone=lambda: drained(["london/1"]), room=room, risk=risk, measured=measured, column=column, ditto=ditto)
main(lambda: named_case(CASES)())
