"""Every kind of client. Each writes what it sent and got into its `log`, and judges nothing."""
import asyncio
import contextlib
import hashlib
import itertools
import json
import os
import random
import socket
import ssl
import struct
import subprocess
import time
import zlib

from rig.base import MESHLINE
from rig.stock import attribute, attributes, stun

from .world import inside

now, sleep, talkers = time.time, asyncio.sleep, set()
LABEL = struct.Struct("!8sI")
NS = {}  # Hosts' namespaces.


def udp(host, ip="0.0.0.0"):
    with inside(NS[host]):
        sock = socket.socket(type=socket.SOCK_DGRAM)
    sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 20), sock.setsockopt(socket.SOL_SOCKET, 35, 1), sock.bind((ip, 0)), sock.setblocking(False)
    return sock


async def until(test, seconds):
    end = now() + seconds
    while not test() and now() < end:
        await sleep(0.03)
    return test()


async def talk(stalls):
    due = now()
    for tick in itertools.count():
        for it in list(talkers):
            if it.phase == tick % 4:
                it.tick()
        due += 0.005
        await sleep(max(0, due - now()))
        if now() > due + 0.04:
            stalls.append((due, now()))
            due = now()


class Talker:
    """Sends what looks like SRTP. `sent` and `got` have a list for audio and one for video."""

    def __init__(self, kind, host, kbps=0):
        self.id, self.host, self.kbps, self.credit, self.phase, self.closers, self.is_open = os.urandom(8), host, kbps, 0, random.randrange(4), [], True
        self.log = {"kind": kind, "host": host, "id": self.id.hex(), "sent": [[], []], "got": [[], []], "strange": [], "events": []}
        self.ssrcs, self.first, self.is_talking, self.ticks, self.size = [random.getrandbits(32) for _ in "av"], random.randrange(60000), False, 0, random.choice((60, 80, 92))
        self.peer_id, self.stamps = None, [random.getrandbits(32) for _ in "av"]
        talkers.add(self)

    def event(self, event, **fields):
        self.log["events"].append({"event": event, "at": round(now(), 4), **fields})

    def saw(self, *kinds):
        return [it for it in self.log["events"] if it["event"] in kinds]

    def tick(self):
        self.ticks += 1
        if self.is_talking:
            self.emit(0, self.size)
            if self.kbps and self.ticks % 2 == 0:
                self.credit = min(self.credit + self.kbps * 0.93 * 5 * random.uniform(0.6, 1.4), 20000)
                while self.credit > 60:
                    self.credit -= (size := int(min(self.credit, 1100)))
                    self.emit(1, size, self.credit <= 60)

    def emit(self, medium, size, is_last=False):
        sent = self.log["sent"][medium]
        stamp = int(now() * 25 - self.phase / 8 + .25) * 3600 if medium else int(now() * 50) * 960
        if medium:
            stamp = self.frame if getattr(self, "framed", None) == self.ticks else int(now() * 90000)
            self.frame, self.framed = stamp, self.ticks
        packet = struct.pack("!BBHII", 0x80, (111, 96)[medium] | is_last << 7, (self.first + len(sent)) & 0xFFFF, (stamp + self.stamps[medium]) % 2**32, self.ssrcs[medium])
        packet += LABEL.pack(self.id, len(sent)) + random.randbytes(size - 28)
        self.put(packet + zlib.crc32(packet).to_bytes(4), medium)
        sent.append(round(now(), 4))

    def take(self, packet, at):
        sender, number = LABEL.unpack_from(packet.ljust(24), 12)
        if zlib.crc32(packet[:-4]).to_bytes(4) != packet[-4:] or sender != self.peer_id:
            return self.log["strange"].append((at, packet[:24].hex()))
        self.log["got"][packet[1] & 0x7F != 111].append((number, round(at, 4)))

    def succeed(self, old):
        """Goes on with another's streams and log."""
        for key in "id", "peer_id", "ssrcs", "first", "stamps", "size":
            setattr(self, key, getattr(old, key))
        self.log, self.old = old.log, old
        return self

    def hears(self):
        return len(self.log["got"][0]) > 0

    def watch(self, sock, act):
        def read():
            for _ in range(100):
                try:
                    data, extra, _, source = sock.recvmsg(4096, 64)
                except OSError:
                    return
                seconds, nanos = struct.unpack("qq", extra[0][2])
                act(data, source, seconds + nanos / 1e9)
        loop = asyncio.get_running_loop()
        loop.add_reader(sock, read)
        self.closers.append(lambda: (loop.remove_reader(sock), sock.close()))

    def spawn(self, work):
        self.closers.append(asyncio.create_task(work).cancel)

    def close(self):
        if self.is_open:
            self.event("closed")
        self.is_open = self.is_talking = False
        talkers.discard(self)
        while self.closers:
            self.closers.pop()()


