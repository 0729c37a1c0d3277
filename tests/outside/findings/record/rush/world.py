"""Hosts in network namespaces of their own, joined by net.c, and a fleet of the real programs on them."""
import contextlib
import ctypes
import fcntl
import http.client
import itertools
import json
import mmap
import os
import shutil
import signal
import socket
import struct
import subprocess
import time

from rig.base import MESHLINE, children, need, until

HERE, LIBC, NEWNET = os.path.dirname(os.path.abspath(__file__)), ctypes.CDLL(None, use_errno=True), 0x40000000
MS = {("london", "paris"): 6, ("london", "frankfurt"): 9, ("paris", "frankfurt"): 6, ("london", "new-york"): 38, ("paris", "new-york"): 41, ("frankfurt", "new-york"): 44}
KEPT = ("relay.toml", "store.toml")
ip = "198.18.0.{}".format


def between(a, b):
    return 0 if a == b else MS.get((a, b)) or MS[b, a]


@contextlib.contextmanager
def inside(fd):
    """Sockets and processes that this thread makes meanwhile belong to that namespace."""
    own = os.open("/proc/thread-self/ns/net", os.O_RDONLY)
    assert LIBC.setns(fd, NEWNET) == 0
    try:
        yield
    finally:
        LIBC.setns(own, NEWNET), os.close(own)


