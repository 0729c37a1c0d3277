"""A fleet of $V_BF85ED7C is upgraded under calls, and then taken back. Each host has its own network, so the cell and the admin ports have TLS.

It has a cell with mail, a denial, `enrol` and hosts of `relay --join`. Denials are made, and hosts come and go, while versions are mixed.
A proxy is removed before the way back, and must stay shut out.

    there-and-back   every denial must hold, all mail must come, and no call may have a gap of a second

With --control nothing is upgraded.
"""
import os
import signal
import socket
import ssl
import subprocess
import time

from rig.base import CONTROL, end_process, need, node_serves, say, start_process, until
from rig.hosts import Fleet
from rig.upkeep import NEW, Party, main

PERMANENT = ["london/0", "london/1", "paris/0", "paris/1", "dublin/0", "dublin/1"]


def open_ports(fleet, proxy):
    context, home, count = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT), fleet.home(proxy), 0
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
    old = need(os.environ.get("V_BF85ED7C"), "it needs $V_BF85ED7C")
    new, fleet, faults, denied, mail, joined = old if CONTROL else NEW, Fleet(folder, old), [], [], [], {}
    for name in PERMANENT:
        fleet.add(name)
    for node, site in enumerate(("london", "paris", "dublin")):
        fleet.add(f"store-0-{node}", f"{site} store=0")
    fleet.write()
    fleet.up(patience_s=90)
    fleet.op("publish", "--wait")
    fleet.run("keygen", "--kind", "shared", "join.key")
    addresses = {}
    for name in ("a", "b", "c"):
        fleet.add(name, "madrid")
        addresses[name] = fleet.hosts.pop(name)[0]

    def enrol(program):
        "enrol" in joined and end_process(joined["enrol"])
        joined["enrol"] = start_process([program, "enrol", "hosts", "--token-file", "join.key", "--forget-after", 20], cwd=folder,
                                        stdout=subprocess.DEVNULL, stderr=open(f"{folder}/enrol.log", "a"))
        time.sleep(2)

    def join(name, program, how=signal.SIGKILL):
        name in joined and end_process(joined[name], how)
        joined[name] = start_process([*fleet.spaces[name], program, "relay", "--join", "http://10.9.0.250:9401", "--token-file", "join.key",
                                      "--site", "madrid", "--address", addresses[name], "--dir", name], cwd=folder, stderr=open(f"{folder}/{name}.log", "a"))
        if not until(lambda: node_serves(addresses[name], False), 40):
            faults.append(f"host {name} did not start: {fleet.log(name)[-300:]}")

    def check(stage, *programs):
        say("--", stage)
        for program in programs:
            denied.append(f"user{len(denied)}")
            if (done := fleet.op("deny", "--user", denied[-1], "--wait", program=program)).returncode:
                faults.append(f"{stage}: deny said {done.said[-200:]}")
            acked, errors, file = fleet.leave_mail(program)
            mail.append(file)
            if acked != 3 or errors:
                faults.append(f"{stage}: {acked} acknowledged, {errors}")
        for user in denied[0], denied[-1]:
            party = Party(fleet.mint(f"{stage}-{user}".replace(" ", "-"), "madrid", "paris", "--users", user, "bob")[0], old)
            until(lambda it=party: it.saw("admitted", "refused"), 5)
            party.saw("refused") or faults.append(f"{stage}: {user} was not refused")
            party.kill()

    def replace(names, program):
        for name in names:
            fleet.stop(name)
            fleet.up(name, program=program)
            time.sleep(4)

    enrol(old)
    join("a", old), join("b", old)
    calls = [fleet.call(f"long-{n}", *sites) for n, sites in enumerate([("london", "paris"), ("dublin", "paris"), ("london", "dublin")])]
    time.sleep(2)
    since = time.time()
    check("before", old)
    replace(fleet.stores(), new)
    check("new stores", new, old)
    replace(PERMANENT[::2], new)
    join("a", new)
    check("mixed", new, old)
    enrol(new)
    join("b", old), join("c", new)
    replace(PERMANENT[1::2], new)
    join("b", new, signal.SIGTERM)
    end_process(joined.pop("c"), signal.SIGTERM)
    fleet.drop("c", "meta l4proto tcp")
    check("upgraded", new)

    proxy = next(it for it in reversed(PERMANENT) if (fleet.home(it) / "cell-0.pem").exists())
    need(open_ports(fleet, proxy) == 3, "the certificate never worked")
    fleet.stop(proxy)
    hosts = fleet.folder / "hosts"
    address = fleet.hosts.pop(proxy)[0]
    hosts.write_text("".join(it for it in hosts.read_text().splitlines(True) if not it.startswith(address + " ")))
    fleet.op("fleet", "hosts", program=new)
    fleet.op("publish", "--wait", program=new)
    until(lambda: all("certificate is revoked" in fleet.log(it) for it in fleet.stores()), 60) or faults.append("the revocation was not logged")
    until(lambda: all(map(fleet.serves, fleet.stores())), 30, "the stores")
    say([line for it in fleet.stores() for line in fleet.log(it).splitlines() if "removed proxy" in line])
    check("revoked", new)

    enrol(old)
    join("a", old), join("b", old)
    replace([it for it in PERMANENT if it != proxy], old)
    check("old relays", old, new)
    replace(fleet.stores(), old)
    check("back", old)
    open_ports(fleet, proxy) and faults.append("the removed proxy has access again")
    fleet.op("status").returncode and faults.append("status fails")
    gaps, collected = [it.gap(since) for call in calls for it in call], [fleet.collect(it) for it in mail]
    whole = collected.count((3, [], True))
    return faults or max(gaps) > 1 or whole < len(mail), f"gaps of {gaps} s; {whole} of {len(mail)} calls' mail came; {len(denied)} denials; faults: {faults}"


main(story)
