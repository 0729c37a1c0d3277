"""A copy of the publisher's key is used to take one of a cell's two proxies out. The operator undoes that as the manual says,
with `publish --serial 1 --after-theft` from the last good file. Later the other proxy crashes.

    proxy   the cell must go on acknowledging mail
    copied  the same, and the operator copies the files that `publish` names to the proxy's host

With --control the relay that is taken out is no proxy.
"""

import re
import shutil
import sys
import time

from rig.base import CONTROL, need, until
from rig.hosts import Fleet
from rig.upkeep import main


def story(folder):
    fleet = Fleet(folder)
    for name in ("london/0", "london/1", "paris/0", "paris/1", "dublin/0"):
        fleet.add(name)
    fleet.add_cell(0, "london")
    fleet.write()
    fleet.up(patience_s=90)
    time.sleep(3)
    fleet.op("publish", "--wait")
    need(fleet.leave_mail()[0] == 3, "the cell acknowledges nothing")

    victim, other = "paris/1" if CONTROL else "london/1", fleet.folder / "other"
    other.mkdir()
    for file in ("directory.toml", "publisher.key"):
        shutil.copy(fleet.out / file, other)
    tables = (other / "directory.toml").read_text().split("\n\n")
    text = "\n\n".join(it for it in tables if f'"{fleet.hosts[victim][0]}:7400"' not in it)
    (other / "directory.toml").write_text(text.replace(f', "{victim}"]', "]"))
    need(fleet.op("publish", "--directory", other / "directory.toml").returncode == 0, "the removal was not confirmed")
    time.sleep(20)

    undone = fleet.op("publish", "--serial", 1, "--after-theft")
    need(undone.returncode == 0, "the removal was not undone")
    for *files, source in re.findall(r"Copy the NEW (\S+) and (\S+) from (\S+)", undone.said if "copied" in sys.argv else ""):
        for file in files:
            shutil.copy(fleet.folder / source / file, fleet.home(victim))
    until(lambda: all(map(fleet.serves, fleet.hosts)), 60, "every relay and store")
    time.sleep(35)
    status = fleet.op("status")
    fleet.kill("london/0")
    time.sleep(3)
    acked = fleet.leave_mail(patience_s=30)[0]
    return acked < 3, f"`status` exited with {status.returncode}; after one proxy's crash {acked} of 3 messages were acknowledged in 30 s"


main(story)
