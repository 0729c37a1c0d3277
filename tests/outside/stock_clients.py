"""Stock clients, as far as a relay can tell: ICE as Chromium does it, and TURN, over UDP or TCP. Their packets look like SRTP."""

import asyncio
import collections
import contextlib
import hashlib
import hmac
import itertools
import json
import os
import socket
import struct
import time
import zlib
from array import array
from types import SimpleNamespace

from calls import VIDEO_PER_TICK, until
from judge import judge_media, judge_recovery
from media import AUDIO, LABEL, SO_TIMESTAMPNS, VIDEO, Stream
from turn_client import ALLOCATE, BINDING, CHANNEL, CHANNEL_BIND, COOKIE, ERROR, INTEGRITY, NONCE, OUR_CHANNEL, PEER, REALM, RELAYED, TRANSPORT, USERNAME
from turn_client import attribute, attributes, password
from world import clock

RTP = struct.Struct("!BBHII")
NUMBERS = itertools.count(1)
UDP = attribute(TRANSPORT, bytes([17, 0, 0, 0]))
FORGETS_S, CHECKS_S, RECHECKS_S = 15, 0.48, 2.5  # libwebrtc's timers for a candidate.


def stun(kind, body, key=None, transaction=None):
    def header(length):
        return struct.pack("!HHI", kind, length, COOKIE) + identifier

    identifier = transaction or os.urandom(12)
    if key:
        body += attribute(INTEGRITY, hmac.digest(key, header(len(body) + 24) + body, "sha1"))
    message = header(len(body) + 8) + body
    return message + attribute(0x8028, struct.pack("!I", zlib.crc32(message) ^ 0x5354554E))


class RtpStream(Stream):
    """It shares its client's socket, and so has none of its own."""

    def __init__(self, client, *label):
        self.client, self.label, self.size = client, label, (88, 1140)[label[2]]
        self.sent, self.numbers, self.arrived, self.strange = array("d"), array("I"), array("d"), []
        self.ssrc = int.from_bytes(os.urandom(4))

    def send(self, now):
        kind, rate = ((111, 48_000), (96, 90_000))[self.label[2]]
        self.client.put(RTP.pack(0x80, kind, len(self.sent) % 2**16, int(now * rate) % 2**32, self.ssrc) + self.packet(len(self.sent)))
        self.sent.append(time.time())


class Client:
    """Its sockets, on which the kernel stamps each arrival."""

    def __init__(self, protocol, address=("127.0.0.1", 0)):
        self.protocol, self.address, self.socks, self.unsent = protocol, address, {}, {}
        self.log = []  # For whoever must find out what went wrong.
        self.hears, self.held = [], None  # The other party's streams; and what a stall of its last mile holds up.

    def sock(self, to):
        key = to if self.protocol == "tcp" else None
        if key not in self.socks:
            if key:
                sock = socket.create_connection(to, source_address=self.address)
                sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            else:
                (sock := socket.socket(type=socket.SOCK_DGRAM)).bind(self.address)
                sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 20)
            sock.setblocking(False)
            sock.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
            asyncio.get_running_loop().add_reader(sock, self.read, sock, key, bytearray())
            self.socks[key] = sock
        return self.socks[key]

    def send(self, data, to):
        """Over TCP a whole message is dropped if the kernel has no room, as in a browser."""
        if self.held is not None:
            return self.held.append((data, to))
        with contextlib.suppress(OSError):
            sock = self.sock(to)
            if self.protocol == "udp":
                sock.sendto(data, to)
                return
            if rest := self.unsent.get(to):
                self.unsent[to] = rest[sock.send(rest) :]
            if not self.unsent.get(to):
                self.unsent[to] = data[sock.send(data) :]

    def read(self, sock, far, buffer):
        for _ in range(200):
            try:
                data, extra, _, source = sock.recvmsg(2048, 64)
            except BlockingIOError:
                return
            except OSError:
                data = b""
            if far and not data:
                return asyncio.get_running_loop().remove_reader(sock)
            if not data:
                continue
            seconds, nanoseconds = struct.unpack("ll", extra[0][2]) if extra else (time.time(), 0)
            if not far:
                self.handle(data, source, seconds + nanoseconds / 1e9)
                continue
            buffer += data
            while len(buffer) >= 4 and len(buffer) >= (length := self.length(buffer)):
                self.handle(bytes(buffer[:length]), far, seconds + nanoseconds / 1e9)
                del buffer[:length]

    def take(self, packet, at):
        if len(packet) < RTP.size + LABEL.size or packet[0] != 0x80 or not self.hears:
            return
        data = packet[RTP.size :]
        *label, number = LABEL.unpack_from(data)
        for stream in self.hears:
            if stream.label == tuple(label) and number < len(stream.sent) and data == stream.packet(number):
                stream.numbers.append(number), stream.arrived.append(at)
                return
        self.hears[0].strange.append(data[: LABEL.size].hex())

    async def stall(self, for_s):
        self.held = []
        await asyncio.sleep(for_s)
        held, self.held = self.held, None
        for data, to in held:
            self.send(data, to)

    def tick(self, now):
        pass

    def close(self):
        for sock in self.socks.values():
            asyncio.get_running_loop().remove_reader(sock)
            sock.close()
        self.held = []


