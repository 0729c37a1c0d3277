"""A fleet from `meshline fleet`, with each relay in a network namespace of its own, behind a bridge in this one."""

import base64
import collections
import contextlib
import hmac
import http.client
import itertools
import json
import os
import re
import socket
import subprocess
import sys
import tempfile
import time
import urllib.request
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
MESHLINE = Path(os.environ.get("MESHLINE", ROOT / "target/debug/meshline")).resolve()
SITES = ("london", "paris")


def until(is_done, seconds):
    deadline = time.monotonic() + seconds
    while not (found := is_done()) and time.monotonic() < deadline:
        time.sleep(0.05)
    return found


def isolate():
    """Starts again in new namespaces, so that nothing reaches another machine, and no process outlives this one."""
    unshare = ["unshare", *["--map-root-user"] * (os.getuid() != 0), "--net", "--pid", "--mount-proc", "--kill-child"]
    if subprocess.run([*unshare, "true"]).returncode:
        print("skipped: this machine allows no namespaces")
        sys.exit(77)
    with tempfile.TemporaryDirectory(prefix="meshline-stacks-") as folder:
        inside = os.environ | {"STACKS_FOLDER": folder, "TMPDIR": folder}
        sys.exit(subprocess.run([*unshare, sys.executable, *sys.argv], env=inside).returncode)


def namespace():
    """The id of a process in a new network namespace, and the words that run a command there."""
    pid = subprocess.Popen(["unshare", "--net", "sleep", "infinity"]).pid
    assert until(lambda: os.readlink(f"/proc/{pid}/ns/net") != os.readlink("/proc/self/ns/net"), 30)
    return pid, ["nsenter", "--target", str(pid), "--net"]


class Relay:
    def __init__(self, site, index, number):
        self.site, self.name, self.ip = site, f"{site}/{index}", f"192.0.2.{number}"
        pid, self.enter = namespace()
        shell(f"ip link add v{number} type veth peer name eth0 netns {pid}; ip link set v{number} master lan up")
        shell(f"ip link set lo up; ip link set eth0 up; ip address add {self.ip}/24 dev eth0", self.enter)

    def start(self, folder):
        home = folder / "fleet" / self.name.replace("/", "-")
        with open(home / "log", "a") as log:
            command = [*self.enter, MESHLINE, "relay", "--config", home / "relay.toml"]
            # The kernel shares the processor between sessions, so busy parties then take no time from a relay.
            self.process = subprocess.Popen(command, stderr=log, start_new_session=True)


def shell(command, enter=()):
    subprocess.run([*enter, "sh", "-ec", command], check=True)


class Fleet:
    def __init__(self, folder, relays_per_site):
        self.folder, self.numbers = folder, itertools.count()
        # Browsers gather no candidate without a default route. Nothing has the gateway's address.
        shell("""ip link set lo up; ip link add lan address 02:00:00:00:00:01 type bridge; ip link set lan addrgenmode none
                 ip address add 192.0.2.1/24 dev lan; ip link set lan up; ip route add default via 192.0.2.254""")
        places = itertools.product(SITES, range(relays_per_site))
        self.relays = [Relay(site, index, number) for number, (site, index) in enumerate(places, 11)]
        (folder / "hosts").write_text("".join(f"{it.ip} {it.site}\n" for it in self.relays))
        self.run("fleet", "hosts", "--turn", "--unsigned-names", "--open-admin", "--lanes", "1")
        for relay in self.relays:
            relay.start(folder)
        assert until(lambda: all(self.get(it, "readyz") is not None for it in self.relays), 90), "the fleet is not ready"
        command = [MESHLINE, "sidecar", "--dir", folder / "sidecar", "--server-side", "192.0.2.1"]
        self.sidecar = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
        self.sidecar_socket = json.loads(self.sidecar.stdout.readline())["socket"]

    def run(self, *words):
        done = subprocess.run([MESHLINE, *words], cwd=self.folder, capture_output=True, text=True)
        assert done.returncode == 0 or words[0] == "trace", done.stderr
        return done.stdout + done.stderr

    def get(self, relay, path):
        headers = {"Authorization": "Bearer " + (self.folder / "fleet/metrics.key").read_text().strip()}
        request = urllib.request.Request(f"http://{relay.ip}:9400/{path}", headers=headers)
        with contextlib.suppress(OSError):
            return urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=5).read().decode()

    def counters(self):
        """The fleet's sums of the counters of ICE and TURN, without those that are zero."""
        sums = collections.Counter()
        for relay in self.relays:
            page = self.get(relay, "metrics") or ""
            for name, value in re.findall(r"^meshline_(ice_\w+|turn_\w+|relay_refused)_total\S* (\S+)$", page, re.M):
                sums[name] += round(float(value))
        return dict(+sums)

    def mint(self):
        """The name of a new call, and its two credentials."""
        name = f"call-{next(self.numbers)}"
        files = [self.folder / f"{name}{party}.json" for party in "ab"]
        self.run("mint", "--call", name, "--from", SITES[0], "--to", SITES[1], "--video", "--valid-s", "600", *files)
        return name, [json.loads(file.read_text()) for file in files]

    def tell_sidecar(self, party, **body):
        with contextlib.closing(http.client.HTTPConnection("localhost")) as connection:
            connection.sock = socket.socket(socket.AF_UNIX)
            connection.sock.connect(self.sidecar_socket)
            connection.request("PUT", f"/v1/parties/{party}", json.dumps(body))
            return json.loads(connection.getresponse().read())

    def turn_server(self, site):
        """An entry of `iceServers`, for a new user."""
        username = f"{int(time.time()) + 600}:user{next(self.numbers)}"
        secret = (self.folder / "fleet/turn.secret").read_text().strip()
        password = base64.b64encode(hmac.digest(secret.encode(), username.encode(), "sha1")).decode()
        relay = next(it for it in self.relays if it.site == site)
        return {"urls": f"turn:{relay.ip}:3478", "username": username, "credential": password}
