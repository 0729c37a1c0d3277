"""`meshline check` is given one of a run's two folders. --control: it is given both."""
import subprocess
import time

from rig.hosts import NEW, start_process, usual
from rig.base import CONTROL, need
from rig.upkeep import main

SCENARIO = 'seed = 1\nduration_s = 14\n[world]\nsites = ["london", "paris"]\nrelays_per_site = 2\nrelay_mbps = 1000\nlink_mbps = 1000\n'
GROUP = '[[calls]]\nname = "{0}"\ncount = 4\nfrom = "{0}"\nto = "{0}"\nramp_s = 1\n'


def story(folder):
    fleet = usual(folder, cell=False, relays=("london/0", "london/1", "paris/0", "paris/1"))
    fleet.up()
    (fleet.folder / "run.toml").write_text(SCENARIO + GROUP.format("london") + GROUP.format("paris"))
    start, loads = int(time.time()) + 10, []
    for site in ("london", "paris"):
        fleet.add(site)
        command = [*fleet.spaces[site], NEW, "load", "run.toml", "--start", start, "--sites", site, "--clock-error-ms", 1, "--out", site]
        loads.append(start_process(command, cwd=folder, stdout=subprocess.DEVNULL))
    time.sleep(start + 6 - time.time())
    heal = fleet.drop("paris", "meta l4proto udp")
    time.sleep(3)
    heal()
    [it.wait(90) for it in loads]
    whole = fleet.op("check", "london", "paris", "--out", "whole")
    need(whole.returncode == 1, "the whole run should break a promise")
    part = fleet.op("check", "london", *["paris"] * CONTROL, "--out", "part")
    return part.returncode == 0, f"the whole run exits with 1, and this check with {part.returncode}"


main(story)
