"""The rig's operators' fleet, with stores, metrics and parties that speak."""
import re
import signal
import subprocess
import urllib.request
from rig import operators
from rig.base import HTTP, PROGRAM, need, node_serves, play, until
from rig.upkeep import Party

SITES = ["london", "london", "paris", "paris", "madrid", "madrid"]
RELAYS = [f"127.0.1.{n + 1} {site}" for n, site in enumerate(SITES)]


def stores(cell, site="london"):
    return [f"127.0.{2 + cell}.{n + 1} {site} store={cell}" for n in range(3)]


class Fleet(operators.Fleet):
    def found(self, lines=RELAYS, cell=False, *options):
        self.write(lines + stores(0) * cell, "--open-admin", "--state", "state", *options)
        if cell:
            self.start_cell(0)
        self.up()

    def start_store(self, name):
        if name not in self.homes:
            self.install(name)
        log = open(self.root / f"{name}.log", "a")
        self.running[name] = subprocess.Popen([PROGRAM, "store", "--config", self.homes[name] / "store.toml"], stdout=log, stderr=log)

    def start_cell(self, cell):
        for n in range(3):
            self.start_store(f"store-{cell}-{n}")
        until(lambda: all(node_serves(f"127.0.{2 + cell}.{n + 1}", True) for n in range(3)), 60, "the cell")

    def close(self):
        self.stop(*[it for it in self.running if it.startswith("store")], how=signal.SIGTERM)
        super().close()

    def sh(self, line, **options):
        return self.run(*line.split(), must=False, **options)

    def metrics(self, name, pattern=""):
        token = (self.office / "fleet/metrics.key").read_text().strip()
        page = HTTP.open(urllib.request.Request(self.url(name) + "/metrics", headers={"Authorization": f"Bearer {token}"}), timeout=3)
        pairs = (line.rsplit(" ", 1) for line in page.read().decode().splitlines() if line[0] != "#")
        return {key: float(value) for key, value in pairs if re.search(pattern, key)}

    def mint(self, call, here="london", there="paris", *flags):
        files = [self.root / f"{call}-{side}.json" for side in "ab"]
        self.run("mint", "--call", call, "--from", here, "--to", there, "--users", f"{call}-a", f"{call}-b", *flags, *files, quiet=True)
        return files

    def talk(self, call, here="london", there="paris", *flags, speak=True, state=False):
        a, b = (Party(file, PROGRAM, state) for file in self.mint(call, here, there, *flags))
        need(until(lambda: a.saw("admitted") and b.saw("admitted"), 15), f"{call} was not admitted: {a.events}")
        if speak:
            a.speak(), b.speak()
        return a, b


def main(story):
    def whole():
        fleet = Fleet()
        try:
            return story(fleet)
        finally:
            fleet.close()
    play(whole)
