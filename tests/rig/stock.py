"""A fleet of plain relays, and stock clients (TURN, and ICE as Chromium does it).

A packet's age runs from just after its `send` returned to the kernel's stamp of its arrival, so a slow checker makes none look late.
"""

import base64, hashlib, heapq, hmac, itertools, json, os, select, shutil, signal, socket, ssl, struct
import subprocess, sys, tempfile, time, traceback, urllib.request, zlib

from .base import *

COOKIE, SO_TIMESTAMPNS = 0x2112A442, 35
ALLOCATE, REFRESH, SEND, PERMIT, BIND = 3, 4, 0x16, 8, 9
ERROR, CHANNEL, LIFETIME, PEER, DATA, RELAYED = 9, 0xC, 0xD, 0x12, 0x13, 0x16
now = time.time


def main(cases):
    play(lambda: named_case(cases)())


class Loop:
    def __init__(self):
        self.poll, self.readers, self.timers, self.order = select.epoll(), {}, [], itertools.count()

    def at(self, when, act):
        heapq.heappush(self.timers, (when, next(self.order), act))

    def every(self, period, act, first=None):
        def tick(due):
            if act() is not False:
                due = max(due + period, now() - period)
                self.at(due, lambda: tick(due))

        first = first or now()
        self.at(first, lambda: tick(first))

    def watch(self, sock, act):
        sock.setblocking(False)
        sock.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
        self.readers[sock.fileno()] = act
        self.poll.register(sock, select.EPOLLIN)

    def unwatch(self, sock):
        if self.readers.pop(sock.fileno(), None):
            self.poll.unregister(sock)

    def close(self, sock):
        self.unwatch(sock)
        sock.close()

    def run(self, seconds, until=lambda: False):
        end = now() + seconds
        while now() < end and not until():
            for fd, _ in self.poll.poll(max(0, min(end, self.timers[0][0] if self.timers else end, now() + 0.05) - now())):
                self.readers.get(fd, lambda: 0)()
            began = now()
            while self.timers and self.timers[0][0] <= began:
                heapq.heappop(self.timers)[2]()
        return until()


loop = Loop()


def receive(sock, size=20000):
    """Yields (bytes, source, the kernel's time of arrival)."""
    for _ in range(200):
        try:
            data, extra, _, source = sock.recvmsg(size, 64)
        except BlockingIOError:
            return
        except OSError:
            data, extra, source = b"", [], None
        seconds, nanos = struct.unpack("qq", extra[0][2]) if extra else (now(), 0)
        yield data, source, seconds + nanos / 1e9
        if not data:
            return


def attribute(kind, value):
    return struct.pack("!HH", kind, len(value)) + value + bytes(-len(value) % 4)


def attributes(body):
    while body:
        kind, length = struct.unpack_from("!HH", body)
        yield kind, body[4 : 4 + length]
        body = body[4 + length + -length % 4 :]


def stun(kind, body, key=None, transaction=None):
    transaction = transaction or os.urandom(12)
    header = lambda length: struct.pack("!HHI", kind, length, COOKIE) + transaction
    if key:
        body += attribute(8, hmac.digest(key, header(len(body) + 24) + body, "sha1"))
    message = header(len(body) + 8) + body
    return message + attribute(0x8028, struct.pack("!I", zlib.crc32(message) ^ 0x5354554E))


def xor_address(host, port):
    return struct.pack("!HHI", 1, port ^ COOKIE >> 16, int.from_bytes(socket.inet_aton(host)) ^ COOKIE)


def plain_address(value):
    _, port, ip = struct.unpack("!HHI", value)
    return socket.inet_ntoa((ip ^ COOKIE).to_bytes(4)), port ^ COOKIE >> 16


