"""What the cases with `relay --join` share: three permanent hosts, `enrol`, and hosts of an autoscaler."""
import json
import re
import signal
import subprocess
import urllib.error
import urllib.request

from rig.base import HTTP, PROGRAM, need
from rig.operators import OPTIONS, until

SITES = ["london", "paris", "frankfurt"]
REGISTRAR = "http://127.0.0.1:9401"


def found(f, each=1, forget_s=300, options=()):
    f.write([f"127.0.1.{n + 1} {site}" for n, site in enumerate(SITES * each)], *OPTIONS, *options)
    f.up()
    f.run("publish", "--wait", quiet=True)
    f.run("keygen", "--kind", "shared", "join.key", quiet=True)
    return enrol(f, forget_s)


def enrol(f, forget_s=300):
    process = f.spawn("enrol", "hosts", "--listen", "127.0.0.1:9401", "--token-file", "join.key", "--forget-after", forget_s,
                      stdout=subprocess.PIPE, stderr=open(f.root / "enrol.log", "a"))
    process.stdout.readline()
    return process


class Host:
    """A container that runs `meshline relay --join`."""

    def __init__(self, f, ip, site, *settings, token="join.key"):
        self.f, self.ip, self.site, self.settings, self.token, self.runs = f, ip, site, settings, token, 0
        self.dir = f.root / f"host-{ip}-{len(f.others)}"
        self.log = self.dir.with_name(self.dir.name + ".log")
        self.start()

    def start(self):
        self.runs += 1
        self.process = self.f.spawn("relay", "--join", REGISTRAR, "--token-file", self.token, "--site", self.site, "--address", self.ip,
                                    "--dir", self.dir, *self.settings, stderr=open(self.log, "a"))

    def stop(self, how=signal.SIGKILL, waits=True):
        self.process.send_signal(how)
        waits and self.process.wait()

    def runs_now(self):
        return self.process.poll() is None

    def name(self):
        return (re.findall(r"Joined as (\S+)\.", self.log.read_text()) or [None])[-1]

    def is_ready(self):
        try:
            return self.runs_now() and HTTP.open(f"http://{self.ip}:9400/readyz", timeout=2).status == 200
        except OSError:
            return False


def status(f):
    return json.loads(subprocess.run([PROGRAM, "status", "--json"], cwd=f.office, capture_output=True, text=True).stdout or "[]")


def voters(f):
    return sorted(it["name"] for it in status(f) if it.get("directory", {}).get("is_voter"))


class Minter:
    def __init__(self, f, port=9402):
        f.run("keygen", "--kind", "shared", f"minter{port}.key", quiet=True)
        self.token, self.url = (f.office / f"minter{port}.key").read_text().strip(), f"http://127.0.0.1:{port}"
        self.process = f.spawn("minter", "--token-file", f"minter{port}.key", "--listen", f"127.0.0.1:{port}", stderr=open(f.root / "minter.log", "a"))
        need(until(lambda: self.ask("/readyz")[0] == 200, 20), "the minter did not get ready")

    def ask(self, path, body=None):
        request = urllib.request.Request(self.url + path, body and json.dumps(body).encode(), {"Authorization": f"Bearer {self.token}"})
        try:
            with HTTP.open(request, timeout=10) as answer:
                return answer.status, json.load(answer)
        except urllib.error.HTTPError as error:
            return error.code, json.load(error)
        except OSError as error:
            return 0, str(error)

    def call(self, a, b, users=("ada", "bob"), **more):
        return self.ask("/v1/calls", {"a": {"user": users[0], "site": a}, "b": {"user": users[1], "site": b}, **more})
