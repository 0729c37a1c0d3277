"""An admitted call's issuer is removed, and a party's relays restart with empty disks. That party, a program of 0.2.0, then runs
for a second from its state file, and again 12 s later. The call must go on. With --control the old issuer stays listed.
"""
import os
import re
import shutil
import time

from office import Fleet
from rig.base import CONTROL, need, until
from rig.upkeep import Party, main

LONDON = ["london/0", "london/1"]


def story(folder):
    apps = os.path.abspath(need(os.environ.get("V0_2_0"), "V0_2_0 must name the program of 0.2.0"))
    fleet = Fleet(folder, [*LONDON, "paris/0", "paris/1"], cell=False)
    fleet.up(), time.sleep(3)
    a, b = fleet.call("call", program=apps, state=True)
    key = fleet.keygen("issuer", "next.key")
    for change in [rf'["{key}", \1]', f'["{key}"]'][: 2 - CONTROL]:
        fleet.edit(lambda text, it=change: re.sub(r"(?m)^issuers = \[(.*)\]", f"issuers = {it}", text))
        fleet.op("publish", "--wait")
    time.sleep(12)
    a.kill(), fleet.kill(*LONDON)
    for name in LONDON:
        shutil.rmtree(fleet.home(name))
    fleet.up()
    brief = Party(a.file, apps, True)
    time.sleep(1), brief.kill(), time.sleep(12)
    a, began = Party(a.file, apps, True), time.time()
    a.speak()
    is_heard = until(lambda: b.heard[-1] > began, 70)
    ends = [it["reason"] for it in a.saw("ended") + b.saw("ended")]
    return not is_heard, f"heard again: {is_heard}, after {b.gap(began)} s; ends: {ends}"


main(story)
