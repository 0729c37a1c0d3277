"""All hosts of a site that has only hosts of `relay --join` are terminated without notice. The other three sites have seven relays each.

    terminated   the two lowest-numbered relays of each of those are no gateways towards it

The sites' ids are chosen for that. With --control they are 0, 1 and 2, and london/0 is such a gateway.
"""
import re
import time

from rig.base import CONTROL, need
from rig.operators import OPTIONS, entries, main, until
from scaling import SITES, Host, enrol


def terminated(f):
    f.write([f"127.0.1.{n + 1} {site}" for n, site in enumerate(SITES * 7)], *OPTIONS, "--link-mbps", "300")
    if not CONTROL:
        f.edit(lambda text: re.sub(r"\[\[site\]\]\nid = (\d)", lambda it: f"[[site]]\nid = {int(it[1]) + 26}", text))
        f.write(None)
    f.up(seconds=90)
    f.run("publish", "--wait", quiet=True)
    f.run("keygen", "--kind", "shared", "join.key", quiet=True)
    enrol(f, 10)
    hosts = [Host(f, f"127.0.2.{n + 1}", "madrid") for n in range(2)]
    need(until(lambda: all(it.is_ready() for it in hosts), 40), "the hosts did not join")
    for host in hosts:
        host.stop()
    began, ghosts = time.time(), lambda: [it for it in entries(f.in_force("london/0")) if it.startswith("madrid/")]
    until(lambda: not ghosts(), 70, step=2)
    return ghosts(), f"with --forget-after 10, {ghosts()} are listed {time.time() - began:.0f} s after they died"


main(terminated)