class Stream(asyncio.Protocol):
    """TCP or TLS, which drops a whole packet while the kernel has no room."""

    def __init__(self, length_of, deliver, lost):
        self.length_of, self.deliver, self.lost, self.input, self.transport = length_of, deliver, lost, b"", None

    async def open(self, owner, to, tls=False):
        with inside(NS[owner.host]):
            sock = socket.socket()
        sock.setblocking(False), sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT) if tls else None
        if tls:
            context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
        try:
            await asyncio.wait_for(asyncio.get_running_loop().sock_connect(sock, to), 6)
        except BaseException:
            sock.close()
            raise
        self.transport, _ = await asyncio.get_running_loop().create_connection(lambda: self, sock=sock, ssl=context, server_hostname="" if tls else None)
        owner.closers.append(self.transport.close)
        return self

    def send(self, data):
        if not self.transport.is_closing() and not self.transport.get_write_buffer_size():
            self.transport.write(data)

    def data_received(self, data):
        self.input, at = self.input + data, now()
        while len(self.input) >= 4 and len(self.input) >= (length := self.length_of(self.input)):
            message, self.input = self.input[:length], self.input[length:]
            self.deliver(message, at)

    def connection_lost(self, error):
        self.lost()


def error_of(found):
    return (found[9][2] * 100 + found[9][3], found[9][4:].decode(errors="replace")) if 9 in found else (0, "")


class Handshaker(Talker):
    """Talks once something like a DTLS handshake has crossed both ways: two round trips, the second in epoch 1."""
    step = 1

    def hello(self, step):
        self.put(bytes([22, 254, 253, 0, step > 2]) + random.getrandbits(48).to_bytes(6) + (120).to_bytes(2) + bytes([step]) + random.randbytes(119), 0)

    async def shake(self):
        wait = 0.1
        while not self.is_talking:
            self.hello(self.step)
            await sleep(wait := min(wait * 2, 1.6))

    def payload(self, data, at):
        if data[0] == 22 and data[13] in (1, 3):
            self.hello(data[13] + 1)
        elif data[0] == 22 and data[13] == 2 and self.step == 1:
            self.step = 3
            self.hello(3)
        elif data[0] == 22 and data[13] == 4 and not self.is_talking and self.is_open:
            self.is_talking = True
            self.event("connected")
        elif data[0] >> 6 == 2:
            self.take(data, at)

    def bye(self):
        with contextlib.suppress(Exception):
            self.put(bytes([21, 254, 253, 0, 1]) + random.randbytes(6) + (26).to_bytes(2) + random.randbytes(26), 0)


