"""A cell is restored by the runbook, and `renew` is run at once, while one of its two proxies still runs $V0_2_0.

--control restarts that proxy with this program.
"""
import os
import shutil
import subprocess
import time

from office import Fleet
from rig.base import CONTROL, need, until
from rig.upkeep import main


def story(folder):
    fleet = Fleet(folder, ["london/0", "london/1", "paris/0"])
    stores = fleet.stores()
    fleet.up(), fleet.stop("london/0"), fleet.up("london/0", program=None if CONTROL else os.environ["V0_2_0"])
    fleet.stop(stores[0])
    subprocess.run(["cp", "-a", "--sparse=always", fleet.home(stores[0]) / "data", fleet.folder / "backup"], check=True)
    fleet.up(), time.sleep(3)
    need(fleet.leave_mail()[0] == 3, "the mail was not acknowledged")
    fleet.stop(*stores)
    for name in stores:
        shutil.rmtree(fleet.home(name) / "data")
    (fleet.folder / "backup").rename(fleet.home(stores[0]) / "data")
    fleet.start(*stores)
    done = fleet.op("renew", "--wait", check=False)
    until(lambda: all(map(fleet.serves, stores)), 40, "the cell"), time.sleep(5)
    acked, errors, _ = fleet.leave_mail()
    return not done.returncode and acked < 3, f"exit {done.returncode}: {done.said[:45]}; a new call: {acked} of 3 acknowledged, errors {errors}"


main(story)
