"""A relay is removed as the runbook says for a stolen one, and keeps running. Its entry then gets back into the operator's
file, under a record that names its key as removed. `--control` leaves the entry out.

    old-contents    the tables of an earlier file are put under the present head and record
    overruled       a folder from a backup is published with --serial
"""

from rig.base import CONTROL, need
from rig.operators import OPTIONS, entries, main, until

LINES = [f"127.0.{s + 1}.{n + 1} {site}" for s, site in enumerate(["london", "paris", "madrid"]) for n in range(2)]
STOLEN = "madrid/1"


def remove(fleet):
    """Returns a backup of the operator's folder from before."""
    fleet.write(LINES, *OPTIONS)
    fleet.up()
    fleet.run("publish", "--wait")
    backup = fleet.copy_office("backup")
    fleet.write(LINES[:-1])
    fleet.run("publish", "--wait")
    need(STOLEN not in entries(fleet.in_force("london/0")), "it was not removed")
    need(until(lambda: not fleet.is_ready(STOLEN), 20), "it stayed ready")
    return backup


def verdict(fleet, done):
    is_listed = STOLEN in entries(fleet.in_force("london/0"))
    is_recorded = f'# fleet.removed."{STOLEN}"' in fleet.get("london/0", "/v1/directory")
    is_ready = until(lambda: fleet.is_ready(STOLEN), 8)
    return is_listed, f"publish exited with {done.returncode}; listed: {is_listed}, recorded as removed: {is_recorded}, ready: {is_ready}"


def old_contents(fleet):
    backup, path = remove(fleet), fleet.office / "fleet/directory.toml"
    now = path.read_text()
    old = now if CONTROL else (backup / "fleet/directory.toml").read_text()
    path.write_text(now[: now.index("[[site]]")] + old[old.index("[[site]]") :])
    return verdict(fleet, fleet.run("publish", "--wait", must=False))


def overruled(fleet):
    backup = remove(fleet)
    return verdict(fleet, fleet.run("publish", "--wait", "--serial", 50, at=None if CONTROL else backup, must=False))


main(old_contents, overruled)