class Ice(Handshaker):
    """As Chromium: checks each candidate in turn, drops one that says 403 or is silent for 15 s, and sends to the last that sent it data."""

    def __init__(self, kind, host, credential, kbps=0):
        super().__init__(kind, host, kbps)
        self.ice, self.own, self.protocol = credential["ice"], os.urandom(3).hex(), kind.split("-")[1]
        self.candidates = [(it[4], int(it[5])) for it in map(str.split, self.ice["candidates"]) if it[2] == self.protocol]
        self.names = {edge["address"].split(":")[0]: edge["name"] for edge in credential["edges"] + credential.get("spares", [])}
        self.began, self.answered, self.data, self.checked, self.selected, self.last_check, self.streams = now(), {}, {}, {}, None, 0, {}
        self.event("dialled", edges=[self.names.get(it[0]) for it in self.candidates])
        if self.protocol == "udp":
            self.sock = udp(host)
            self.watch(self.sock, self.handle)
        for it in self.candidates if self.protocol == "tcp" else ():
            self.spawn(self.connect(it))
        self.spawn(self.check())

    async def connect(self, to):
        try:
            self.streams[to] = await Stream(lambda it: 2 + int.from_bytes(it[:2]), lambda it, at: self.handle(it[2:], to, at), lambda: self.drop(to, "closed")).open(self, to)
        except (OSError, TimeoutError):
            self.drop(to, "closed")

    def drop(self, it, why):
        if it in self.candidates and self.is_open:
            self.candidates.remove(it), self.event("dropped", edge=self.names.get(it[0]), why=why), self.select()

    def send(self, data, to):
        with contextlib.suppress(OSError, KeyError):
            self.sock.sendto(data, to) if self.protocol == "udp" else self.streams[to].send(struct.pack("!H", len(data)) + data)

    def put(self, data, _):
        self.selected and self.send(data, self.selected)

    def select(self):
        best = max((it for it in self.candidates if it in self.answered), key=lambda it: self.data.get(it, 0), default=None)
        if best != self.selected:
            if not hasattr(self, "shaking"):
                self.shaking = self.spawn(self.shake())
            self.selected = best
            self.event("route", edge=best and self.names.get(best[0]))

    async def check(self):
        while True:
            for it in [it for it in self.candidates if now() > self.answered.get(it, self.began) + 15]:
                self.drop(it, "silent")
            to = min((it for it in self.candidates if self.protocol == "udp" or it in self.streams), key=lambda it: self.checked.get(it, 0), default=None)
            is_young = now() < self.began + 1.5 or not self.selected
            if to and (is_young or now() > max(self.last_check + 0.48, self.checked.get(to, 0) + (2.5 if to in self.answered else 0.9))):
                self.checked[to] = self.last_check = now()
                body = attribute(6, f"{self.ice['ufrag']}:{self.own}".encode()) + attribute(0xC057, bytes(4)) + attribute(0x8029, bytes(8)) + attribute(0x24, bytes([110, 0, 30, 255]))
                self.send(stun(1, body, self.ice["pwd"].encode()), to)
            await sleep(0.048)

    def handle(self, data, source, at):
        if source not in self.candidates or not data:
            return
        if data[0] > 3:
            self.data[source] = at
            source == self.selected or self.select()
            return self.payload(data, at)
        kind = int.from_bytes(data[:2])
        if kind == 1:
            self.send(stun(0x111, attribute(9, bytes([0, 0, 4, 0])), None, data[8:20]), source)
        elif kind == 0x101:
            if source not in self.answered:
                self.event("answered", edge=self.names.get(source[0]))
            self.answered[source] = at
            self.select()
        elif kind == 0x111:
            code, reason = error_of(dict(attributes(data[20:])))
            self.event("refused", code=code, reason=reason, edge=self.names.get(source[0]))
            code in (401, 420, 500) or self.drop(source, "refused")


