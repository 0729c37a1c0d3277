"""A proxy is removed from a fleet whose autoscaler has removed so many relays before. Its certificate must be revoked.

The earlier removals would take months, so their lines are written into the directory as `enrol` writes them.
With --control there are a thousand.
"""

import contextlib
import socket
import ssl
import time

from rig.base import CONTROL, need, until
from rig.hosts import Fleet
from rig.upkeep import CASE, main

EARLIER, REMOVED = 1_000 if CONTROL else int(CASE or 200_000), "london/1"


def open_stores(fleet, stores):
    context, home, count = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT), fleet.home(REMOVED), 0
    context.load_verify_locations(home / "cell-0-ca.pem")
    context.load_cert_chain(home / "cell-0.pem", home / "cell-0.key")
    for ip in (fleet.hosts[it][0] for it in stores):
        with contextlib.suppress(OSError), context.wrap_socket(socket.create_connection((ip, 2379), 5), server_hostname=ip) as link:
            link.sendall(b"GET /version HTTP/1.0\r\n\r\n")
            count += b"200 OK" in link.recv(999)
    return count


def story(folder):
    fleet = Fleet(folder)
    for name in ("london/0", REMOVED, "paris/0"):
        fleet.add(name)
    for node, site in enumerate(("london", "london", "paris")):
        fleet.add(f"store-0-{node}", f"{site} store=0")
    fleet.write()
    lines = "".join(f'# fleet.removed."gone-{n % 140}/{n // 140 % 256}".{n:016x} = 9\n' for n in range(EARLIER))
    fleet.up(patience_s=90)
    time.sleep(3)
    fleet.op("publish", "--wait")
    fleet.edit(lambda it: it.replace("\n# fleet.secret.", f"\n{lines}# fleet.secret.", 1))
    need(fleet.op("publish", "--wait").returncode == 0, "the earlier removals were not confirmed")
    need(open_stores(fleet, fleet.stores()) == 3, "the certificate never worked")

    del fleet.hosts[REMOVED]
    fleet.write()
    need(fleet.op("publish", "--wait").returncode == 0, "the removal was not confirmed")
    fleet.kill(REMOVED)

    def logged():
        return sum("certificate is revoked" in fleet.log(it) for it in fleet.stores())

    until(lambda: logged() == 3, 120, step=1)
    until(lambda: all(map(fleet.serves, fleet.stores())), 30, "the stores")
    need(fleet.leave_mail()[0] == 3, "the cell acknowledges nothing")
    count = open_stores(fleet, fleet.stores())
    return count > 0, f"after {EARLIER} earlier removals, {logged()} stores log the revocation, and the certificate opens {count} of 3"


main(story)