class Talker:
    """Sends packets that look like SRTP, and judges those that arrive."""

    everyone = []

    def __init__(self):
        self.number, self.peer, self.sent, self.is_open = len(Talker.everyone), None, [], True
        self.ssrcs, self.sequences = [int.from_bytes(os.urandom(4)) for _ in "av"], [0, 0]
        self.seen, self.ages, self.audio, self.duplicates, self.foreign, self.altered = set(), [], [], [], [], []
        Talker.everyone.append(self)

    def talk(self, video_pps=0, audio=True):
        phase = now() + self.number % 20 / 1000
        if audio:
            loop.every(0.02, lambda: self.emit(0, 81), phase)
        if video_pps:
            loop.every(1 / 30, lambda: all([self.emit(1, 1150) for _ in range(video_pps // 30)]), phase)

    def emit(self, stream, size):
        if self.is_open and self.is_ready():
            self.sequences[stream] += 1
            stamp = int(now() * 30) * 3000 if stream else int(now() * 50) * 960
            head = struct.pack("!BBHII", 0x80, (111, 96)[stream], self.sequences[stream] & 0xFFFF, stamp % 2**32, self.ssrcs[stream])
            packet = head + struct.pack("!II", self.number, len(self.sent)) + os.urandom(size - 24)
            self.put(packet + zlib.crc32(packet).to_bytes(4))
            self.sent.append(now())
        return self.is_open

    def take(self, packet, at):
        if len(packet) < 30 or packet[0] != 0x80:
            return
        if zlib.crc32(packet[:-4]).to_bytes(4) != packet[-4:]:
            return self.altered.append(at)
        sender, index = struct.unpack_from("!II", packet, 12)
        if not self.peer or sender != self.peer.number:
            return self.foreign.append(at)
        if index in self.seen:
            return self.duplicates.append(at)
        self.seen.add(index)
        self.ages.append((at, at - self.peer.sent[index]))
        if packet[1] == 111:
            self.audio.append(at)

    def heard(self, since):
        return sum(at >= since for at, _ in self.ages)

    def gap(self, since, until=None):
        until = until or now()
        times = [since] + [at for at, _ in self.ages if since < at < until] + [until]
        return max(b - a for a, b in zip(times, times[1:]))


class Stream:
    """A TCP or TLS connection that drops a whole packet if the kernel has no room, as a browser does."""

    def __init__(self, to, length_of, deliver, tls=False, buffer=None):
        self.sock, self.input, self.unsent, self.tls = socket.socket(), b"", b"", None
        if buffer:
            self.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, buffer)
        self.sock.bind(("127.0.0.1", 0))
        self.sock.connect(to)
        self.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.length_of, self.deliver, self.is_open = length_of, deliver, True
        if tls:
            context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
            context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
            self.incoming, self.outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
            self.tls = context.wrap_bio(self.incoming, self.outgoing)
            self.sock.settimeout(5)
            while True:
                try:
                    self.tls.do_handshake()
                    break
                except ssl.SSLWantReadError:
                    self.sock.sendall(self.outgoing.read())
                    self.incoming.write(self.sock.recv(65536))
            self.sock.sendall(self.outgoing.read())
        loop.watch(self.sock, self.read)

    def send(self, data):
        try:
            self.unsent = self.unsent and self.unsent[self.sock.send(self.unsent) :]
            if not self.unsent:
                if self.tls:
                    self.tls.write(data)
                    data = self.outgoing.read()
                self.unsent = data
                self.unsent = data[self.sock.send(data) :]
        except OSError:
            pass

    def read(self):
        for data, _, at in receive(self.sock, 2048):
            if not data:
                self.is_open = False
                return loop.close(self.sock)
            if self.tls:
                self.incoming.write(data)
                data = b""
                try:
                    while part := self.tls.read(65536):
                        data += part
                except ssl.SSLWantReadError:
                    pass
            self.input += data
            while len(self.input) >= 4 and len(self.input) >= (length := self.length_of(self.input)):
                message, self.input = self.input[:length], self.input[length:]
                self.deliver(message, at)


class Turn(Talker):
    def __init__(self, fleet, relay, protocol="udp", user=None, address=("127.0.0.1", 0), buffer=None, must=True, valid_s=3600):
        super().__init__()
        self.server, self.protocol = (fleet.hosts[relay], 7443 if protocol == "tls" else 3478), protocol
        self.challenge, self.answers, self.is_bound, self.others = None, {}, False, []
        self.username = f"{int(now()) + valid_s}:{user or f'user{self.number}'}"
        self.password = base64.b64encode(hmac.digest(fleet.secret.encode(), self.username.encode(), "sha1")).decode()
        if protocol == "udp":
            self.sock = socket.socket(type=socket.SOCK_DGRAM)
            self.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 20)
            self.sock.bind(address)
            loop.watch(self.sock, lambda: [self.handle(data, at) for data, _, at in receive(self.sock)])
        else:
            padded = lambda data: (4 if data[0] >= 0x40 else 20) + (int.from_bytes(data[2:4]) + 3) // 4 * 4
            self.stream = Stream(self.server, padded, self.handle, protocol == "tls", buffer)
            self.sock = self.stream.sock
        udp = attribute(0x19, bytes([17, 0, 0, 0]))
        self.challenge = self.ask(ALLOCATE, udp)[1]
        self.code, answer = self.ask(ALLOCATE, udp)
        self.relayed = answer.get(RELAYED)
        assert self.relayed or not must, f"Allocate got {self.code}"

    def send(self, data):
        self.sock.sendto(data, self.server) if self.protocol == "udp" else self.stream.send(data)

    def request(self, method, body=b""):
        if not self.challenge:
            return stun(method, body)
        body += attribute(6, self.username.encode()) + b"".join(attribute(it, self.challenge[it]) for it in (0x14, 0x15))
        return stun(method, body, hashlib.md5(f"{self.username}:{self.challenge[0x14].decode()}:{self.password}".encode()).digest())

    def ask(self, method, body=b"", patience=3):
        """Gives the error code, which is 0 for success and None for no answer, and the answer's attributes."""
        self.send(message := self.request(method, body))
        if not loop.run(patience, lambda: message[8:20] in self.answers):
            return None, {}
        answer = self.answers.pop(message[8:20])
        code = answer[ERROR][2] * 100 + answer[ERROR][3] if ERROR in answer else 0
        if code == 438:
            self.challenge = answer
            return self.ask(method, body, patience)
        return code, answer

    def bind(self, relayed=None):
        code, _ = self.ask(BIND, attribute(CHANNEL, struct.pack("!HH", 0x4000, 0)) + attribute(PEER, relayed or self.peer.relayed))
        self.is_bound = code == 0
        return code

    def release(self):
        self.ask(REFRESH, attribute(LIFETIME, bytes(4)))
        self.close()

    def close(self):
        self.is_open = False
        loop.close(self.sock)

    def is_ready(self):
        return self.is_bound

    def put(self, data):
        self.send(struct.pack("!HH", 0x4000, len(data)) + data + bytes(-len(data) % 4))

    def handle(self, data, at):
        if not data:
            return
        if data[0] >= 0x40:
            self.take(data[4 : 4 + int.from_bytes(data[2:4])], at)
        elif data[:2] == b"\0\x17":
            self.take(dict(attributes(data[20:]))[DATA], at)
        else:
            self.answers[data[8:20]] = dict(attributes(data[20:]))


class Ice(Talker):
    """It checks each candidate in turn, forgets one after 15 s, and sends to the last that sent it anything but STUN."""

    def __init__(self, credential, protocol="udp", address=("127.0.0.1", 0)):
        super().__init__()
        self.ice, self.own, self.protocol = credential["ice"], os.urandom(3).hex(), protocol
        lines = [line.split() for line in self.ice["candidates"]]
        self.candidates = [(it[4], int(it[5])) for it in lines if it[2] == protocol]
        hosts = {edge["address"].split(":")[0]: edge["name"] for edge in credential["edges"]}
        self.names = {it: hosts[it[0]] for it in self.candidates}
        self.began, self.answered, self.data, self.checked, self.is_refused = now(), {}, {}, {}, False
        self.selected, self.last_check, self.streams, self.forgets = None, 0, {}, 15
        if protocol == "udp":
            self.sock = socket.socket(type=socket.SOCK_DGRAM)
            self.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 20)
            self.sock.bind(address)
            loop.watch(self.sock, lambda: [self.handle(*it) for it in receive(self.sock)])
        else:
            for candidate in list(self.candidates):
                try:
                    frame = lambda data: 2 + int.from_bytes(data[:2])
                    self.streams[candidate] = Stream(candidate, frame, lambda data, at, c=candidate: self.handle(data[2:], c, at))
                except OSError:
                    self.candidates.remove(candidate)
        loop.every(0.048, self.check)

    def edge(self):
        return self.names.get(self.selected)

    def is_ready(self):
        return self.selected

    def close(self):
        self.is_open = False
        for sock in [self.sock] if self.protocol == "udp" else [it.sock for it in self.streams.values() if it.is_open]:
            loop.close(sock)

    def send(self, data, to):
        if self.protocol == "udp":
            self.sock.sendto(data, to)
        else:
            self.streams[to].send(struct.pack("!H", len(data)) + data)

    def put(self, data):
        self.send(data, self.selected)

    def select(self):
        writable = [it for it in self.candidates if it in self.answered]
        self.selected = max(writable, key=lambda it: self.data.get(it, 0), default=None)

    def check(self):
        if not self.is_open:
            return False
        self.candidates = [it for it in self.candidates if now() < self.answered.get(it, self.began) + self.forgets]
        self.select()
        to = min(self.candidates, key=lambda it: self.checked.get(it, 0), default=None)
        is_young = now() < self.began + 1.5 or not self.selected
        if to and (is_young or now() > max(self.last_check + 0.48, self.checked.get(to, 0) + 2.5)):
            self.checked[to] = self.last_check = now()
            body = attribute(6, f"{self.ice['ufrag']}:{self.own}".encode()) + attribute(0xC057, bytes(4))
            body += attribute(0x8029, bytes(8)) + attribute(0x24, bytes([110, 0, 30, 255]))
            self.send(stun(1, body, self.ice["pwd"].encode()), to)

    def handle(self, data, source, at):
        if source not in self.candidates or not data or not self.is_open:
            return
        if data[0] > 3:
            self.data[source] = at
            if source != self.selected:
                self.select()
            return self.take(data, at)
        kind = int.from_bytes(data[:2])
        if kind == 1:
            self.send(stun(0x111, attribute(9, bytes([0, 0, 4, 0])), None, data[8:20]), source)
        elif kind == 0x101:
            self.answered[source] = at
            self.select()
        else:
            self.is_refused = True


def pair(a, b, video_pps=0):
    a.peer, b.peer = b, a
    for party in a, b:
        if isinstance(party, Turn):
            assert (code := party.bind()) == 0, f"ChannelBind got {code}"
        party.talk(video_pps)
    return [a, b]


def connected(parties, seconds=20):
    if not loop.run(seconds, lambda: all(len(party.ages) > 25 for party in parties)):
        raise RuntimeError(f"{sum(len(party.ages) <= 25 for party in parties)} parties did not connect")
    return parties


class Fleet:
    """Plain relays on addresses of 127/8, as `meshline fleet` writes them, with TCP and TURN. `rules` are added to `[turn.rules]`."""

    def __init__(self, sites=("london", "paris"), relays=1, flags=(), rules=None, network=None, extra=lambda name: ""):
        network = network or f"127.{100 + os.getpid() // 256 % 100}.{os.getpid() % 256}"
        names = [f"{site}/{number}" for site in sites for number in range(relays)]
        self.hosts = {name: f"{network}.{place + 1}" for place, name in enumerate(names)}
        self.flags, self.rules, self.extra, self.processes = flags, rules or {}, extra, {}

    program = None

    def __enter__(self):
        self.folder, self.children = tempfile.mkdtemp(prefix="meshline-stock-"), []
        try:
            self.write()
            self.secret = open(f"{self.folder}/fleet/turn.secret").read().strip()
            for name in self.hosts:
                self.set_rules(name, self.rules)
                self.launch(name)
            self.ready()
            loop.run(2)
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for child in self.children:
            child.kill()
            child.wait()
        if not os.environ.get("KEEP"):
            shutil.rmtree(self.folder, ignore_errors=True)

    def write(self):
        with open(f"{self.folder}/hosts", "w") as file:
            file.writelines(f"{ip} {name.split('/')[0]} tcp=7443 {self.extra(name)}\n" for name, ip in self.hosts.items())
        self.run("fleet", "hosts", "--turn", "--unsigned-names", *self.flags)

    def ready(self):
        assert loop.run(40, lambda: all(self.admin(name, "/readyz") for name in self.hosts)), "the fleet did not start"

    def home(self, name):
        return f"{self.folder}/fleet/{name.replace('/', '-')}"

    def set_rules(self, name, rules):
        if not rules:
            return
        path = f"{self.home(name)}/relay.toml"
        head, _, rest = open(path).read().partition("[turn.rules]\n")
        lines = rest.split("\n")
        for key, value in rules.items():
            place = next((n for n, line in enumerate(lines) if line.startswith(f"{key} =")), None)
            if place is not None:
                end = place if "[" not in lines[place] or "]" in lines[place] else lines.index("]", place)
                del lines[place : end + 1]
            lines.insert(0, f"{key} = {json.dumps(value)}")
        with open(path + ".new", "w") as file:
            file.write(head + ("" if rest else "\n") + "[turn.rules]\n" + "\n".join(lines))
        os.rename(path + ".new", path)

    def run(self, *words, must=True):
        output = tempfile.TemporaryFile()
        self.children.append(child := subprocess.Popen([self.program or MESHLINE, *words], cwd=self.folder, stdout=output, stderr=output))
        loop.run(60, lambda: child.poll() is not None)
        output.seek(0)
        said = output.read().decode()
        assert child.poll() == 0 or not must, f"{words}: {said}"
        return said

    def launch(self, name, program=None):
        home = self.home(name)
        self.processes[name] = subprocess.Popen([program or self.program or MESHLINE, "relay", "--config", f"{home}/relay.toml"], stderr=open(f"{home}/log", "a"))
        self.children.append(self.processes[name])

    def admin(self, name, path):
        try:
            request = urllib.request.Request(f"http://{self.hosts[name]}:9400{path}")
            if os.path.exists(key := f"{self.home(name)}/admin.key"):
                request.add_header("authorization", "Bearer " + open(key).read().strip())
            return urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=2).read().decode() or " "
        except OSError:
            return None

    def metrics(self, name, word=""):
        lines = [line.rsplit(" ", 1) for line in (self.admin(name, "/metrics") or "").splitlines() if not line.startswith("#")]
        return {key.removeprefix("meshline_"): float(value) for key, value in lines if word in key and float(value)}

    def call(self, a, b, *flags):
        self.run("mint", "--from", a, "--to", b, *flags, "a.json", "b.json")
        return [json.load(open(f"{self.folder}/{it}.json")) for it in "ab"]

    def pause(self, name, seconds):
        self.processes[name].send_signal(signal.SIGSTOP)
        loop.run(seconds)
        self.processes[name].send_signal(signal.SIGCONT)

    def kill(self, name):
        self.processes[name].kill()
        self.processes[name].wait()