class Ice(Client):
    """It checks each candidate in turn, forgets one after 15 s, and sends to the last that sent it anything but STUN."""

    def __init__(self, credential, protocol="udp", only=None, **options):
        super().__init__(protocol, **options)
        names = {edge["address"].split(":")[0]: edge["name"] for edge in credential["edges"]}
        lines = [line.split() for line in credential["ice"]["candidates"]]
        self.names = {(line[4], int(line[5])): names[line[4]] for line in lines if line[2] == protocol and only in (None, names[line[4]])}
        self.credential = credential
        self.ice, self.own, self.candidates = credential["ice"], os.urandom(3).hex(), list(self.names)
        self.began, self.answered, self.data, self.checked = time.time(), {}, {}, {}
        self.selected, self.last_check, self.is_refused = None, 0, False

    def edge(self):
        return self.names.get(self.selected)

    def length(self, buffer):
        return 2 + int.from_bytes(buffer[:2])

    def frame(self, data, to):
        self.send(struct.pack("!H", len(data)) * (self.protocol == "tcp") + data, to)

    def put(self, data):
        if self.selected:
            self.frame(data, self.selected)

    def select(self):
        best = max((one for one in self.candidates if one in self.answered), key=lambda one: self.data.get(one, 0), default=None)
        self.log += [(time.time(), f"selects {self.names.get(best)}")] * (best != self.selected)
        self.selected = best

    def tick(self, now):
        self.candidates = [one for one in self.candidates if now < self.answered.get(one, self.began) + FORGETS_S]
        self.select()
        to = min(self.candidates, key=lambda one: self.checked.get(one, 0), default=None)
        is_young = now < self.began + 1.5 or not self.selected
        if to and now > (self.last_check + 0.04 if is_young else max(self.last_check + CHECKS_S, self.checked.get(to, 0) + RECHECKS_S)):
            self.checked[to] = self.last_check = now
            body = attribute(USERNAME, f"{self.ice['ufrag']}:{self.own}".encode()) + attribute(0xC057, bytes(4))
            self.frame(stun(BINDING, body + attribute(0x8029, bytes(8)) + attribute(0x24, bytes([110, 0, 30, 255])), self.ice["pwd"].encode()), to)

    def handle(self, data, source, at):
        data = data[2:] if self.protocol == "tcp" else data
        if source not in self.candidates or not data:
            return
        if data[0] > 3:
            self.data[source] = at
            self.take(data, at)
        elif data[:2] == b"\0\1":
            self.frame(stun(0x111, attribute(ERROR, bytes([0, 0, 4, 0])), None, data[8:20]), source)
        elif data[:2] == b"\1\1":
            self.log += [(at, f"is first answered by {self.names[source]}")] * (source not in self.answered)
            self.answered[source] = at
        else:
            self.is_refused = True
        if source != self.selected:
            self.select()


class Turn(Client):
    def __init__(self, world, relay, protocol="udp", user=None, **options):
        super().__init__(protocol, **options)
        self.server, self.challenge, self.answers, self.relayed = world.turn_server(relay), {}, {}, None
        self.username = f"{int(time.time()) + 3600}:{user or os.urandom(4).hex()}"
        self.password = password(world.turn_secret(), self.username)

    def length(self, buffer):
        return (4 if buffer[0] >= 0x40 else 20) + (int.from_bytes(buffer[2:4]) + 3) // 4 * 4

    def request(self, method, body, key=None):
        if not self.challenge:
            return stun(method, body)
        body += attribute(USERNAME, self.username.encode()) + b"".join(attribute(kind, self.challenge[kind]) for kind in (REALM, NONCE))
        return stun(method, body, key or hashlib.md5(f"{self.username}:{self.challenge[REALM].decode()}:{self.password}".encode()).digest())

    async def ask(self, method, body, patience_s=2):
        """Gives the error code, which is 0 for success and None for no answer, and the answer's attributes."""
        self.send(message := self.request(method, body), self.server)
        if not await until(lambda: message[8:20] in self.answers, patience_s):
            return None, {}
        answer = self.answers.pop(message[8:20])
        return (answer[ERROR][2] * 100 + answer[ERROR][3] if ERROR in answer else 0), answer

    async def allocate(self, patience_s=2):
        code, answer = await self.ask(ALLOCATE, UDP, patience_s)
        if code == 401:
            self.challenge = answer
            code, answer = await self.ask(ALLOCATE, UDP, patience_s)
        self.relayed = answer.get(RELAYED)
        return code

    async def bind(self, peer, channel=OUR_CHANNEL):
        """A server that doubts its first round trip asks for one more with 438, which every client repeats (RFC 8489, 9.2.5)."""
        body = attribute(CHANNEL, struct.pack("!HH", channel, 0)) + attribute(PEER, peer)
        code, answer = await self.ask(CHANNEL_BIND, body)
        if code == 438:
            self.challenge = answer
            code, _ = await self.ask(CHANNEL_BIND, body)
        return code

    def put(self, data, channel=OUR_CHANNEL):
        self.send(struct.pack("!HH", channel, len(data)) + data + bytes(-len(data) % 4), self.server)

    def handle(self, data, _, at):
        if data[0] >= 0x40:
            self.take(data[4 : 4 + int.from_bytes(data[2:4])], at)
        else:
            self.answers[data[8:20]] = dict(attributes(data[20:]))


