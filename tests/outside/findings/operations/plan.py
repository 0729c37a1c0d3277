"""`meshline plan --measured` counts on a link that is down. Control: none is cut."""

import subprocess
import time
from pathlib import Path

from rig.relays import CONTROL, MESHLINE, Fleet, main


def story() -> tuple[bool, str]:
    fleet = Fleet(2 * ["london", "paris", "madrid"])
    Path(fleet.dir, "calls.csv").write_text("from,to,calls\nlondon,paris,10\n")
    if not CONTROL:
        fleet.cut(fleet.at("paris"), fleet.at("madrid"))
    time.sleep(8)
    said = subprocess.run([MESHLINE, "plan", "calls.csv", "--measured"], cwd=fleet.dir, capture_output=True, text=True, check=False).stdout
    return ("All 10 calls fit" if CONTROL else "10 have no backup path") not in said, " ".join(said.splitlines()[:2])


main(story)
