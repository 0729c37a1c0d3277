"""A fleet of 0.2.1 is upgraded but for one proxy, which is then removed as a stolen one. The runbook's step 4 is followed.

    upgrade   the stores' log must not say that its certificate is revoked while that still opens them

With --control that proxy has been upgraded too.
"""
import os
import socket
import ssl
import time

from rig.base import CONTROL, need, until
from rig.hosts import Fleet
from rig.upkeep import NEW, main

STOLEN = "dublin/0"


def open_ports(fleet):
    context, home, count = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT), fleet.home(STOLEN), 0
    context.load_verify_locations(home / "cell-0-ca.pem")
    context.load_cert_chain(home / "cell-0.pem", home / "cell-0.key")
    for ip in (fleet.hosts[it][0] for it in fleet.stores()):
        try:
            with context.wrap_socket(socket.create_connection((ip, 2379), 2), server_hostname=ip) as link:
                link.sendall(b"GET /version HTTP/1.0\r\n\r\n")
                count += b"200 OK" in link.recv(999)
        except OSError:
            pass
    return count


def story(folder):
    fleet = Fleet(folder, need(os.environ.get("V_6A4C57E6"), "it needs $V_6A4C57E6"))
    for name in ("london/0", "paris/0", STOLEN):
        fleet.add(name)
    for node, site in enumerate(("london", "paris", "dublin")):
        fleet.add(f"store-0-{node}", f"{site} store=0")
    fleet.write()
    fleet.up(patience_s=60)
    time.sleep(5)
    fleet.op("publish", "--wait")
    fleet.program = NEW
    for name in fleet.stores() + [it for it in fleet.relays() if CONTROL or it != STOLEN]:
        fleet.stop(name)
        fleet.up(name)
        time.sleep(5)
    fleet.op("publish", "--wait")
    need(open_ports(fleet) == 3, "the certificate never worked")

    del fleet.hosts[STOLEN]
    fleet.write()
    need(fleet.op("publish", "--wait").returncode == 0, "the removal was not confirmed")
    fleet.kill(STOLEN)
    def logged():
        return sum("a removed proxy's certificate is revoked" in fleet.log(it) for it in fleet.stores())
    until(lambda: logged() == 3, 60)
    until(lambda: all(map(fleet.serves, fleet.stores())), 30, "the stores")
    time.sleep(10)
    status, count = fleet.op("status").returncode, open_ports(fleet)
    return logged() == 3 and status == 0 and count > 0, f"{logged()} stores log the revocation, status exits with {status}, and the certificate opens etcd at {count} of 3"


main(story)
