"""A fleet lists no admin URLs, as by default. Its mailbox is moved from one file to a cell, which a power cut puts in doubt.

tunnel  a colleague runs `renew --to` through a tunnel to a relay that is no proxy. Their folder is from before the move.
        In the control it is up to date
"""

import re
import subprocess

from rig.base import CONTROL, PROGRAM, end_process, need, node_serves, start_process, time, until
from rig.operators import main

STORES, PROXIES = [f"127.0.2.{n + 1}" for n in range(3)], ["london/1", "london/2"]


def close_admin(f):
    """`meshline fleet` lists URLs without --open-admin only for loopback."""
    f.edit(lambda text: re.sub(r"(?m)^admin = .*\n", "", text))


def start_stores(f):
    command = [PROGRAM, "store", "--config"]
    stores = [start_process([*command, f.office / f"fleet/store-1-{n}/store.toml"], stderr=subprocess.DEVNULL) for n in range(3)]
    until(lambda: all(node_serves(it, True) for it in STORES), 60, "the stores")
    return stores


def tunnel(f):
    f.write([f"127.0.1.{n + 1} {site}" for n, site in enumerate(["london", "paris", "frankfurt"])], "--state", "state")
    f.up()
    to = ["--to", f.url("london/0")]
    close_admin(f)
    f.run("publish", *to)
    colleague = f.copy_office("colleague")
    with open(f.office / "hosts", "a") as hosts:
        hosts.writelines([f"{it} london store=1\n" for it in STORES] + ["127.0.1.4 london\n127.0.1.5 london\n"])
    f.write(None)
    stores = start_stores(f)
    close_admin(f)
    f.run("publish", *to)
    f.up(*PROXIES)
    time.sleep(3)
    f.stop(*PROXIES)
    for store in stores:
        end_process(store)
    time.sleep(1)
    start_stores(f)
    f.up(*PROXIES)

    def is_in_doubt():
        return bool(re.search(r"(?m)^meshline_mailbox_in_doubt\S* 1", f.get(PROXIES[0], "/metrics") or ""))

    need(until(is_in_doubt, 30), "the cell is not in doubt")
    done = f.run("renew", "--wait", *to, at=None if CONTROL else colleague, must=False)
    seen = f"`renew` exited {done.returncode}: {done.stdout.strip()[:70]!r}; the cell is in doubt: {is_in_doubt()}"
    return done.returncode == 0 and is_in_doubt(), seen


main(tunnel)
