"""What every machine of a run knows beforehand: the hosts, the seed, the load and the moment of the start."""

import asyncio
import collections
import json
import subprocess
import time
from dataclasses import dataclass
from pathlib import Path

LINK_MBPS, RELAY_MBPS = 40, 100  # The steady load takes about half of a link, with its backups; the surge can't fit.


@dataclass(frozen=True)
class Host:
    address: str
    site: str
    role: str  # "relay", "store" or "callers".
    name: str  # As `meshline fleet` names it.


class Plan:
    def __init__(self, folder):
        self.fleet = Path(folder).resolve() / "fleet"
        written = json.loads((Path(folder) / "plan.json").read_text())
        self.seed, self.calls, self.start = written["seed"], written["calls"], written["start"]
        self.hosts = [Host(*host) for host in written["hosts"]]
        self.sites = list(dict.fromkeys(host.site for host in self.having("relay")))

    def having(self, role, site=None):
        return [host for host in self.hosts if host.role == role and site in (None, host.site)]

    def now(self):
        return time.time() - self.start

    async def wait_for(self, moment):
        await asyncio.sleep(moment - self.now())


def read_hosts(text):
    counts = collections.Counter()
    for address, site, role in (line.split() for line in text.splitlines() if line.strip()):
        prefix = {"relay": f"{site}/", "store": "store-0-", "callers": "callers-"}[role]
        yield address, site, role, f"{prefix}{counts[prefix]}"
        counts[prefix] += 1


def prepare(program, hosts_file, folder, **settings):
    """Writes the fleet and the plan, into a folder that every machine is then given."""
    hosts = list(read_hosts(hosts_file.read_text()))
    folder.mkdir(parents=True)
    lines = [f"{address} {site}{' store=0' * (role == 'store')}\n" for address, site, role, _ in hosts if role != "callers"]
    (folder / "hosts").write_text("".join(lines))
    rates = ["--link-mbps", str(LINK_MBPS), "--relay-mbps", str(RELAY_MBPS)]
    subprocess.run([program, "fleet", folder / "hosts", "--out", folder / "fleet", *rates], check=True, capture_output=True)
    (folder / "plan.json").write_text(json.dumps({"hosts": hosts, **settings}))
    return Plan(folder)
