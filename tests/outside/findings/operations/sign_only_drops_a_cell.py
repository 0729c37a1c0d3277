"""`publish --serial 1 --sign-only` is run on a file from before a cell was added, and copied to each stopped relay.

--control leaves out `--sign-only`, and the file is then refused.
"""
import shutil
import time

from office import Fleet
from rig.base import CONTROL, need
from rig.upkeep import main


def story(folder):
    fleet = Fleet(folder, ["london/0", "paris/0", "amsterdam/0"], cell=False)
    fleet.up(), fleet.op("publish", "--wait")
    file = fleet.out / "directory.toml"
    older = file.read_text()
    fleet.add("paris/1"), fleet.add("paris/2"), fleet.add_cell(1, "paris"), fleet.apply()
    fleet.up(*fleet.stores()), fleet.op("publish", "--wait"), fleet.up(), time.sleep(3)
    acked, _, credential = fleet.leave_mail()
    need(acked == 3, "the mail was not acknowledged")
    file.write_text(older)
    done = fleet.op("publish", "--serial", 1, *["--sign-only"] * (not CONTROL), check=False)
    if not done.returncode:
        fleet.stop(*fleet.relays())
        for name in fleet.relays():
            shutil.copy(file, fleet.home(name))
        fleet.up("london/0", "paris/0", "amsterdam/0")
    cells = [it["id"] for it in fleet.in_force("london/0")["cell"]]
    got, errors, _ = fleet.collect(credential)
    return got < 3 and "cell" not in done.said, f"exit {done.returncode}; cells {cells}; {got} of 3 came; errors {errors}"


main(story)
