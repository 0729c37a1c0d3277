"""The join token is replaced, as the runbook says after a theft, while `enrol --token-file` runs. --control restarts `enrol` too."""
import os
import shutil
import subprocess
import time

from rig.base import CONTROL, need
from rig.operators import OPTIONS, main


def replaced(fleet):
    fleet.write(["127.0.1.1 london", "127.0.1.2 paris", "127.0.1.3 madrid"], *OPTIONS)
    fleet.up()
    for name in ("old.key", "new.key"):
        fleet.run("keygen", "--kind", "shared", name)
    shutil.copy(fleet.office / "old.key", fleet.office / "join.key")

    def enrol():
        process = fleet.spawn("enrol", "hosts", "--listen", "127.0.0.1:9401", "--token-file", "join.key", stdout=subprocess.DEVNULL)
        time.sleep(2)
        return process

    def joins(token, host):
        return fleet.join(["http://127.0.0.1:9401", "--token-file", fleet.office / token], f"127.0.1.{host} london", must=False)[1].returncode == 0

    registrar = enrol()
    need(not joins("new.key", 10), "a wrong token was taken")
    shutil.copy(fleet.office / "new.key", fleet.office / "join.next")
    os.rename(fleet.office / "join.next", fleet.office / "join.key")
    if CONTROL:
        registrar.kill(), registrar.wait(), enrol()
    time.sleep(10)
    old, new = joins("old.key", 11), joins("new.key", 12)
    has_secret = (fleet.root / "host-127.0.1.11/fleet.key").exists()
    return old, f"10 s after the file was replaced, the old token joins: {old}, and gets the fleet secret: {has_secret}; the new token joins: {new}"


main(replaced)
