"""Cells with TLS.

turned-on:      a plaintext cell is stopped and given TLS, and the operator does as its logs say. --control: it stays plaintext.
renewed:        certificates of 60 s are renewed on disk long before they expire. --control: each service is restarted then.
"""
import re
import signal
import subprocess
import time

from rig.hosts import usual
from rig.base import CONTROL, named_case, need, say, until
from rig.upkeep import main


def without_tls(fleet):
    for name in fleet.hosts:
        first = "allow_plaintext = true\n" * (name in fleet.stores())
        fleet.edit(lambda text, first=first: first + re.sub(r"(?m)^\[(mailbox\.)?tls\]\n(.+\n)+", "", text), fleet.config(name))


def show(fleet, name, since=0):
    lines = {re.sub(r"\d", "", line)[:150]: line[:330] for line in fleet.log(name)[since:].splitlines()}
    say(name, *lines.values(), sep="\n    ")


def turned_on(folder):
    fleet = usual(folder)
    stores, with_tls = fleet.stores(), {name: fleet.config(name).read_text() for name in fleet.hosts}
    without_tls(fleet)
    fleet.up()
    time.sleep(3)
    acked, _, file = fleet.leave_mail()
    need(acked == 3, "the mail was not acknowledged")
    fleet.stop(*stores, "london/0", "london/1")
    for name, text in {} if CONTROL else with_tls.items():
        fleet.config(name).write_text(text)
    fleet.start(*stores, "london/0", "london/1")
    moved, deadline = [], time.time() + 120
    while time.time() < deadline and not until(lambda: all(map(fleet.serves, stores)), 15, step=1):
        for name in [it for it in stores if it not in moved and "move its data_dir away" in fleet.log(it)][:1]:
            show(fleet, name)
            fleet.stop(name)
            (fleet.home(name) / "data").rename(fleet.home(name) / "damaged")
            fleet.start(name)
            moved.append(name)
        if any("undo that in all three stores" in fleet.log(it) for it in stores):
            fleet.stop(*stores, "london/0", "london/1")
            without_tls(fleet)
            fleet.up()
    time.sleep(10)
    show(fleet, stores[0], -1500)
    found = fleet.collect(file)
    called = sum("database is damaged" in fleet.log(it) for it in stores)
    return found[0] < 3, f"{called} sound disks were called damaged, and {len(moved)} moved away as told; mail, errors, settled: {found}"


def certify(fleet, name, seconds):
    """As an operator's own authority does. The key stays, and the file is replaced by renaming."""
    work, home = fleet.folder / f"ca-{time.time()}", fleet.home(name)
    work.mkdir()
    (work / "index").touch()
    (work / "ca.cnf").write_text(
        "[ca]\ndefault_ca=it\n[it]\ndatabase=index\nnew_certs_dir=.\nrand_serial=yes\nserial=serial\ndefault_md=sha256\npolicy=any\n"
        f"x509_extensions=uses\n[any]\ncommonName=supplied\n[uses]\nextendedKeyUsage=serverAuth,clientAuth\nsubjectAltName=IP:{fleet.hosts[name][0]},IP:127.0.0.1\n")
    end = time.strftime("%y%m%d%H%M%SZ", time.gmtime(time.time() + seconds))
    subprocess.run(f"openssl req -new -key {home}/cell-0.key -subj /CN=host -out csr && openssl ca -batch -notext -config ca.cnf -in csr "
                   f"-cert {fleet.out}/cell-0-ca.pem -keyfile {fleet.out}/cell-0-ca.key -startdate 200101000000Z -enddate {end} -out pem",
                   shell=True, cwd=work, check=True, capture_output=True)
    (work / "pem").rename(home / "cell-0.pem")


def renewed(folder):
    fleet = usual(folder)
    holders, expiry = fleet.stores() + ["london/0", "london/1"], time.time() + 65
    [certify(fleet, it, 60) for it in holders]
    fleet.up()
    time.sleep(3)
    need(fleet.leave_mail()[0] == 3, "the cell does not work")
    [certify(fleet, it, 86400) for it in holders]
    for name in holders:
        if CONTROL:
            fleet.stop(name)
            fleet.up()
        elif name in fleet.relays():
            fleet.running[name].send_signal(signal.SIGHUP)
    time.sleep(max(0, expiry - time.time()))
    say("after the first certificates' expiry:", fleet.leave_mail()[:2])
    before = fleet.op("status").returncode
    fleet.stop("store-0-0")
    marks = {name: len(fleet.log(name)) for name in holders}
    fleet.start("store-0-0")
    is_back = until(lambda: " serving " in fleet.log("store-0-0")[marks["store-0-0"]:], 40)
    time.sleep(5)
    acked = fleet.leave_mail()[0]
    said = fleet.op("status").said
    [show(fleet, it, marks[it]) for it in ("store-0-0", "store-0-1", "london/0")]
    return not is_back or "do not serve" in said, f"status before: exit {before}; a restarted store serves: {is_back}; {acked} of 3 acknowledged"


main(lambda folder: named_case({it.__name__.replace("_", "-"): it for it in (turned_on, renewed)})(folder))