class StockCall:
    """Has what the judge asks of a call. It counts as admitted from when each party has heard the other."""

    def __init__(self, loadgen, story, clients, video, about):
        number = next(NUMBERS)
        self.world, self.name, self.away, self.about = loadgen.world, f"{story}-{number}", [], about
        self.clients, self.since, self.until, self.is_judged = clients, None, None, True
        self.video_per_tick = VIDEO_PER_TICK
        self.sends = [[RtpStream(client, number, side, medium) for medium in (AUDIO, VIDEO)[: 1 + video]] for side, client in enumerate(clients)]
        for client, streams in zip(clients, self.sends[::-1]):
            client.hears = streams
        loadgen.others.append(self)

    @classmethod
    async def by_ice(cls, loadgen, story, sites, about, video=False, minting=(), ways=({}, {}), patience_s=15):
        files = [loadgen.world.folder / "calls" / f"{story}-{os.urandom(4).hex()}.json" for _ in sites]
        await loadgen.world.mint("--from", sites[0], "--to", sites[1], *["--video"] * video, *minting, *files)
        clients = [Ice(json.loads(file.read_text()), **way) for file, way in zip(files, ways)]
        return await cls(loadgen, story, clients, video, about).heard(patience_s)

    @classmethod
    async def by_turn(cls, loadgen, story, relays, about, video=False, protocols=("udp", "udp")):
        a, b = clients = [Turn(loadgen.world, relay, protocol) for relay, protocol in zip(relays, protocols)]
        if (codes := [await a.allocate(), await b.allocate()]) == [0, 0]:
            codes = await asyncio.gather(a.bind(b.relayed), b.bind(a.relayed))
        if codes != [0, 0]:
            raise RuntimeError(f"TURN answered {codes}")
        return await cls(loadgen, story, clients, video, about).heard()

    async def heard(self, patience_s=15):
        await until(lambda: self.since or any(getattr(client, "is_refused", False) for client in self.clients), patience_s)
        return self

    def streams(self):
        return self.sends[0] + self.sends[1]

    def feed(self, _):
        if self.until:
            return
        now = time.time()
        if not self.since and all(len(streams[0].numbers) > 25 for streams in self.sends):
            self.since = now
        for client, streams in zip(self.clients, self.sends):
            client.tick(now)
            for stream, count in zip(streams, (1, self.video_per_tick * bool(self.since))):
                for _ in range(count):
                    stream.send(now)

    async def end(self):
        self.until = self.until or time.time()
        for client in self.clients:
            if client.held is None:
                client.close()

    def save(self):
        lines = [(at, f"{'ab'[side]} {what}") for side, client in enumerate(self.clients) for at, what in client.log]
        for stream in self.streams():
            times, name = collections.Counter(stream.numbers), f"{'ab'[stream.label[1]]} {('audio', 'video')[stream.label[2]]}"
            for count, run in itertools.groupby(range(len(stream.sent)), times.get):
                first, *rest = run
                lines.append((stream.sent[first], f"{name}: {1 + len(rest)} packets from #{first} came {count or 0} times"))
        (self.world.folder / "calls" / f"{self.name}.events").write_text("".join(f"{clock(at)} {what}\n" for at, what in sorted(lines)))

    def judge(self, stalls, verdicts):
        self.save()
        for stream in self.streams():
            judge_media(SimpleNamespace(name=self.name, about="P16"), stream, verdicts)
        if self.is_judged:
            verdicts.expect("P108: an idle fleet admits a stock client's call", self.since, self.name)
        if self.since and self.is_judged:
            judge_recovery(self, stalls, verdicts)
