"""While one voter is down, a host of `relay --join` joins, carries a call, is cut off, and is forgotten. The other voters then die.
The operator overrules them from the folder in which `enrol` runs, and denies a user of that call.

    forgotten   `deny --wait` must not exit with 0 while that user is heard

With --control the first voter is up throughout.
"""
import subprocess
import time

from rig.base import CONTROL, need, node_serves, start_process, until
from rig.hosts import Fleet
from rig.upkeep import NEW, main


def story(folder):
    fleet = Fleet(folder)
    for name in ("london/0", "paris/0", "frankfurt/0"):
        fleet.add(name)
    fleet.write()
    fleet.up()
    fleet.op("publish", "--wait")
    fleet.run("keygen", "--kind", "shared", "join.key")
    CONTROL or fleet.kill("london/0")
    log = fleet.folder / "enrol.log"
    start_process([NEW, "enrol", "hosts", "--token-file", "join.key", "--forget-after", 10], cwd=folder, stdout=subprocess.DEVNULL, stderr=open(log, "w"))
    time.sleep(2)
    fleet.add("madrid/0")
    address = fleet.hosts["madrid/0"][0]
    host = start_process([*fleet.spaces["madrid/0"], NEW, "relay", "--join", "http://10.9.0.250:9401", "--token-file", "join.key", "--site", "madrid",
                          "--address", address, "--dir", "madrid"], cwd=folder, stderr=open(f"{folder}/madrid.log", "w"))
    until(lambda: node_serves(address, False), 30, "the host")
    a, b = fleet.call("one", "madrid", "madrid", "--users", "mallory", "bob")
    need(a.edge() == b.edge() == "madrid/0", "the call is elsewhere")
    for match, hook in (("ip saddr 10.9.0.0/25", "input"), ("ip daddr 10.9.0.0/25", "output")):
        fleet.drop("madrid/0", f"meta l4proto tcp drop\n{match}", hook)
    until(lambda: "madrid/0 has left" in log.read_text(), 90, "the host to be forgotten")
    need(fleet.op("deny", "--user", "eve", "--wait").returncode == 1, "the host was not recorded")
    fleet.kill(*list(fleet.running))
    fleet.start("london/0")
    time.sleep(3)
    need(fleet.op("publish", "--serial", 1).returncode == 0, "the voters were not overruled")
    code = fleet.op("deny", "--user", "mallory", "--wait").returncode
    since = time.time() + 2
    time.sleep(12)
    heard = sum(at > since for at in b.heard)
    need(host.poll() is None, "the host has ended")
    return code == 0 and heard > 0, f"deny --wait exited with {code}; from 2 to 12 s later {heard} packets of the denied user arrived"


main(story)
