"""rig.stock's fleet behind delay.c, and parties by ICE, TURN and the sidecar that record all that they send and get.

It needs gcc and /dev/net/tun. Relays and parties have addresses of 127.1.0/24, which a routing rule leads through delay.c.
"""

import base64
import hmac
import itertools
import json
import mmap
import os
import random
import select
import socket
import struct
import subprocess
import zlib
from pathlib import Path

from rig import sidecars, stock
from rig.base import scratch_folder, start_process
from rig.stock import attribute, loop, now, stun

NET, AUDIO, VIDEO, RTCP, DATA = "127.1.0", 0, 1, 2, 3
KINDS = ["audio", "video", "rtcp", "data"]
PLACES = {"london": 0, "paris": 8, "madrid": 25, "rome": 40}


def site(name):
    return name.split("/")[0]


def spawn(steps):
    """Runs a generator, which yields the seconds that it wants to wait."""
    wait = next(steps, None)
    if wait is not None:
        loop.at(now() + wait, lambda: spawn(steps))


def waiting(test, seconds, step=0.02):
    end = now() + seconds
    while not (result := test()) and now() < end:
        yield step
    return result


class World(stock.Fleet):
    def __init__(self, sites=("london", "paris", "madrid"), relays=2, flags=(), stretch=1):
        super().__init__(sites, relays, flags, network=NET, extra=lambda name: f"at=50,{PLACES[site(name)] / 2}")
        self.sites, self.stretch, self.numbers, folder = sites, stretch, itertools.cycle(range(56, 250)), Path(scratch_folder())
        (folder / "ways").write_bytes(bytes(65536 * 8))
        self.ways = memoryview(mmap.mmap(os.open(folder / "ways", os.O_RDWR), 0)).cast("H")
        subprocess.run(["gcc", "-O2", "-w", "-o", folder / "delay", Path(__file__).with_name("delay.c")], check=True)
        subprocess.run(
            "ip tuntap add wan mode tun && ip link set wan mtu 2000 txqueuelen 10000 up && ip address add 10.9.9.9/32 dev wan"
            " && for it in route_localnet accept_local; do echo 1 > /proc/sys/net/ipv4/conf/wan/$it; done"
            " && for it in all wan; do echo 0 > /proc/sys/net/ipv4/conf/$it/rp_filter; done"
            " && ip route add default dev wan table 100 && ip rule add pref 20 lookup local && ip rule del pref 0"
            f" && ip rule add pref 10 from {NET}.0/24 to {NET}.0/24 iif lo lookup 100",
            shell=True,
            check=True,
        )
        start_process([folder / "delay", folder / "ways"])
        for a, b in itertools.product(self.hosts, self.hosts):
            self.set([a], [b], ms=self.between(site(a), site(b)))

    def between(self, a, b):
        return round(abs(PLACES[a] - PLACES[b]) ** 0.95 * self.stretch)

    def set(self, ours, theirs, both=False, **values):
        for a, b in itertools.product(*([int(self.hosts.get(it, it).split(".")[3]) for it in side] for side in (ours, theirs))):
            for (x, y), (key, value) in itertools.product([(a, b), (b, a)][: 1 + both], values.items()):
                self.ways[(x * 256 + y) * 4 + ["ms", "loss", "jitter"].index(key)] = value

    def cut(self, ours, theirs, way="both"):
        sides = (theirs, ours) if way == "in" else (ours, theirs)
        self.set(*sides, way == "both", loss=100)
        return lambda: self.set(*sides, way == "both", loss=0)

    def host(self, home, ms=3, number=None):
        """A party's address. Connections that rig.stock makes next come from it."""
        ip = Bound.ip = f"{NET}.{number or next(self.numbers)}"
        for name in self.hosts:
            self.set([ip], [name], True, ms=ms + self.between(home, site(name)))
        return ip

    def status(self, name):
        return json.loads(self.admin(name, "/v1/status") or "null")


class Bound(stock.Stream):
    """A connection from `ip` that does not hold up the loop while it is made."""

    ip = "127.0.0.1"

    def __init__(self, to, length_of, deliver):
        self.sock, self.input, self.unsent, self.tls = socket.socket(), b"", b"", None
        self.sock.bind((Bound.ip, 0))
        self.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.length_of, self.deliver, self.is_open = length_of, deliver, True
        self.sock.setblocking(False)
        self.sock.connect_ex(to)
        loop.watch(self.sock, self.read)


