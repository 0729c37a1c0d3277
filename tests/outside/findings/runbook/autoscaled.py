"""The fleet of docs/operate/deploy.md for containers: three permanent hosts, `enrol`, and hosts of `relay --join`."""

import re
import subprocess

from rig.base import admin_page
from rig.operators import OPTIONS, until

REGISTRAR = "127.0.0.1:9401"


def found(fleet):
    """Returns the process of `enrol`."""
    fleet.write([f"127.0.1.{n + 1} {site}" for n, site in enumerate(("london", "paris", "frankfurt"))], *OPTIONS)
    fleet.up()
    fleet.run("publish", "--wait", quiet=True)
    fleet.run("keygen", "--kind", "shared", "join.key", quiet=True)
    log = open(fleet.root / "enrol.log", "a")
    registrar = fleet.spawn("enrol", "hosts", "--listen", REGISTRAR, "--token-file", "join.key", stdout=subprocess.PIPE, stderr=log)
    registrar.stdout.readline()
    return registrar


class Host:
    """A container that runs `meshline relay --join`, and keeps its folder."""

    def __init__(self, fleet, ip, site):
        self.fleet, self.ip, self.site = fleet, ip, site
        self.folder, self.log = fleet.root / ip, fleet.root / f"{ip}.log"
        self.start()
        until(self.is_ready, 40, "a host of `relay --join`")

    def start(self):
        words = ["--join", f"http://{REGISTRAR}", "--token-file", "join.key", "--site", self.site, "--address", self.ip, "--dir", self.folder]
        self.process = self.fleet.spawn("relay", *words, stderr=open(self.log, "a"))

    def stop(self, how):
        self.process.send_signal(how)
        self.process.wait()

    def name(self):
        return re.findall(r"Joined as (\S+)\.", self.log.read_text())[-1]

    def is_ready(self):
        return admin_page(self.ip, "/readyz") is not None
