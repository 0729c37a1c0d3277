"""A host joins between steps 1 and 2 of rotating the publisher's key. With --control it joins before step 1."""
import re
import shutil
import time

from rig.base import CONTROL, need
from rig.operators import OPTIONS, main


def story(fleet, again):
    fleet.write([f"127.0.1.{n + 1} {site}" for n, site in enumerate(["london", "paris", "madrid"] * 2)], *OPTIONS)
    fleet.up()
    registrar, names = fleet.enrol(), []
    fleet.run("publish", "--wait")

    def join():
        fleet.stop(*names)
        name, done = fleet.join(registrar, "127.0.1.20 london", "--ephemeral", must=False)
        names[:] = [name] * (done.returncode == 0)
        if names:
            fleet.up(name)
        return bool(names)

    for _ in range(again + CONTROL):
        need(join(), "the host could not join")
    key = re.search(r"[\w-]{43}", fleet.run("keygen", "--kind", "publisher", "next.key").stdout)[0]
    for config in (home / "relay.toml" for home in fleet.homes.values()):
        config.write_text(config.read_text().replace("publishers = [", f'publishers = ["{key}", '))
    time.sleep(4)
    if not CONTROL and not join():
        return False, "the join was refused"
    shutil.copy(fleet.office / "next.key", fleet.office / "fleet/publisher.key")
    step = fleet.run("publish", "--wait", must=False)
    time.sleep(6)
    ready, serials = fleet.is_ready(names[0]), [fleet.in_force(it)["serial"] for it in (names[0], "paris/0")]
    has_key = key in (fleet.homes[names[0]] / "relay.toml").read_text()
    return not ready, f"step 2 exited {step.returncode}; {names[0]} is ready: {ready}, lists the new key: {has_key}, and has directory {serials[0]} of {serials[1]}"


def new_host(fleet):
    return story(fleet, False)


def restart(fleet):
    """An ephemeral relay that has had step 1 crashes, and joins before it starts, as deploy.md says."""
    return story(fleet, True)


main(new_host, restart)
