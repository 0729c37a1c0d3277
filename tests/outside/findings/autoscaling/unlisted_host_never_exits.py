"""A new host of `relay --join` is not confirmed, since two of three voters are down. It is restarted while `enrol` is down too. Then all come back.

    outage   the host must get into the fleet, or exit so that it is restarted

With --control `enrol` stays up.
"""
import time

from rig.base import CONTROL, need
from rig.operators import main, until
from scaling import Host, enrol, found


def outage(f):
    registrar = found(f)
    f.stop("london/0", "frankfurt/0")
    host = Host(f, "127.0.2.1", "paris")
    need(until(lambda: not host.runs_now(), 60), "the join was confirmed")
    if not CONTROL:
        registrar.kill()
        registrar.wait()
    host.start()
    time.sleep(3)
    f.up("london/0", "frankfurt/0")
    CONTROL or enrol(f)
    end = time.time() + 60
    while time.time() < end and not host.is_ready():
        host.runs_now() or host.start()
        time.sleep(1)
    print(*(it for it in host.log.read_text().splitlines() if it and " INFO " not in it), sep="\n")
    status = f.run("status", must=False).returncode
    return not host.is_ready(), f"with the fleet and `enrol` back, the host {'is ready' if host.is_ready() else 'still runs unlisted after a minute'}, after {host.runs} starts; status exited with {status}"


main(outage)
