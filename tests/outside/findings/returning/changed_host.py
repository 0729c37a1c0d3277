"""A host of `relay --join` comes back with its disk, but not as it was. It must serve as a new host would.

    address   it has another address
    line      its line gains `tcp=` and a lane, and then loses them

With --control it comes back with an empty folder.
"""
import shutil
import signal
import socket
from types import SimpleNamespace

from autoscaler import Host, found
from rig.base import CONTROL
from rig.operators import main
from rig.stock import Turn


def restart(host, how):
    host.stop(how)
    CONTROL and shutil.rmtree(host.dir)
    return host.start()


def serves_turn(fleet, host):
    client = Turn(SimpleNamespace(hosts={"it": host.ip}, secret=(fleet.office / "fleet/turn.secret").read_text().strip()), "it", must=False)
    client.release()
    return client.code == 0


def address(fleet):
    found(fleet)
    host, seen = Host(fleet, "127.0.2.1", "paris").up(), []
    for number, how in enumerate((signal.SIGKILL, signal.SIGTERM), 2):
        host.ip = f"127.0.2.{number}"
        seen.append(restart(host, how) and serves_turn(fleet, host))
    return not all(seen), f"it served after a crash and after a stop: {seen}"


def line(fleet):
    found(fleet)
    host, seen = Host(fleet, "127.0.2.1", "paris").up(), []
    for host.settings, how in ((["tcp=7443", "lanes=2"], signal.SIGKILL), ([], signal.SIGTERM)):
        is_ready = restart(host, how)
        with socket.socket() as probe:
            seen.append(is_ready and serves_turn(fleet, host) and (probe.connect_ex((host.ip, 7443)) == 0) == bool(host.settings))
    return not all(seen), f"it served by its line after each change: {seen}"


main(address, line)
