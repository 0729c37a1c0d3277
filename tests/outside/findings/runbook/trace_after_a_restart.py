"""A call ends at a host of `relay --join`. The host is then restarted as the runbook says, by SIGTERM, and keeps its disk.

    restart   `trace` must still find the call, or say that it can't see all relays' records

With --control the host is killed instead, and so keeps its name.
"""

import signal
import time

from autoscaled import Host, found
from rig.base import CONTROL
from rig.operators import main, until


def restart(fleet):
    found(fleet)
    host = Host(fleet, "127.0.2.1", "dublin")
    time.sleep(3)
    files = [fleet.root / f"{side}.json" for side in "ab"]
    fleet.run("mint", "--call", "morning", "--from", "dublin", "--to", "paris", "--users", "ada", "bob", *files)
    parties = [fleet.party(file) for file in files]
    until(lambda: all(any(it["event"] == "admitted" for it in party.events) for party in parties), 15, "the call")
    time.sleep(3)
    for party in parties:
        party.stdin.close()
    for party in parties:
        party.wait(60)

    def trace():
        return fleet.run("trace", "--user", "ada", "--explain", must=False)

    until(lambda: fleet.run("trace", "--user", "ada", must=False, quiet=True).returncode == 0, 20, "the record")
    time.sleep(3)
    before, name = trace(), host.name()

    host.stop(signal.SIGKILL if CONTROL else signal.SIGTERM)
    host.start()
    until(host.is_ready, 40, "the host's return")
    after = trace()
    fleet.run("trace", "morning", "--explain", must=False)
    kept = sorted(it.name for it in (host.folder / "records").iterdir())
    is_wrong = after.stdout != before.stdout and "may be missing" not in after.stdout
    return is_wrong, f"{name} came back as {host.name()}, with {kept} on its disk; `trace --user` exits with {after.returncode}: {after.stdout[:110]}"


main(restart)
