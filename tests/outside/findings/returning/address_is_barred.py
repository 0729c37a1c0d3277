"""`enrol` bars the address of a host that the operator has removed. It must bar no other, and a new token must lift the bar.

    overruled   a host is scaled in while one voter is down. The other two die, and the operator overrules them. The address is then used again
    upgraded    a host joined under $V_BF85ED7C. After the upgrade of `enrol` it is removed, the token is replaced, and the host is made afresh

With --control, that voter is up, or the host has joined again since the upgrade.
"""
import os
import re
import signal
import time

from autoscaler import Host, enrol, found
from rig.base import CONTROL, need
from rig.operators import main, until


def replace_token(fleet):
    fleet.run("keygen", "--kind", "shared", "next.key", quiet=True)
    (fleet.office / "next.key").rename(fleet.office / "join.key")


def try_again(fleet, ip):
    host = Host(fleet, ip, "paris")
    return (False, "a new host at that address joins") if host.start() else (True, f"a new host at that address says: {host.last_words()}")


def overruled(fleet):
    registrar = found(fleet)
    host = Host(fleet, "127.0.2.1", "paris").up()
    fleet.run("publish", "--wait")
    CONTROL or fleet.stop("london/0")
    host.stop(signal.SIGTERM)
    need(until(lambda: "has left" in (fleet.root / "enrol.log").read_text(), 10), "the host did not leave")
    time.sleep(1)
    fleet.stop(*list(fleet.running))
    fleet.start("london/0")
    time.sleep(3)
    fleet.run("publish", "--serial", 1)
    fleet.up("paris/0", "frankfurt/0")
    need(registrar.poll() is None and fleet.is_ready("london/0"), "the fleet is not back")
    return try_again(fleet, host.ip)


def upgraded(fleet):
    fleet.tool = need(os.environ.get("V_BF85ED7C"), "it needs $V_BF85ED7C")
    registrar = found(fleet)
    host = Host(fleet, "127.0.2.1", "paris").up()
    registrar.kill()
    registrar.wait()
    fleet.tool = None
    enrol(fleet)
    if CONTROL:
        host.stop()
        host.up()
    fleet.edit(lambda text: re.sub(r'\[\[site\.relay\]\]\n(?:\w.*\n)*?address = "127\.0\.2\.1:7400"\n(?:\w.*\n)*', "", text))
    fleet.run("publish", "--wait")
    host.stop()
    replace_token(fleet)
    return try_again(fleet, host.ip)


main(overruled, upgraded)