stock.Stream = Bound


class Media:
    """A handshake, and then Opus, video, RTCP and a data channel. `out` and `got` are its record."""

    via = None

    def begin(self, peer, video=0, data=0, audio=True):
        self.peer, self.out, self.got, self.shook, self.voice, self.camera = peer, [], [], None, "on" if audio else "off", True
        self.sequences = [random.choice([random.randrange(65536), 65300]) for _ in KINDS]
        self.stamps, self.start = [random.choice([random.randrange(2**32), 2**32 - 400000]) for _ in "av"], now()
        self.pace(0.25, lambda _: self.shook or self.hello(0), True)
        self.pace(0.02, self.speak)
        self.pace(0.5, lambda _: self.write(RTCP, struct.pack("!BBHI", 0x80, 200, 6, self.ssrcs[0]), 70))
        if video:
            self.pace(1 / 15, lambda tick: self.camera and [self.rtp(VIDEO, 96 | 128 * n, tick * 6000, video) for n in (0, 1)])
        if data:
            self.pace(1 / data, lambda _: self.write(DATA, self.record_head(), 100))

    def record_head(self):
        self.sequences[DATA] += 1
        return b"\x17\xfe\xfd\0\1" + self.sequences[DATA].to_bytes(6) + (87).to_bytes(2)

    def pace(self, period, act, is_early=False):
        def run(tick):
            if self.is_open:
                if self.is_ready() and (is_early or self.shook):
                    act(tick)
                tick = max(tick + 1, int((now() - self.start) / period))
                loop.at(self.start + tick * period, lambda: run(tick))

        loop.at(now(), lambda: run(0))

    def hello(self, is_answer):
        self.put(b"\x16\xfe\xfd" + bytes(8) + b"\0\x21" + bytes([is_answer]) + os.urandom(32))

    def speak(self, tick):
        if self.voice == "on" or self.voice == "dtx" and tick % 20 == 0:
            self.rtp(AUDIO, 111, tick * 960, 81)

    def rtp(self, kind, second, ticks, size):
        self.sequences[kind] += 1
        stamp = (self.stamps[kind] + ticks) % 2**32
        self.write(kind, struct.pack("!BBHII", 0x80, second, self.sequences[kind] & 0xFFFF, stamp, self.ssrcs[kind]), size)

    def write(self, kind, head, size):
        packet = head + os.urandom(size - len(head) - 12) + struct.pack("!II", self.number, len(self.out))
        self.put(packet + zlib.crc32(packet).to_bytes(4))
        self.out.append((now(), kind))

    def take(self, packet, at):
        if not self.is_open or not self.peer:
            return
        if packet[0] == 0x16:
            self.shook = self.shook or at
            if not packet[13] and self.is_ready():
                self.hello(1)
        elif len(packet) > 30:
            is_whole = zlib.crc32(packet[:-4]).to_bytes(4) == packet[-4:]
            self.got.append((at, *(struct.unpack("!II", packet[-12:-4]) if is_whole else (-1, 0)), self.via))

    def silence(self, since):
        times = [since, *(it[0] for it in self.got if it[0] > since), now()]
        return max(b - a for a, b in itertools.pairwise(times))


class Browser(Media, stock.Ice):
    def __init__(self, credential, ip, protocol="udp"):
        Bound.ip = self.ip = ip
        super().__init__(credential, protocol, (ip, 0))

    def handle(self, data, source, at):
        self.via = self.names.get(source)
        super().handle(data, source, at)

    def new_port(self):
        loop.close(self.sock)
        sock = self.sock = socket.socket(type=socket.SOCK_DGRAM)
        sock.bind((self.ip, 0))
        loop.watch(sock, lambda: [self.handle(*it) for it in stock.receive(sock)])