class World:
    """`sites` gives each relay's lanes. Clients' hosts are `udp@SITE`, `tcp@SITE` (no UDP) and `deviceN@SITE` (watched)."""

    def __init__(self, folder, sites, relay_mbps=1000, link_mbps=1000, stores=True, devices=(), access=8, loss=0, shaped=True, cores=None, program=MESHLINE, drain_s=0, edit=None, policy=""):
        self.folder, self.sites, self.program, self.cores = folder, sites, program, cores or (lambda name: None)
        self.drain_s = drain_s
        self.programs = {f"store-0-{n}": MESHLINE for n in range(3)}
        self.relays = [f"{site}/{n}" for site, lanes in sites.items() for n in range(len(lanes))]
        self.stores = [f"store-0-{n}" for n in range(3 * stores)]
        near = [it for it in sites if it != "new-york"]
        self.site = {it: it.split("/")[0] for it in self.relays} | dict(zip(self.stores, itertools.cycle(near)))
        self.site |= {f"{kind}@{site}": site for site in sites for kind in ("udp", "tcp")} | {f"device{n}@{site}": site for n, site in enumerate(devices)}
        self.site["operator"] = near[0]
        self.n, self.ns, self.running, tuns = {name: n for n, name in enumerate(self.site, 1)}, {}, {}, {}
        own = os.open("/proc/thread-self/ns/net", os.O_RDONLY)
        for name, n in self.n.items():
            need(name == "operator" or LIBC.unshare(NEWNET) == 0, "no namespaces")
            self.ns[name], tuns[n] = os.open("/proc/thread-self/ns/net", os.O_RDONLY), os.open("/dev/net/tun", os.O_RDWR)
            fcntl.ioctl(tuns[n], 0x400454CA, struct.pack("16sH22x", b"eth0", 0x1001))
            script = f"link set lo up\nlink set eth0 addrgenmode none\nlink set eth0 txqueuelen 20000 up\naddress add {ip(n)}/24 dev eth0\n" + "route add default dev eth0\n" * (name != "operator")
            subprocess.run(["ip", "-batch", "-"], input=script, text=True, check=True)
            LIBC.setns(own, NEWNET)
        with open(f"{folder}/ways", "wb+") as file:
            file.write(bytes(65536 * 8 + 768 * 4 + 1024 * 8)), file.flush()
            shared = memoryview(mmap.mmap(file.fileno(), 0))
        self.ways, self.kbps, self.counts = shared[: 65536 * 8].cast("H"), shared[65536 * 8 : 65536 * 8 + 3072].cast("I"), shared[65536 * 8 + 3072 :].cast("Q")
        self.links, self.loss = {pair: 256 + n for n, pair in enumerate(itertools.permutations(sites, 2))}, {}
        for a, b in itertools.product(self.n, self.n):
            at, is_trunk = self.way(a, b), a in self.relays and b in self.relays and self.site[a] != self.site[b]
            self.ways[at] = between(self.site[a], self.site[b]) + access * ("@" in a + b)
            self.ways[at + 1] = self.loss[at] = loss * is_trunk
            self.ways[at + 2], self.ways[at + 3] = self.links[self.site[a], self.site[b]] if is_trunk else 0, "tcp@" in a + b
        for name, n in self.n.items():
            self.kbps[n], self.kbps[512 + n] = relay_mbps * 1000 * shaped * (name in self.relays), name.startswith("device")
        for shaper in self.links.values():
            self.kbps[shaper] = link_mbps * 1000 * shaped
        subprocess.run(["gcc", "-O2", "-w", "-o", f"{folder}/net", f"{HERE}/net.c"], check=True)
        self.spawn("net", "operator", [f"{folder}/net", f"{folder}/ways", f"{folder}/wire", *(f"{n}:{fd}" for n, fd in tuns.items())], pass_fds=list(tuns.values()))
        for core in os.sched_getaffinity(0):
            self.spawn(f"pulse-{core}", "operator", ["taskset", "-c", core, f"{folder}/net"])
        lanes = dict(zip(self.relays, itertools.chain(*sites.values()), strict=False))
        with open(f"{folder}/hosts", "w") as file:
            file.writelines(f"{self.ip(it)} {self.site[it]} lanes={lanes[it]} tcp=8443 web=ws://{self.ip(it)}:8443\n" for it in self.relays)
            file.writelines(f"{self.ip(it)} {self.site[it]} store=0\n" for it in self.stores)
        self.run("fleet", "hosts", "--turn", "--open-admin", "--relay-mbps", relay_mbps, "--link-mbps", link_mbps)
        if edit:
            text = edit(open(f"{folder}/fleet/directory.toml").read())
            open(f"{folder}/fleet/directory.toml", "w").write(text)
            self.run("fleet", "hosts")
        for name in self.relays:
            text = open(path := self.home(name) + "/relay.toml").read()
            open(path, "w").write(text.replace("drain_s = 3600", f"drain_s = {drain_s}") + f"\n[policy]\n{policy}\n" * bool(policy))
        self.token = {name: open(self.home(name) + "/admin.key").read().strip() for name in self.relays}
        for name in self.stores + self.relays:
            self.start(name)
        until(lambda: all(map(self.serves, self.stores + self.relays)), 90, "the fleet", 0.3)
        self.run("keygen", "--kind", "shared", "minter.key")
        self.spawn("minter", "operator", [program, "minter", "--token-file", "minter.key"])
        time.sleep(5)

    def ip(self, name):
        return ip(self.n[name])

    def way(self, a, b):
        return (self.n[a] * 256 + self.n[b]) * 4

    def home(self, name):
        return f"{self.folder}/fleet/{name.replace('/', '-')}"

    def spawn(self, name, host, command, **options):
        pin = ["taskset", "-c", self.cores(name)] if self.cores(name) else []
        with inside(self.ns[host]), open(f"{self.folder}/{name.replace('/', '-')}.log", "a") as log:
            child = subprocess.Popen([*pin, *map(str, command)], **{"cwd": self.folder, "stdin": subprocess.DEVNULL, "stdout": log, "stderr": log, "process_group": 0} | options)
        children.append(child)
        self.running[name] = child
        return child

    def run(self, *words, must=True):
        done = subprocess.run([self.program, *map(str, words)], cwd=self.folder, capture_output=True, text=True, timeout=90)
        need(done.returncode == 0 or not must, f"{words}: {done.stderr}")
        return done

    def start(self, name, program=None):
        kind = "store" if name in self.stores else "relay"
        self.programs[name] = program or self.programs.get(name, self.program)
        self.spawn(name, name, [self.programs[name], kind, "--config", f"{self.home(name)}/{kind}.toml"])

    def signal(self, name, how):
        with contextlib.suppress(ProcessLookupError):
            (os.kill if how == signal.SIGTERM else os.killpg)(self.running[name].pid, how)

    def stop(self, name, how=9):
        self.signal(name, how)
        status = self.running.pop(name).wait()
        if name in self.stores:
            subprocess.run(["flock", "-w", "10", self.home(name) + "/data/lock", "true"], stderr=subprocess.DEVNULL)
        return status

    def get(self, name, path):
        with contextlib.suppress(OSError, http.client.HTTPException), contextlib.closing(http.client.HTTPConnection(self.ip(name), 9400, timeout=1)) as link:
            link.request("GET", path, headers={"Authorization": "Bearer " + self.token[name]})
            answer = link.getresponse()
            return answer.read().decode() or " " if answer.status == 200 else None

    def status(self, name):
        return json.loads(self.get(name, "/v1/status") or "{}")

    def metrics(self, name):
        lines = [line.rsplit(" ", 1) for line in (self.get(name, "/metrics") or "").splitlines() if line[:1] != "#" and "_bucket" not in line]
        return {key.removeprefix("meshline_"): float(value) for key, value in lines if float(value)}

    def serves(self, name):
        if name in self.relays:
            return self.get(name, "/readyz") is not None
        with contextlib.suppress(OSError, ValueError), socket.create_connection((self.ip(name), 2381), 1) as gate:
            import ssl
            context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
            context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
            context.load_cert_chain(self.home(name) + "/cell-0.pem", self.home(name) + "/cell-0.key")
            return json.loads(context.wrap_socket(gate).makefile().readline()).get("store_status", {}).get("serving")

    def cut(self, ours, theirs, both=True):
        """Drops all from these hosts to those. Returns what heals it."""
        ways = [self.way(*pair) for a in ours for b in theirs if a != b for pair in [(a, b), (b, a)][: 1 + both]]
        for at in ways:
            self.ways[at + 1] = 1000
        return lambda: [self.ways.__setitem__(at + 1, self.loss[at]) for at in ways]

    def at(self, site):
        return [it for it in self.relays if self.site[it] == site]

    def back_up(self, name):
        subprocess.run(["cp", "-a", "--sparse=always", self.home(name), self.home(name) + ".old"])

    def change_disk(self, name, disk):
        home = self.home(name)
        if disk != "kept" and os.path.isdir(home + "/records"):  # As a log shipper would have them.
            shutil.copytree(home + "/records", f"{self.folder}/shipped/{os.path.basename(home)}-{time.time():.0f}")
        if disk == "old":
            shutil.rmtree(home), subprocess.run(["cp", "-a", "--sparse=always", home + ".old", home])
        for file in os.scandir(home) if disk == "empty" else ():
            if file.is_dir():
                shutil.rmtree(file)
            elif file.name not in KEPT and not file.name.endswith((".key", ".secret", ".pem")):
                os.unlink(file)
