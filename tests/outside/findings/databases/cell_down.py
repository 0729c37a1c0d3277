"""A cell that answers no caller, while `status` exits with 0 and MeshlineCellDown is silent.

file:   the default fleet's mail.redb is damaged. --control: it is whole, and must deliver.
former: a former proxy still reaches the stores, and the listed ones don't. --control: it was restarted without its [[mailbox]].
"""
import re
import time

from rig.hosts import Party, errors, usual
from rig.base import CONTROL, named_case, need, say
from rig.upkeep import main


def judge(fleet, alerts):
    a, b = (Party(it) for it in fleet.mint("probe"))
    a.write(send="hello")
    time.sleep(20)
    answered = bool(a.acked() and b.got())
    say("acknowledged:", a.acked(), "received:", b.got(), errors(a), errors(b))
    a.kill(), b.kill()
    time.sleep(65)
    status, seen = fleet.op("status"), alerts()
    for name in fleet.relays():
        say(name, {key: value for key, value in fleet.metrics(name).items() if re.search("mailbox_(down|proxy|stores_out|unans)", key)})
    is_told = status.returncode == 1 and ("MeshlineCellDown", "firing") in seen
    return not answered and not is_told, f"the cell answers: {answered}; status exits with {status.returncode}; alerts: {seen}"


def file(folder):
    fleet = usual(folder, cell=False)
    fleet.up()
    alerts = fleet.prometheus()
    fleet.stop("london/0")
    if not CONTROL:
        with open(fleet.home("london/0") / "mail.redb", "r+b") as it:
            it.write(bytes(4096))
    fleet.up()
    say([line for line in fleet.log("london/0").splitlines() if "mailbox" in line])
    return judge(fleet, alerts)


def former(folder):
    fleet = usual(folder, relays=("london/0", "london/1", "london/2", "paris/0"))
    fleet.up()
    alerts = fleet.prometheus()
    proxies = re.findall(r'"(.*?)"', re.search(r"proxies = \[[^]]*]", (fleet.out / "directory.toml").read_text())[0])
    say("proxies:", proxies)
    gone = proxies.pop()
    fleet.edit(lambda text: re.sub(r"proxies = \[[^]]*]", f"proxies = {proxies}", text))
    need(fleet.op("publish", "--wait").returncode == 0, "publish failed")
    if CONTROL:
        fleet.stop(gone)
        fleet.edit(lambda text: text.split("[[mailbox]]")[0], fleet.config(gone))
        fleet.up()
    for name in proxies:
        fleet.drop(name, "tcp sport 2379")
    return judge(fleet, alerts)


main(lambda folder: named_case({"file": file, "former": former})(folder))
