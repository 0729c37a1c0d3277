"""A removed proxy's certificate, which all three stores have revoked, opens the cell again.

emptied    All three disks are lost, and the operator accepts the loss as the manual says.
restored   The cell is restored, by the runbook, from backups that are older than that proxy.

--control stops and starts all three stores with their own disks.
"""

import contextlib
import json
import os
import shutil
import signal
import ssl
import subprocess
import urllib.request

from mailrig import Cell
from rig.base import CONTROL, PROGRAM, need
from rig.stores import main, until


def opens(fleet, proxy):
    """The stores that answer a read with this proxy's certificate."""
    home, context = fleet.home(proxy), ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.load_verify_locations(home / "cell-0-ca.pem"), context.load_cert_chain(home / "cell-0.pem", home / "cell-0.key")
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context))

    def answers(name):
        with contextlib.suppress(OSError, ValueError):
            return "header" in json.load(opener.open(f"https://{fleet.address[name]}:2379/v3/kv/range", b'{"key":"aA=="}', timeout=5))

    return [name for name in fleet.stores if answers(name)]


def stop(fleet, *names):
    for name in names:
        os.kill(fleet.running[name].pid, signal.SIGTERM)
    for name in names:
        fleet.running.pop(name).wait()


def remove(fleet, old, new=None):
    marks = {name: fleet.mark(name) for name in fleet.stores}
    stop(fleet, old)
    del fleet.lines[old]
    fleet.relays.remove(old)
    if new:
        fleet.address[new] = f"127.9.0.{len(fleet.address) + 1}"
        fleet.relays.append(new)
        fleet.lines[new] = fleet.line(new)
    fleet.apply()
    fleet.run("publish")
    if new:
        need(new in fleet.proxies(), "the new relay is no proxy")
        fleet.start(new)
    need(all(fleet.logs(name, "certificate is revoked", marks[name], 60) for name in fleet.stores), "the stores revoked nothing")
    need(fleet.serving(fleet.stores + fleet.relays), "the fleet does not serve")


def case(how):
    with Cell(relays=4, tls=True) as fleet:
        fleet.start_all()
        fleet.run("publish", "--wait")
        if how == "restored":
            stop(fleet, "store-0-0")
            shutil.copytree(fleet.data("store-0-0"), fleet.folder / "backup")
            fleet.start("store-0-0")
            need(fleet.serving(), "the store did not return")
            remove(fleet, "london-1", "london-4")
        gone, new = ("london-4", "london-5") if how == "restored" else ("london-1", "london-4")
        need(until(lambda: len(opens(fleet, gone)) == 3, 20), "the proxy had no access to begin with")
        remove(fleet, gone, new)
        need(not opens(fleet, gone) and opens(fleet, "london-0"), "the revocation did not work")
        stop(fleet, *fleet.stores)
        for name in fleet.stores * (not CONTROL):
            shutil.rmtree(fleet.data(name))
            if how == "emptied":
                (fleet.home(name) / "served").unlink(missing_ok=True)
        if how == "restored" and not CONTROL:
            shutil.copytree(fleet.folder / "backup", fleet.data("store-0-0"))
        fleet.start(*fleet.stores)
        need(fleet.serving(fleet.stores, 90), "the cell did not start again")
        if not CONTROL:
            need(until(lambda: subprocess.run([PROGRAM, "renew", "--wait"], cwd=fleet.folder, capture_output=True).returncode == 0, 40, 2), "no renewal")
        # Proxies repeat their notices every 30 s, and the stores then take 10 s.
        until(lambda: fleet.serving(fleet.stores) and not opens(fleet, gone), 50, 2)
        need(until(lambda: len(opens(fleet, "london-0")) == 3, 30), "a listed proxy has no access")
        open_ones = opens(fleet, gone)
        return bool(open_ones), f"{len(open_ones)} of 3 stores answer the certificate of the removed proxy {gone}, which all had revoked"


main({how: lambda how=how: case(how) for how in ("emptied", "restored")})
