"""A host of `relay --join` crashes while the runbook's rotation of a secret is under way, and its supervisor restarts it.

    admin     `fleet/admin.key` is new, and the relays have yet to get their tokens
    metrics   the same for `fleet/metrics.key`, as after the theft of a relay

It is still listed, and its keys are good, so it must run. With --control `enrol` is stopped, and so refuses nothing.
"""

import signal
import time

from autoscaled import Host, found
from rig.base import CONTROL
from rig.operators import main


def rotate(fleet, file):
    registrar = found(fleet)
    host = Host(fleet, "127.0.2.1", "paris")
    fleet.run("keygen", "--kind", "shared", "next.key")
    (fleet.office / "next.key").rename(fleet.office / "fleet" / file)
    if CONTROL:
        registrar.kill()

    host.stop(signal.SIGKILL)
    starts, deadline = 0, time.time() + 30
    while time.time() < deadline and not host.is_ready():
        if host.process.poll() is not None:
            host.start()
            starts += 1
        time.sleep(1)
    if host.is_ready():
        return False, f"the host is ready after {starts} starts"
    return True, f"the host is not ready after 30 s and {starts} starts: {' '.join(host.log.read_text().splitlines()[-2:])}"


def admin(fleet):
    return rotate(fleet, "admin.key")


def metrics(fleet):
    return rotate(fleet, "metrics.key")


main(admin, metrics)