class Turn(Handshaker):
    """One allocation, on UDP, TCP or TLS, with ICE's checks to its peer's."""

    def __init__(self, kind, host, server, kbps=0):
        super().__init__(kind, host, kbps)
        self.protocol, self.username, self.password = kind.split("-")[1], server["username"], server["credential"]
        self.server = server["urls"][0].split(":")[1], 8443 if self.protocol == "tls" else 3478
        self.challenge, self.waits, self.relayed, self.is_bound, self.ufrag, self.pwd, self.pings = None, {}, None, False, os.urandom(2).hex(), os.urandom(12).hex(), set()
        self.log["server"], self.is_writable = self.server[0], False

    def send(self, data):
        with contextlib.suppress(OSError):
            self.sock.sendto(data, self.server) if self.protocol == "udp" else self.stream.send(data)

    async def ask(self, method, body):
        key, signed = None, body
        if self.challenge:
            signed += attribute(6, self.username.encode()) + b"".join(attribute(it, self.challenge[it]) for it in (0x14, 0x15))
            key = hashlib.md5(f"{self.username}:{self.challenge[0x14].decode()}:{self.password}".encode()).digest()
        message = stun(method, signed, key)
        self.waits[message[8:20]] = answer = asyncio.get_running_loop().create_future()
        for n, wait in enumerate((0.25, 0.5, 1, 2, 4)):
            (n == 0 or self.protocol == "udp") and self.send(message)
            if (await asyncio.wait([answer], timeout=wait))[0]:
                code, reason = error_of(found := answer.result())
                if code == 438 or code == 401 and not self.challenge:
                    self.challenge = found
                    return await self.ask(method, body)
                code and self.event("turn_error", method=method, code=code, reason=reason)
                return None if code else found
        self.event("turn_error", method=method, code=None)

    async def allocate(self):
        self.event("dialled")
        if self.protocol == "udp":
            self.sock = udp(self.host)
            self.watch(self.sock, lambda data, _, at: self.handle(data, at))
        else:
            def padded(data):
                return (4 if data[0] >= 0x40 else 20) + (int.from_bytes(data[2:4]) + 3) // 4 * 4
            try:
                self.stream = await Stream(padded, self.handle, lambda: self.is_open and self.event("server_closed")).open(self, self.server, self.protocol == "tls")
            except (OSError, TimeoutError):
                return self.event("turn_error", method=0, code=None)
        self.relayed = (await self.ask(3, attribute(0x19, bytes([17, 0, 0, 0]))) or {}).get(0x16)
        self.relayed and self.event("allocated", port=int.from_bytes(self.relayed[2:4]) ^ 0x2112)
        return self.relayed

    async def check(self, peer, controls):
        self.peer = peer
        if await self.ask(8, attribute(0x12, peer.relayed)) is None:
            return
        while True:
            body = attribute(6, f"{peer.ufrag}:{self.ufrag}".encode()) + attribute(0x802A if controls else 0x8029, bytes(8)) + attribute(0x25, b"") * controls + attribute(0x24, bytes([110, 0, 30, 255]))
            self.put(message := stun(1, body, peer.pwd.encode()), 0)
            self.pings.add(message[8:20])
            await sleep(0.1 if not self.is_writable else 2.5 if len(self.pings) < 2 and self.is_talking else 0.5)

    async def bind(self):
        self.is_bound = await self.ask(9, attribute(0xC, struct.pack("!HH", 0x4000, 0)) + attribute(0x12, self.peer.relayed)) is not None

    def put(self, data, _):
        if self.is_bound:
            return self.send(struct.pack("!HH", 0x4000, len(data)) + data + bytes(-len(data) % 4))
        self.send(stun(0x16, attribute(0x12, self.peer.relayed) + attribute(0x13, data)))

    def handle(self, data, at):
        if data[0] >= 0x40:
            data = data[4 : 4 + int.from_bytes(data[2:4])]
        elif data[:2] == b"\0\x17":
            data = dict(attributes(data[20:]))[0x13]
        else:
            if (answer := self.waits.pop(data[8:20], None)) and not answer.done():
                answer.set_result(dict(attributes(data[20:])))
            return
        if not hasattr(self, "peer"):
            return self.log["strange"].append((at, data[:24].hex()))
        if data[0] > 3:
            self.payload(data, at)
        elif data[:2] == b"\0\1" and dict(attributes(data[20:])).get(6, b"").startswith(self.ufrag.encode()):
            self.put(stun(0x101, attribute(0x20, self.peer.relayed), self.pwd.encode(), data[8:20]), 0)
        elif data[:2] == b"\0\1":
            self.put(stun(0x111, attribute(9, bytes([0, 0, 4, 0])), None, data[8:20]), 0)
        elif data[:2] == b"\1\1" and data[8:20] in self.pings:
            self.pings.clear()
            if not self.is_writable:
                self.is_writable = True
                if old := getattr(self, "old", None):  # An ICE restart has no handshake.
                    old.is_talking, self.is_talking = False, True
                self.event("writable", server=self.server[0]), self.spawn(self.shake()), self.spawn(self.bind())

    async def release(self):
        self.is_talking = False
        if self.relayed:
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(self.ask(4, attribute(0xD, bytes(4))), 0.5)


