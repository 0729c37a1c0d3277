"""A cell's PEM files, while a call sends."""
import os
import subprocess
import time

from rig.base import CONTROL, named_case, need, say, start_process
from rig.hosts import usual
from rig.upkeep import main

PROXIES = ["london/0", "london/1"]


def up(folder):
    fleet = usual(folder)
    fleet.up(), time.sleep(3)
    need(fleet.leave_mail()[0] == 3, "the cell does not work")
    return fleet


def rekey(folder):
    """New keys, then empty certificates, then new ones, all in place. A store is restarted at the end."""
    fleet, seen = up(folder), []
    steps = ["openssl genpkey -algorithm ec -pkeyopt ec_paramgen_curve:P-256 > cell-0.key", ": > cell-0.pem",
             "openssl req -new -key cell-0.key -subj /CN=host -addext extendedKeyUsage=serverAuth,clientAuth -addext subjectAltName=IP:{ip},IP:127.0.0.1 | "
             "openssl x509 -req -copy_extensions copy -CA {out}/cell-0-ca.pem -CAkey {out}/cell-0-ca.key > cell-0.pem"]
    for step in steps:
        for name in fleet.stores() + PROXIES:
            subprocess.run(step.format(ip=fleet.hosts[name][0], out=fleet.out), shell=True, cwd=fleet.home(name), check=True, capture_output=True)
        time.sleep(3)
        seen.append(fleet.leave_mail()[:2])
    fleet.kill("store-0-0", "store-0-1"), time.sleep(1), fleet.up()
    seen.append(fleet.leave_mail()[:2])
    return seen != [(3, [])] * 4, seen


def hung(folder):
    """Each open of a proxy's certificate takes 20 s, as on a disk that hangs. Control: that of its `cell-0.mark` does."""
    fleet = up(folder)
    for name in PROXIES[:int(os.environ.get("COUNT", 2))]:
        files = [*fleet.home(name).glob("*.mark" if CONTROL else "cell-0.pem")]
        need(files, "no such file")
        start_process(["strace", "-f", "-o", "/dev/null", "-P", files[0], "-e", "trace=openat", "-e", "inject=openat:delay_enter=20s",
                       "-p", fleet.running[name].pid])
    time.sleep(4)
    seen = [fleet.leave_mail()[:2] for _ in range(2)]
    status = fleet.op("status")
    say({key: value for key, value in fleet.metrics(PROXIES[0]).items() if "mailbox" in key})
    return seen != [(3, [])] * 2, f"acknowledged, errors: {seen}; status exits with {status.returncode}"


main(lambda folder: named_case({"rekey": rekey, "hung": hung})(folder))
