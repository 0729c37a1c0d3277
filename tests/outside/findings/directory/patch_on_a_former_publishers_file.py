"""The publisher's key is rotated by the runbook, in a fleet whose directory has over 64 KB. Then a user is denied, and the
fleet has a power cut. No disk is touched. `--control` does the same with a small directory.

    denial-lost     step 3 copies directory.toml beside each configuration
    no-start        it does not, since the admin ports are open
"""

import json
import re
import shutil
import time
import tomllib

from rig.base import CONTROL, need
from rig.operators import OPTIONS, digest, main, until

SITES = ["london", "paris", "madrid"]


def rotate_and_deny(fleet, copies):
    fleet.write([f"127.0.1.{n + 1} {site}" for n, site in enumerate(SITES)], *OPTIONS)
    fleet.up()
    names, out = list(fleet.addresses), fleet.office / "fleet"
    # About 250 relays, or 1,300 ephemeral relays that have come and gone, make a file of the same size.
    spammers = [word for n in range(10 if CONTROL else 3600) for word in ("--user", f"spammer-{n}")]
    fleet.run("deny", "--wait", *spammers, quiet=True)
    print("the directory has", (out / "directory.toml").stat().st_size, "bytes")

    def set_publishers(*keys):
        for name in names:
            config = fleet.homes[name] / "relay.toml"
            config.write_text(re.sub(r"(?m)^publishers = .*", f"publishers = {json.dumps(keys)}", config.read_text()))
        time.sleep(2.5)

    old = (out / "publisher.pub").read_text().strip()
    made = fleet.run("keygen", "--kind", "publisher", "next.key")
    new = tomllib.loads(made.stdout)["publishers"][0]
    set_publishers(old, new)
    shutil.copy(fleet.office / "next.key", out / "publisher.key")
    fleet.run("publish", "--wait")
    (out / "publisher.pub").write_text(new + "\n")
    for name in names * copies:
        shutil.copy(out / "directory.toml", fleet.homes[name])
    set_publishers(new)

    fleet.run("deny", "--wait", "--user", "mallory")
    need((fleet.call("london", "paris", ("mallory", "bob")) or {}).get("event") == "refused", "the denial had no effect")
    fleet.run("status")
    print("on disk:", sorted(it.name for it in (fleet.homes[names[1]] / "state").iterdir()))
    fleet.stop(*names)
    print("-- every relay is killed, and started again")
    fleet.start(*names)
    until(lambda: all(map(fleet.is_ready, names)) or all(it.poll() is not None for it in fleet.running.values()), 30)
    if down := [name for name in names if not fleet.is_ready(name)]:
        log = (fleet.root / (down[0].replace("/", "-") + ".log")).read_text().replace(str(fleet.root) + "/", "")
        return True, f"{len(down)} of {len(names)} relays did not come up from sound disks: {' '.join(log.splitlines()[-3:])}"
    having = [name for name in names if digest("mallory") in fleet.in_force(name).get("denied_users", [])]
    verdict = (fleet.call("london", "paris", ("mallory", "bob")) or {}).get("event")
    return verdict == "admitted" or having != names, f"{len(having)} of {len(names)} relays have the confirmed denial, and that user is {verdict}"


def denial_lost(fleet):
    return rotate_and_deny(fleet, True)


def no_start(fleet):
    return rotate_and_deny(fleet, False)


main(denial_lost, no_start)