class Process:
    """A child that reads and prints lines of JSON."""

    async def launch(self, host, command, take, errors=subprocess.DEVNULL):
        with inside(NS[host]):
            self.child = child = subprocess.Popen(list(map(str, command)), stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=errors)
        os.set_blocking(child.stdin.fileno(), False)
        reader = asyncio.StreamReader(limit=1 << 22)
        await asyncio.get_running_loop().connect_read_pipe(lambda: asyncio.StreamReaderProtocol(reader), child.stdout)
        self.writer, _ = await asyncio.get_running_loop().connect_write_pipe(asyncio.BaseProtocol, child.stdin)

        async def read():
            while line := await reader.readline():
                if line.endswith(b"\n") and line.startswith(b"{"):
                    take(json.loads(line))
            await until(lambda: child.poll() is not None, 5)
            take({"event": "exited", "status": child.poll()})
        self.reading = asyncio.create_task(read())

    def tell(self, **order):
        if not self.writer.is_closing():
            self.writer.write(json.dumps(order).encode() + b"\n")

    async def kill(self):
        self.child.kill()
        await self.reading
        self.writer.is_closing() or self.writer.abort()


class Messenger:
    """A message's body is its sender's id and run, its own number, and padding."""
    said = 0

    def say(self, size):
        self.said += 1
        self.event("said", body=(body := f"{self.id.hex()} {self.run} {self.said}"), run=self.run)
        self.tell(send=body + " " + "x" * size)

    def note(self, event):
        if "body" in event:
            head, _, padding = event["body"].rpartition(" ")
            event["body"] = head if not padding.strip("x") else event["body"]
        self.event(**event, run=self.run)


class Library(Talker, Process, Messenger):
    """`meshline connect`."""
    ports = itertools.count()

    def __init__(self, kind, host, credential, folder, base, window=1, state=False, receipts=False, kbps=0):
        super().__init__(kind, host)
        self.file, self.run, self.most = f"{folder}/{self.id.hex()}.json", -1, kbps
        json.dump(credential, open(self.file, "w"))
        port = base + next(self.ports) * 2 % 2000
        self.inlets, self.outlets = [("127.0.0.1", port + n) for n in (0, 1)], [udp(host, "127.0.0.1") for _ in "av"]
        for it in self.outlets:
            self.watch(it, lambda data, _, at: self.take(data, at))
        self.flags, self.receipts = ["--window", window, *["--state", self.file + ".state"] * state, *["--receipts"] * receipts], receipts
        self.log |= {"window": window, "state": state, "receipts": receipts}
        self.closers.append(lambda: [os.unlink(it) for it in (self.file, self.file + ".state", self.file + ".state.printed") if os.path.exists(it)])

    async def start(self):
        self.run += 1
        self.event("dialled", run=self.run)
        ports = [word for name, a, b in zip(("audio", "video"), self.inlets, self.outlets, strict=False) for word in (f"--{name}-in", a[1], f"--{name}-out", b.getsockname()[1])]
        await self.launch(self.host, [os.environ.get("PARTY", MESHLINE), "connect", self.file, *ports, *self.flags], self.on)

    def on(self, event):
        if event["event"] != "quality":
            self.note(event)
        if event["event"] == "admitted" and not self.saw("hang_up"):
            self.is_talking = True
        elif event["event"] == "rate":
            self.kbps = min(event["video_kbps"], self.most)
        elif event["event"] in ("ended", "exited", "refused", "peer_hung_up"):
            self.is_talking = False
        elif event["event"] == "control" and self.receipts:
            self.tell(done=event["seq"])

    def put(self, data, medium):
        with contextlib.suppress(OSError):
            self.outlets[medium].sendto(data, self.inlets[medium])

    def is_running(self):
        return self.run >= 0 and not self.reading.done()

    def hang_up(self):
        self.is_talking = False
        self.event("hang_up", run=self.run), self.tell(hangup=True)

    async def crash(self):
        self.event("killed", run=self.run)
        await self.kill()
