"""What the scripts here share: hosts as network namespaces, the manual's commands, and a small TURN client."""
import atexit
import base64
import ctypes
import hashlib
import hmac
import json
import os
import shutil
import socket
import struct
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.request

PROGRAM = os.path.abspath(os.environ.get("MESHLINE", "target/release/meshline"))
CONTROL = "--control" in sys.argv
started = []


def main(cases):
    folder = tempfile.mkdtemp()
    os.chdir(folder)

    @atexit.register
    def tidy():
        for process in started:
            process.kill()
            process.wait()
        shutil.rmtree(folder, ignore_errors=True)

    try:
        is_bug, saw = cases[sys.argv[1]]()
    except Exception as error:
        traceback.print_exc()
        print("set-up failed:", repr(error))
        sys.exit(2)
    print(("BUG: " if is_bug else "ok: ") + " ".join(saw.split()))
    sys.exit(int(is_bug))


def sh(command, host=None):
    subprocess.run(inside(host) + ["sh", "-ec", command], check=True)


def inside(host):
    return ["nsenter", "-t", str(host), "-n"] if host else []


def meshline(*words, host=None, must=False):
    done = subprocess.run(inside(host) + [PROGRAM, *words], capture_output=True, text=True, timeout=90)
    assert not (must and done.returncode), done.stdout + done.stderr
    return done.returncode, done.stdout + done.stderr


def start(*words, host=None, log=os.devnull):
    started.append(subprocess.Popen(inside(host) + [PROGRAM, *words], stdin=subprocess.DEVNULL, stdout=open(log, "a"), stderr=subprocess.STDOUT))
    return started[-1]


def relay(name, host=None):
    return start("relay", "--config", f"fleet/{name}/relay.toml", host=host, log=f"{name}.log")


def until(test, seconds=40):
    end = time.time() + seconds
    while not test():
        assert time.time() < end, "timed out"
        time.sleep(0.3)


def ready():
    until(lambda: meshline("status")[0] == 0)


def write(path, text):
    with open(path, "wb") as file:
        file.write(text if isinstance(text, bytes) else text.encode())


def edit(path, old, new):
    text = open(path).read()
    assert old in text, f"no {old} in {path}"
    write(path + ".new", text.replace(old, new, 1))
    os.rename(path + ".new", path)


def host(address):
    """A host on the segment of `address`. This namespace is the router, at .254, and the operator's machine."""
    network = address.rsplit(".", 1)[0]
    bridge = "br" + network.replace(".", "")
    if not started:
        sh("ip link del near; echo 1 > /proc/sys/net/ipv4/ip_forward")  # fails unless run by `isolated`
    if subprocess.run(["ip", "link", "show", bridge], capture_output=True).returncode:
        sh(f"ip link add {bridge} type bridge; ip addr add {network}.254/24 dev {bridge}; ip link set {bridge} up")
    started.append(subprocess.Popen(["unshare", "-n", "sleep", "600"]))
    pid = started[-1].pid
    until(lambda: os.readlink(f"/proc/{pid}/ns/net") != os.readlink("/proc/self/ns/net"))
    sh(f"ip link add v{pid} type veth peer name eth0 netns {pid}; ip link set v{pid} master {bridge} up")
    sh(f"ip link set lo up; ip addr add {address}/24 dev eth0; ip link set eth0 up; ip route add default via {network}.254", pid)
    return pid


def enter(pid):
    assert ctypes.CDLL(None).setns(os.open(f"/proc/{pid}/ns/net", os.O_RDONLY), 0) == 0


def post(path, body, port=9402):
    request = urllib.request.Request(f"http://127.0.0.1:{port}{path}", json.dumps(body).encode(), {"Authorization": "Bearer " + open("minter.key").read().strip()})
    try:
        return json.load(urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=5))
    except urllib.error.HTTPError as error:
        return json.load(error)
    except OSError as error:
        return {"error": str(error)}


