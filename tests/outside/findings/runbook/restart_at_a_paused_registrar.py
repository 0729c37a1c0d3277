"""`enrol` is paused. A host of `relay --join` crashes, and its supervisor restarts it.

    paused   it is still listed, and needs no registrar, so it must be ready within a minute

With --control `enrol` is killed instead.
"""

import signal
import time

from autoscaled import Host, found
from rig.base import CONTROL
from rig.operators import main, until


def paused(fleet):
    registrar = found(fleet)
    host = Host(fleet, "127.0.2.1", "paris")
    registrar.send_signal(signal.SIGKILL if CONTROL else signal.SIGSTOP)
    host.stop(signal.SIGKILL)
    host.start()
    began, lines = time.time(), len(host.log.read_text().splitlines())
    is_ready = until(host.is_ready, 60)
    said = len(host.log.read_text().splitlines()) - lines
    return not is_ready, f"after {time.time() - began:.0f} s the host is {'ready' if is_ready else 'not ready'}, and has logged {said} lines"


main(paused)
