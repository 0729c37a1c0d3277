"""A change is undone with old contents under the present first line, from before a cell was added.

serial: `publish --serial 1`, which the refusals of plain `publish` suggest for other reasons. Every relay answers.
--control also puts the old first line back, and the file is then refused.
"""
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
    file.write_text(older if CONTROL else file.read_text().split("\n", 1)[0] + "\n" + older.split("\n", 1)[1])
    fleet.op("publish", check=False)
    done = fleet.op("publish", "--serial", 1, check=False)
    time.sleep(3)
    cells = [it["id"] for it in fleet.in_force("london/0")["cell"]]
    got, errors, _ = fleet.collect(credential)
    return got < 3, f"exit {done.returncode}; cells {cells}; {got} of 3 came; errors {errors}"


main(story)
