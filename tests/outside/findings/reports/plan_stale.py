"""`plan --measured` from a folder that is behind the fleet's directory. --control: the folder has fetched that.

removed: a colleague has removed two of london's four relays.   drained: she has drained them.
"""
import shutil
import time

from rig.hosts import usual
from rig.base import CONTROL, need
from rig.upkeep import CASE, main


def story(folder):
    fleet = usual(folder, cell=False, relays=[f"london/{n}" for n in range(4)] + ["paris/0", "paris/1"])
    fleet.up()
    fleet.run("publish", "--wait")
    mine = shutil.copytree(fleet.out, fleet.folder / "mine") / "directory.toml"
    if CASE == "removed":
        lines = (fleet.folder / "hosts").read_text().splitlines(True)
        (fleet.folder / "hosts").write_text("".join(it for it in lines if not it.startswith(("10.9.0.3 ", "10.9.0.4 "))))
        fleet.run("fleet", "hosts")
        fleet.run("publish", "--wait")
        fleet.stop("london/2", "london/3")
    else:
        fleet.run("drain", "--relay", "london/2", "--relay", "london/3", "--wait")
    time.sleep(5)
    if CONTROL:
        mine.write_text(fleet.get("london/0", "/v1/directory")[1])
    (fleet.folder / "calls.csv").write_text("from,to,calls,video_share\nlondon,london,1000,25%\n")
    need(fleet.op("plan", "calls.csv", "--measured").returncode == 1, "the calls fit the present fleet")
    done = fleet.op("plan", "calls.csv", "--measured", "--directory", "mine/directory.toml")
    return done.returncode == 0, f"exit {done.returncode}; {done.stderr.strip()!r}; {done.stdout.splitlines()[0]}"


main(story)
