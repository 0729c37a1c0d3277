"""The last relay of $RELEASED is cut off, together with all of another site but its voters. Then a user is denied."""

import os
import re
import time

from rig.operators import CONTROL, OPTIONS, Fleet, main


def last_relay(fleet: Fleet) -> tuple[bool, str]:
    fleet.tool = os.environ["RELEASED"]
    fleet.write([*(f"127.0.1.{host} london" for host in range(1, 17)), "127.0.1.20 paris"], *OPTIONS)
    fleet.programs = dict.fromkeys(fleet.addresses, fleet.tool)
    fleet.up()
    fleet.tool, fleet.programs = None, {"paris/0": fleet.tool}
    for name in (f"london/{number}" for number in range(16)):
        fleet.stop(name)
        fleet.up(name)
    fleet.run("deny", "--user", "trudy")
    time.sleep(3)
    followers = re.findall("# non-voters (.*)", (fleet.office / "fleet/directory.toml").read_text())[0].split()
    if not CONTROL:
        fleet.cut("paris/0", *followers)
    fleet.run("deny", "--user", "eve")
    verdict = fleet.call("paris", "paris", users=("eve", "bob"), seconds=8)
    return bool(verdict) and verdict["event"] == "admitted", f"the denied user got {verdict}"


main(last_relay)