class Turn:
    """A client, with a name as a backend for coturn makes it."""

    def __init__(self, server, user, secret=None, terms="f", port=3478, name=None, kind=socket.SOCK_DGRAM):
        self.socket = socket.socket(socket.AF_INET, kind)
        self.socket.connect((server, port))
        secret = secret or open("fleet/turn.secret").read().strip()
        self.user = (name or f"{int(time.time()) + 3600}{terms}:{user}").encode()
        self.password = base64.b64encode(hmac.digest(secret.encode(), self.user, "sha1"))
        self.realm = self.nonce = None
        self.sent = 0

    def ask(self, method, fields, again=True):
        """The error's code and words, or 0; and the answer's attributes."""
        tid = b"\x21\x12\xa4\x42" + os.urandom(12)
        every = fields + ([(6, self.user), (0x14, self.realm), (0x15, self.nonce)] if self.nonce else [])
        body = b"".join(struct.pack(">HH", kind, len(it)) + it + bytes(-len(it) % 4) for kind, it in every)
        if self.nonce:
            key = hashlib.md5(b":".join([self.user, self.realm, self.password])).digest()
            body += b"\0\x08\0\x14" + hmac.digest(key, struct.pack(">HH", method, len(body) + 24) + tid + body, "sha1")
        answer = None
        for _ in range(6):
            self.socket.settimeout(0.5)
            try:
                self.socket.send(struct.pack(">HH", method, len(body)) + tid + body)
                while (answer := self.socket.recv(2000))[4:20] != tid:
                    answer = None
                break
            except OSError:
                pass
        if not answer:
            return "no answer", {}
        got, at = {}, 20
        while at < len(answer):
            kind, size = struct.unpack_from(">HH", answer, at)
            got[kind] = answer[at + 4 : at + 4 + size]
            at += 4 + size + -size % 4
        code = got[9][2] * 100 + got[9][3] if 9 in got else 0
        if code in (401, 438) and again and 0x15 in got:
            self.realm, self.nonce = got[0x14], got[0x15]
            return self.ask(method, fields, False)
        return code and f"{code} {got[9][4:].decode()}", got

    def allocate(self):
        error, got = self.ask(3, [(0x19, b"\x11\0\0\0")])
        if not error:
            self.raw = got[0x16]
            plain = bytes(a ^ b for a, b in zip(self.raw[2:], b"\x21\x12\x21\x12\xa4\x42", strict=False))
            self.address = (socket.inet_ntoa(plain[2:]), int.from_bytes(plain[:2], "big"))
        return error

    def bind(self, other):
        return self.ask(9, [(0xC, b"\x40\0\0\0"), (0x12, other.raw)])[0]

    def send(self):
        self.sent += 1
        packet = struct.pack(">BBHII", 0x80, 111, self.sent & 0xFFFF, int(time.monotonic() * 48000) & 0xFFFFFFFF, self.address[1]) + os.urandom(80)
        try:
            self.socket.send(struct.pack(">HH", 0x4000, len(packet)) + packet)
        except OSError:
            pass

    def take(self):
        self.socket.setblocking(False)
        count = 0
        try:
            while True:
                count += self.socket.recv(2000)[0] == 0x40
        except OSError:
            return count


def call(a, b):
    errors = [a.allocate(), b.allocate()]
    errors += [] if any(errors) else [a.bind(b), b.bind(a)]
    assert not any(errors), errors
    return a, b


def talk(calls, seconds, events=()):
    """Sends audio both ways, runs each event at its time, and gives each call's longest silence in seconds."""
    began, events = time.time(), dict(events)
    ends = [end for pair in calls for end in pair]
    last, worst = {end: began for end in ends}, {end: 0 for end in ends}
    while (now := time.time()) < began + seconds:
        for at in [at for at in events if now >= began + at]:
            events.pop(at)()
        for end in ends:
            end.send()
            worst[end] = max(worst[end], now - last[end])
            if end.take():
                last[end] = now
        time.sleep(0.02)
    return [round(max(worst[a], worst[b]), 2) for a, b in calls]
