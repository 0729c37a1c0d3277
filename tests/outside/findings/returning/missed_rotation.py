"""A host of `relay --join` is away for a part of a rotation, which follows the manual on every relay that runs.

    dropped   it crashes while it lists both TURN secrets, and is back once the fleet has dropped the old one, which it must refuse
    signs     the same with the fleet secret, after its step 1. A call at its site must then outlive that host
    added     it crashes before a new TURN secret is added, and is back once the backend has that, which it must take

With $LEAVES it is scaled in, and later out with the same disk. With --control it comes back with an empty folder.
"""
import json
import os
import re
import shutil
import signal
import time
from types import SimpleNamespace

from autoscaler import Host, found
from rig.base import CONTROL, need, say
from rig.operators import main
from rig.stock import Turn, loop, now
from rig.upkeep import Party

HOW = signal.SIGTERM if os.environ.get("LEAVES") else signal.SIGKILL
SETTINGS = {"turn.secret": "secret_files", "fleet.key": "fleet_secret_files"}


def list_secrets(fleet, homes, kind, files):
    for home in homes:
        shutil.copy(fleet.office / "next.key", home)
        text = re.sub(rf"(?m)^{SETTINGS[kind]} = .*", f"{SETTINGS[kind]} = {json.dumps(files)}", (home / "relay.toml").read_text())
        (home / "new").write_text(text)
        (home / "new").rename(home / "relay.toml")
    time.sleep(3)


def finish(fleet, kind):
    for home in [*fleet.homes.values(), fleet.office / "fleet"]:
        shutil.copy(fleet.office / "next.key", home / kind)
    list_secrets(fleet, fleet.homes.values(), kind, [kind])
    fleet.run("publish", "--wait")


def begin(fleet, kind):
    found(fleet)
    made = fleet.run("keygen", "--kind", "fleet" if kind == "fleet.key" else "shared", "next.key", quiet=True)
    return Host(fleet, "127.0.2.1", "paris").up(), made.stdout


def come_back(fleet, host, kind):
    if CONTROL:
        shutil.rmtree(host.dir)
    host.up()
    time.sleep(3)
    files = re.search(rf"(?m)^{SETTINGS[kind]} = (.*)", (host.dir / "relay.toml").read_text())[1]
    return f"it lists {files}, and status exits with {fleet.run('status', must=False).returncode}"


def allocate(ip, secret):
    """0, or the error."""
    client = Turn(SimpleNamespace(hosts={"it": ip}, secret=secret.strip()), "it", must=False)
    client.release()
    return client.code


def dropped(fleet):
    host, _ = begin(fleet, "turn.secret")
    old = (fleet.office / "fleet/turn.secret").read_text()
    list_secrets(fleet, [*fleet.homes.values(), host.dir], "turn.secret", ["turn.secret", "next.key"])
    need(allocate(host.ip, old) == 0, "the old secret never worked")
    host.stop(HOW)
    finish(fleet, "turn.secret")
    state = come_back(fleet, host, "turn.secret")
    here, elsewhere = allocate(host.ip, old), allocate("127.0.1.2", old)
    need(elsewhere == 401, "the fleet has not dropped it")
    return here == 0, f"the dropped secret gets {here or 'an allocation'} at the host, and {elsewhere} at its sibling; {state}"


def added(fleet):
    host, _ = begin(fleet, "turn.secret")
    host.stop(HOW)
    list_secrets(fleet, fleet.homes.values(), "turn.secret", ["turn.secret", "next.key"])
    shutil.copy(fleet.office / "next.key", fleet.office / "fleet/turn.secret")
    fleet.run("publish", "--wait")
    state, new = come_back(fleet, host, "turn.secret"), (fleet.office / "next.key").read_text()
    here = allocate(host.ip, new)
    need(allocate("127.0.1.2", new) == 0, "the fleet has not taken it")
    return here != 0, f"the backend's secret gets {here or 'an allocation'} at the host, and an allocation at its sibling; {state}"


def signs(fleet):
    host, printed = begin(fleet, "fleet.key")
    list_secrets(fleet, [*fleet.homes.values(), host.dir], "fleet.key", ["fleet.key", "next.key"])
    host.stop(HOW)
    list_secrets(fleet, fleet.homes.values(), "fleet.key", ["next.key", "fleet.key"])
    (fleet.office / "fleet/ice.key").write_text(re.findall(r"[\w-]{43}", printed)[-1] + "\n")
    finish(fleet, "fleet.key")
    state, parties = come_back(fleet, host, "fleet.key"), []
    fleet.run("keygen", "--kind", "shared", "minter.key", quiet=True)
    for number in range(60):
        files = [fleet.root / f"{number}{side}.json" for side in "ab"]
        fleet.run("mint", "--from", "paris", "--to", "london", "--valid-s", 15, *files, quiet=True)
        if len(parties) < 8 and json.loads(files[0].read_text())["edges"][0]["name"] == host.name():
            parties += map(Party, files)
    need(parties and loop.run(15, lambda: all(it.saw("admitted") for it in parties)), "the calls were not admitted")
    for party in parties:
        party.speak()
    loop.run(50)
    say("edges", [it.edge() for it in parties[::2]])
    since = now()
    host.stop()
    loop.run(12)
    gaps = [it.gap(since) for it in parties[1::2]]
    return max(gaps) > 1, f"when the host died, calls that had outlasted their tokens had gaps of {gaps} s; {state}"


main(dropped, signs, added)
