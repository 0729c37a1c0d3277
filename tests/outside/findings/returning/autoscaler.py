"""What these cases share: three permanent hosts with TURN, `enrol`, and hosts that run `relay --join`."""
import re
import signal
import subprocess

from rig.base import admin_page, need
from rig.operators import OPTIONS, until

SITES = ["london", "paris", "frankfurt"]


def found(fleet):
    fleet.write([f"127.0.1.{n + 1} {site}" for n, site in enumerate(SITES)], *OPTIONS, "--turn", "--unsigned-names")
    fleet.up()
    fleet.run("publish", "--wait", quiet=True)
    fleet.run("keygen", "--kind", "shared", "join.key", quiet=True)
    return enrol(fleet)


def enrol(fleet):
    process = fleet.spawn("enrol", "hosts", "--listen", "127.0.0.1:9401", "--token-file", "join.key",
                          stdout=subprocess.PIPE, stderr=open(fleet.root / "enrol.log", "a"))
    process.stdout.readline()
    return process


class Host:
    def __init__(self, fleet, ip, site, *settings):
        self.fleet, self.ip, self.site, self.settings = fleet, ip, site, settings
        self.dir = fleet.root / f"host-{len(fleet.others)}"
        self.log = self.dir.with_suffix(".log")

    def start(self):
        """Says whether it became ready."""
        self.process = self.fleet.spawn("relay", "--join", "http://127.0.0.1:9401", "--token-file", "join.key", "--site", self.site,
                                        "--address", self.ip, "--dir", self.dir, *self.settings, stderr=open(self.log, "a"))
        until(lambda: self.is_ready() or self.process.poll() is not None, 40)
        return self.is_ready()

    def up(self):
        need(self.start(), f"the host did not start: {self.last_words()}")
        return self

    def stop(self, how=signal.SIGKILL):
        self.process.send_signal(how)
        self.process.wait()

    def is_ready(self):
        return self.process.poll() is None and admin_page(self.ip, "/readyz") is not None

    def name(self):
        return re.findall(r"Joined as (\S+)\.", self.log.read_text())[-1]

    def last_words(self):
        return " ".join(self.log.read_text().splitlines()[-2:])
