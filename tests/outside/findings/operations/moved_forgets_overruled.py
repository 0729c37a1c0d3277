"""Two relays return with a confirmed denial that was overruled unseen, and set it aside. A reload then moves their `directory`.

--control moves nothing.
"""
import re
import shutil
import time

from office import Fleet
from rig.base import CONTROL, need, until
from rig.upkeep import main

*AWAY, STAYS = NAMES = ["london/0", "paris/0", "amsterdam/0"]


def story(folder):
    fleet = Fleet(folder, NAMES, cell=False)
    fleet.up(), fleet.op("publish", "--wait")
    colleague = "--directory", shutil.copytree(fleet.out, fleet.folder / "other") / "directory.toml"
    fleet.kill(STAYS), fleet.op("deny", "--user", "eve"), fleet.kill(*AWAY), fleet.start(STAYS), time.sleep(2)
    fleet.op("publish", "--serial", 1, *colleague), fleet.up(*AWAY)
    need(until(lambda: fleet.run("status", *colleague, check=False).said.count("overruled") == 2, 10), "nothing was set aside")
    for name in AWAY * (not CONTROL):
        (fleet.home(name) / "state").mkdir()
        fleet.edit(lambda text: re.sub(r"(?m)^directory = .*", 'directory = "state/directory.toml"', text), fleet.config(name))
    time.sleep(3)
    is_shown = "overruled" in fleet.op("status", *colleague, check=False).said
    fleet.op("publish", "--wait", *colleague)
    verdict = fleet.verdict("eve")
    return verdict != "denied", f"`status` still asked for a merge: {is_shown}; after `publish` the denied user is: {verdict}"


main(story)