class Relayed(Media, stock.Turn):
    """A browser behind TURN: it repeats requests, checks its peer, and rejects unsigned checks."""

    def __init__(self, world, relay, ip, protocol="udp", user="someone", deadline=""):
        stock.Talker.__init__(self)
        self.relay, self.server, self.protocol, Bound.ip = relay, (world.hosts[relay], 3478), protocol, ip
        self.challenge, self.answers, self.is_bound, self.relayed, self.ip = None, {}, False, None, ip
        self.username = f"{int(now()) + 3600}{deadline}:{user}"
        self.password = base64.b64encode(hmac.digest(world.secret.encode(), self.username.encode(), "sha1")).decode()
        if protocol == "udp":
            self.sock = socket.socket(type=socket.SOCK_DGRAM)
            self.sock.bind((ip, 0))
            loop.watch(self.sock, lambda: [self.handle(data, at) for data, _, at in stock.receive(self.sock)])
        else:
            self.stream = Bound(
                self.server, lambda it: (4 if it[0] >= 0x40 else 20) + (int.from_bytes(it[2:4]) + 3) // 4 * 4, self.handle
            )
            self.sock = self.stream.sock

    def asking(self, method, body):
        """Gives the error code, which is 0 for success and None for no answer, and the answer's attributes."""
        for _ in range(4):
            message = self.request(method, body)
            for attempt in range(12):
                if self.protocol == "udp" or not attempt:
                    self.send(message)
                if (yield from waiting(lambda key=message[8:20]: key in self.answers, 0.5, 0.002)):
                    break
            else:
                return None, {}
            answer = self.answers.pop(message[8:20])
            code = answer[stock.ERROR][2] * 100 + answer[stock.ERROR][3] if stock.ERROR in answer else 0
            if code not in (401, 438):
                break
            self.challenge = answer
        return code, answer

    def allocating(self):
        yield from waiting(lambda: select.select([], [self.sock], [], 0)[1] if self.sock.fileno() > 0 else True, 8)
        code, answer = yield from self.asking(stock.ALLOCATE, attribute(0x19, bytes([17, 0, 0, 0])))
        self.relayed = answer.get(stock.RELAYED)
        return code

    def binding(self, peer):
        code, _ = yield from self.asking(
            stock.BIND, attribute(stock.CHANNEL, b"\x40\0\0\0") + attribute(stock.PEER, peer.relayed)
        )
        self.is_bound = code == 0
        if self.is_bound:
            loop.every(1, lambda: self.is_open and self.put(stun(1, attribute(6, b"a:b"), b"password")) is None)
        return code

    def take(self, packet, at):
        if packet[0] > 3:
            super().take(packet, at)
        elif packet[:2] == b"\0\1" and self.is_open:
            error = attribute(stock.ERROR, bytes([0, 0, 4, 0]))
            self.put(stun(*((0x101, b"") if len(packet) > 28 else (0x111, error)), None, packet[8:20]))

    def close(self):
        self.send(self.request(stock.REFRESH, attribute(stock.LIFETIME, bytes(4))))
        self.is_open = False
        loop.close(self.sock)


class Served(Media, sidecars.Connection):
    def __init__(self, sidecar, credential):
        super().__init__(sidecar, f"party{len(sidecar.connections)}", credential)
        sidecar.connections[self.name] = self
        ip, port = sidecar.sock.getsockname()
        server = {"ufrag": self.name, "pwd": sidecars.PASSWORD, "candidates": [f"candidate:1 1 udp 1 {ip} {port} typ host"]}
        self.code = sidecar.ask("PUT", self.name, credential=credential, server=server)[0]

    def close(self):
        self.is_open = False
        self.sidecar.ask("DELETE", self.name)


def talk(a, b, **how):
    """Starts both parties' media, and waits until each hears the other."""
    a.begin(b, **how), b.begin(a, **how)
    stock.need(loop.run(15, lambda: len(a.got) > 10 and len(b.got) > 10), "the call did not connect")
    return a, b


def turn_call(world, *sides):
    """Two allocations that are bound to each other. Each side is a relay, an address and a protocol."""
    (a, b), codes = (Relayed(world, *it, user=f"user{n}") for n, it in enumerate(sides)), []

    def steps():
        codes.extend(
            [(yield from a.allocating()), (yield from b.allocating()), (yield from a.binding(b)), (yield from b.binding(a))]
        )

    spawn(steps())
    stock.need(loop.run(20, lambda: codes) == [0] * 4, f"TURN answered {codes}")
    return a, b
