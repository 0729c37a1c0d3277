"""start: a minter starts in a fleet that lists 4,200 relays, of which three sites (180 relays) are dark. Three run, and the rest refuse connections.
Control: no site is dark."""
import base64
import os
import subprocess
import time

from rig.base import CONTROL, admin_page, drop
from rig.operators import OPTIONS, main, until


def absent_sites():
    def key():
        return base64.urlsafe_b64encode(os.urandom(32)).decode().rstrip("=")

    for site in range(3, 73):
        yield f'\n[[site]]\nid = {site}\nname = "site-{site}"\nposition = [{site / 2}, {site}.0]\nneighbours = ["london"]\n'
        for number in range(60):
            host = f"127.3.{site}.{number + 1}"
            yield f'\n[[site.relay]]\nnumber = {number}\naddress = "{host}:7400"\nlanes = 1\nadmin = "http://{host}:9400"\n'
            yield f'exchange_key = "{key()}"\nsigning_key = "{key()}"\nmbps = 1000.0\n'


def start(fleet):
    fleet.write([f"127.0.1.{n + 1} {site}" for n, site in enumerate(["london", "paris", "dublin"])], *OPTIONS)
    fleet.up()
    fleet.run("publish", "--wait")
    fleet.edit(lambda text: text + "".join(absent_sites()))
    fleet.run("publish", quiet=True)
    until(lambda: all(map(fleet.is_ready, fleet.running)), 30, "the relays")
    fleet.run("keygen", "--kind", "shared", "minter.key", quiet=True)
    if not CONTROL:
        drop("ip daddr 127.3.3.0-127.3.5.255 tcp dport 9400")
    waits = []
    for _ in range(2):
        began = time.time()
        minter = fleet.spawn("minter", "--token-file", "minter.key", "--listen", "127.0.0.1:9500", "--relay", fleet.url("london/0"), stdout=subprocess.DEVNULL)
        until(lambda: admin_page("127.0.0.1", "/readyz", 9500) is not None, 90)
        waits.append(round(time.time() - began, 1))
        minter.kill()
        minter.wait()
    return min(waits) > 15, f"beside a ready relay, the minter answered 503 for {waits} s"


main(start)
