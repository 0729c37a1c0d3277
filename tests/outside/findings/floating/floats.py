"""Sites with floating addresses, and TURN clients that repeat their requests as RFC 8489 says.

Each relay has a network namespace, on a bridge for its site. This namespace is the router, the clients and the outside peers.
"""

import base64
import collections
import contextlib
import hashlib
import hmac
import json
import os
import re
import resource
import signal
import socket
import struct
import subprocess
import tempfile
import urllib.request

from rig import stock
from rig.base import HTTP, MESHLINE, children, need, scratch_folder, start_process
from rig.stock import (
    ALLOCATE,
    BIND,
    CHANNEL,
    COOKIE,
    DATA,
    ERROR,
    LIFETIME,
    PEER,
    PERMIT,
    REFRESH,
    RELAYED,
    SEND,
    Talker,
    attribute,
    attributes,
    loop,
    now,
    receive,
    stun,
)

NETS = {"london": ("198.51.100", "2001:db8:1:"), "paris": ("203.0.113", "2001:db8:2:")}
OUTSIDE, UDP = "192.0.2.1", attribute(0x19, bytes([17, 0, 0, 0]))
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)


def shell(script, enter=()):
    return subprocess.run([*enter, "sh", "-ec", script], check=True, stdout=subprocess.PIPE, text=True).stdout


class Relay:
    def __init__(self, site, index, ipv6, addresses):
        (v4, v6), self.site, self.index, self.name = NETS[site], site, index, f"{site}/{index}"
        self.ip, self.ipv6, self.port, self.extra = f"{v4}.{11 + index}", ipv6 and f"{v6}:{11 + index}", f"{site}{index}", ""
        self.floating, self.process = [f"{v4}.{first + index}" for first in (100, 200)[:addresses]], None
        holder = start_process(["unshare", "--net", "sh", "-c", "echo; exec cat"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        holder.stdout.readline()
        self.enter = ["nsenter", "--target", str(holder.pid), "--net"]
        shell(f"ip link add {self.port} type veth peer name eth0 netns {holder.pid}; ip link set {self.port} master {site} up")
        shell(f"ip link set lo up; ip link set eth0 up; ip address add {self.ip}/24 dev eth0; ip route add default via {v4}.1", self.enter)
        if ipv6:
            shell(f"ip address add {self.ipv6}/64 dev eth0 nodad; ip -6 route add default via {v6}:1", self.enter)

    def line(self):
        words = [self.ip, self.site, self.ipv6 and f"ipv6={self.ipv6}", self.floating and "floating=" + ",".join(self.floating), self.extra]
        return " ".join(filter(None, words)) + "\n"

    def plug(self, is_in):
        shell(f"ip link set {self.port} " + (f"master {self.site}" if is_in else "nomaster"))


class Fleet:
    """With `hook`, an address moves by a route that a program sets in the router."""

    def __init__(self, sizes, lanes=2, ipv6=False, addresses=2, hook=False, flags=(), rules="", prepare=None, listed=None):
        self.folder, self.relays, self.hook, self.rules = scratch_folder(), [], hook, rules
        self.flags = ["--turn", "--unsigned-names", "--open-admin", "--lanes", str(lanes), *flags]
        shell("""echo 1 >/proc/sys/net/ipv4/ip_forward; ip route add local 198.19.0.0/16 dev lo
                 echo 0 | tee /proc/sys/net/ipv4/conf/default/send_redirects >/proc/sys/net/ipv4/conf/all/send_redirects""")
        if ipv6:
            shell("echo 1 >/proc/sys/net/ipv6/conf/all/forwarding; echo 0 >/proc/sys/net/ipv6/conf/default/accept_dad")
            shell("ip address add 2001:db8::1/128 dev lo")
        for number, (site, size) in enumerate(sizes.items()):
            shell(f"ip link add {site} address 02:00:00:00:00:0{number + 1} type bridge; ip link set {site} up")
            shell(f"ip address add {NETS[site][0]}.1/24 dev {site}" + f"; ip address add {NETS[site][1]}:1/64 dev {site} nodad" * ipv6)
            self.relays += [Relay(site, index, ipv6, addresses) for index in range(size)]
        self.by_name = {it.name: it for it in self.relays}
        if listed:
            self.relays = [it for it in self.relays if listed(it)]
        if hook:
            with open(f"{self.folder}/hook", "w") as file:
                file.write(f'#!/bin/sh\necho "$@" >>{self.folder}/claims\nsleep $(cat {self.folder}/slowness)\nexec nsenter --target {os.getpid()} --net ip route replace "$1" via "$2"\n')
            os.chmod(f"{self.folder}/hook", 0o755)
            self.slow_hook(0)
        if prepare:
            prepare(self)
        self.write_hosts()
        self.secret = open(f"{self.folder}/fleet/turn.secret").read().strip()
        for relay in self.relays:
            self.configure(relay)
            self.start(relay)
        need(self.settles(90), "the fleet did not start:\n" + self.logs())

    def __getitem__(self, name):
        return self.by_name[name]

    def slow_hook(self, seconds):
        open(f"{self.folder}/slowness", "w").write(str(seconds))

    def configure(self, relay):
        text = open(path := f"{self.home(relay)}/relay.toml").read()
        if self.rules:
            for key in re.findall(r"(?m)^(\w+) =", self.rules):
                head, mark, rest = text.partition("[turn.rules]\n")
                text = head + mark + re.sub(rf"(?ms)^{key} = (\[.*?\]|[^\n]*)\n", "", rest, count=1)
            text = text.replace("[turn.rules]\n", f"[turn.rules]\n{self.rules}\n") if "[turn.rules]" in text else f"{text}\n[turn.rules]\n{self.rules}\n"
        open(path, "w").write(text + f'\n[floating]\nhook = "{self.folder}/hook"\n' * self.hook)

    def write_hosts(self):
        path = f"{self.folder}/hosts"
        comments = [it for it in open(path) if it.startswith("#")] if os.path.exists(path) else []
        open(path, "w").write("".join(comments + [it.line() for it in self.relays]))
        return self.run("fleet", "hosts", *self.flags * (not os.path.exists(f"{self.folder}/fleet")))

    def run(self, *words, must=True):
        output = tempfile.TemporaryFile()
        child = start_process([MESHLINE, *words], cwd=self.folder, stdout=output, stderr=output)
        loop.run(90, lambda: child.poll() is not None)
        output.seek(0)
        said = output.read().decode()
        need(child.poll() == 0 or not must, f"{words}: {said}")
        return said

    def home(self, relay):
        return f"{self.folder}/fleet/{relay.name.replace('/', '-')}"

    def start(self, relay, *wrapper):
        log = open(f"{self.folder}/{relay.port}.log", "a")
        command = [*relay.enter, *wrapper, MESHLINE, "relay", "--config", f"{self.home(relay)}/relay.toml"]
        children.append(process := subprocess.Popen(command, stdout=log, stderr=log, start_new_session=True))
        relay.process = process

    def kill(self, relay):
        relay.process.kill()
        loop.run(10, lambda: relay.process.poll() is not None)

    def pause(self, relay, seconds):
        relay.process.send_signal(signal.SIGSTOP)
        loop.run(seconds)
        relay.process.send_signal(signal.SIGCONT)

    def log(self, relay):
        return open(f"{self.folder}/{relay.port}.log").read()

    def logs(self, size=2500):
        return "".join(f"--- {it.name}\n{self.log(it)[-size:]}" for it in self.relays)

    def get(self, relay, path):
        """The clients go on meanwhile."""
        import threading
        result = []

        def fetch():
            request = urllib.request.Request(f"http://{relay.ip}:9400/{path}", headers={"Authorization": "Bearer " + open(f"{self.folder}/fleet/metrics.key").read().strip()})
            try:
                result.append(HTTP.open(request, timeout=2).read().decode())
            except OSError:
                result.append(None)

        threading.Thread(target=fetch, daemon=True).start()
        while not result:
            loop.run(0.005)
        return result[0]

    def metrics(self, relay, word=""):
        lines = [it.rsplit(" ", 1) for it in (self.get(relay, "metrics") or "").splitlines() if not it.startswith("#")]
        return {key.removeprefix("meshline_"): float(value) for key, value in lines if re.search(word, key) and float(value)}

    def roles(self, relay):
        found = re.findall(r'^meshline_floating_role\{address="(.*)",role="(.*)"\} 1$', self.get(relay, "metrics") or "", re.M)
        return {address.split("+")[0]: role for address, role in found}

    def who(self, address, role="holder"):
        return next((it for it in self.relays if it.process and it.process.poll() is None and self.roles(it).get(address) == role), None)

    def settles(self, seconds=60):
        """Waits until every relay is ready and holds its own addresses, and each of those has an heir if it can."""
        end = now() + seconds
        while now() < end:
            if all(self.get(it, "readyz") is not None for it in self.relays):
                roles = {it: self.roles(it) for it in self.relays}
                heirs = {address for its in roles.values() for address, role in its.items() if role == "heir"}
                def is_lone(relay):
                    return sum(it.site == relay.site and bool(it.floating) for it in self.relays) == 1
                own = [(it, address.split("+")[0]) for it in self.relays for address in it.floating]
                if all(roles[it].get(address) == "holder" and (address in heirs or is_lone(it)) for it, address in own):
                    return True
            loop.run(0.3)
        return False


def xor(host, port, transaction=None):
    if ":" in host:
        mask = int.from_bytes(COOKIE.to_bytes(4) + transaction)
        return struct.pack("!HH", 2, port ^ COOKIE >> 16) + (int.from_bytes(socket.inet_pton(socket.AF_INET6, host)) ^ mask).to_bytes(16)
    return struct.pack("!HHI", 1, port ^ COOKIE >> 16, int.from_bytes(socket.inet_aton(host)) ^ COOKIE)


def unxor(value, transaction):
    port = int.from_bytes(value[2:4]) ^ COOKIE >> 16
    if value[1] == 2:
        return socket.inet_ntop(socket.AF_INET6, (int.from_bytes(value[4:]) ^ int.from_bytes(COOKIE.to_bytes(4) + transaction)).to_bytes(16)), port
    return socket.inet_ntoa((int.from_bytes(value[4:]) ^ COOKIE).to_bytes(4)), port


class Client:
    """A TURN client on UDP. Each request calls `then` with its error code: 0 for success, None for no answer."""

    count = 0

    def __init__(self, fleet, server, user=None, terms="", address=None, valid_s=3600, round_trip=0):
        Client.count += 1
        self.round_trip = round_trip
        self.id, self.server, self.challenge, self.waiting, self.relayed, self.channels = Client.count, (server, 3478), None, {}, None, {}
        self.user = user or f"user{self.id}"
        self.username = f"{int(now()) + valid_s}{terms}:{self.user}"
        self.password = base64.b64encode(hmac.digest(fleet.secret.encode(), self.username.encode(), "sha1")).decode()
        self.sock = socket.socket(socket.AF_INET6 if ":" in server else socket.AF_INET, socket.SOCK_DGRAM)
        self.sock.bind(address or ("2001:db8::1" if ":" in server else f"198.19.{self.id // 250 % 250}.{self.id % 250 + 1}", 0))
        self.on_data, self.is_open = lambda peer, data, at: None, True
        loop.watch(self.sock, lambda: [self.handle(data, at) for data, _, at in receive(self.sock)])

    def send(self, data):
        def leave():
            with contextlib.suppress(OSError):
                self.sock.sendto(data, self.server)

        loop.at(now() + self.round_trip, leave) if self.round_trip else leave()

    def ask(self, method, body, then, tries=7, challenges=4):
        transaction = os.urandom(12)
        content, key = body(transaction) if callable(body) else body, None
        if self.challenge:
            content += attribute(6, self.username.encode()) + b"".join(attribute(it, self.challenge[it]) for it in (0x14, 0x15))
            key = hashlib.md5(f"{self.username}:{self.challenge[0x14].decode()}:{self.password}".encode()).digest()
        message = stun(method, content, key, transaction)

        def answered(code, answer):
            if challenges and (code == 438 or code == 401 and not key):
                self.challenge = answer
                return self.ask(method, body, then, tries, challenges - 1)
            self.transaction = transaction
            then(code, answer)

        def repeat(left, wait):
            if transaction in self.waiting and self.is_open:
                if not left:
                    return self.waiting.pop(transaction)(None, {})
                self.send(message)
                loop.at(now() + wait, lambda: repeat(left - 1, min(wait * 2, 4)))

        self.waiting[transaction] = answered
        repeat(tries, 0.25)

    def allocate(self, then=lambda code: 0, extra=b""):
        def done(code, answer):
            self.answer, self.granted = answer, now()
            self.relayed = unxor(answer[RELAYED], self.transaction) if code == 0 else None
            then(code)

        self.ask(ALLOCATE, UDP + extra, done)

    def refresh(self, then=lambda code: 0, seconds=600):
        self.ask(REFRESH, attribute(LIFETIME, seconds.to_bytes(4)), lambda code, _: then(code))

    def permit(self, peer, then=lambda code: 0):
        self.ask(PERMIT, lambda it: attribute(PEER, xor(*peer, it)), lambda code, _: then(code))

    def bind(self, peer, then=lambda code: 0):
        number = next((key for key, it in self.channels.items() if it == peer), 0x4000 + len(self.channels))
        self.channels[number] = peer
        self.ask(BIND, lambda it: attribute(CHANNEL, struct.pack("!HH", number, 0)) + attribute(PEER, xor(*peer, it)), lambda code, _: then(code))
        return number

    def put(self, data, channel=0x4000):
        self.send(struct.pack("!HH", channel, len(data)) + data)

    def put_to(self, peer, data):
        transaction = os.urandom(12)
        self.send(stun(SEND, attribute(PEER, xor(*peer, transaction)) + attribute(DATA, data), None, transaction))

    def close(self):
        self.is_open = False
        loop.close(self.sock)

    def handle(self, data, at):
        if not data:
            return
        if data[0] >= 0x40:
            self.on_data(self.channels.get(int.from_bytes(data[:2])), data[4 : 4 + int.from_bytes(data[2:4])], at)
        elif data[:2] == b"\0\x17":
            found = dict(attributes(data[20:]))
            self.on_data(unxor(found[PEER], data[8:20]), found[DATA], at)
        elif data[8:20] in self.waiting:
            answer = dict(attributes(data[20:]))
            self.waiting.pop(data[8:20])(answer[ERROR][2] * 100 + answer[ERROR][3] if ERROR in answer else 0, answer)


def for_all(items, act, at_once=100, seconds=120):
    """Runs `act(item, then)` for each, and gives the codes."""
    codes, left = {}, list(items)[::-1]

    def begin():
        if left:
            item = left.pop()
            act(item, lambda code: (codes.__setitem__(item, code), begin()))

    total = len(left)
    for _ in range(at_once):
        begin()
    loop.run(seconds, lambda: len(codes) == total)
    return codes


def wait_for(act):
    return for_all([0], lambda _, then: act(then)).get(0)


def allocated(clients, at_once=100):
    codes = for_all(clients, lambda it, then: it.allocate(then), at_once)
    need(all(it.relayed for it in clients), f"Allocate got {collections.Counter(codes.values())}")
    return clients


class Party(Talker):
    """One end of a call between two allocations. With `ice` it checks its pair every 2.5 s, and answers as a browser does.
    If that is "pion", it ignores requests that are not signed."""

    def __init__(self, client, ice=False):
        super().__init__()
        self.client, self.ice, self.channel, self.is_bound, self.has_passed, self.ufrag = client, ice, None, False, False, os.urandom(3).hex()
        if not hasattr(client, "parties"):
            client.parties = {}
            client.on_data = lambda peer, data, at: client.parties.get(peer, self).hear(data, at)

    def aim(self, peer, then):
        self.peer, self.client.parties[peer.client.relayed] = peer, self

        def bind(_=None):
            self.channel = self.client.bind(peer.client.relayed, lambda code: (setattr(self, "is_bound", code == 0), then(code)))

        if not self.ice:
            return bind()

        def check():
            if self.is_open and (not self.has_passed or now() > self.checked + 2.5):
                body = attribute(6, f"{peer.ufrag}:{self.ufrag}".encode()) + attribute(0x8029, bytes(8)) + attribute(0x24, bytes([2, 0, 30, 255]))
                self.checked = now()
                self.put(stun(1, body, peer.ufrag.encode()))
            return self.is_open

        self.on_passed = bind
        self.client.permit(peer.client.relayed, lambda code: loop.every(0.1, check) if code == 0 else then(code))

    def is_ready(self):
        return self.is_bound

    def put(self, data):
        self.client.put(data, self.channel) if self.is_bound else self.client.put_to(self.peer.client.relayed, data)

    def hear(self, data, at):
        if data[0] > 3:
            return self.take(data, at)
        if self.ice and self.is_open and data[:2] == b"\0\1":
            is_signed = 8 in dict(attributes(data[20:]))
            if not is_signed and self.ice == "pion":
                return
            self.put(stun(0x101, attribute(0x20, xor(*self.peer.client.relayed, data[8:20])), self.ufrag.encode(), data[8:20]) if is_signed
                     else stun(0x111, attribute(9, bytes([0, 0, 4, 0])), None, data[8:20]))
        elif self.ice and data[:2] == b"\1\1" and not self.has_passed:
            self.has_passed = True
            self.on_passed()


def call(pairs, ice=False, video_pps=0, must=True):
    """Makes a call between each two clients, and gives the parties."""
    parties = [Party(client, ice) for two in pairs for client in two]
    codes = for_all(range(len(parties)), lambda it, then: parties[it].aim(parties[it ^ 1], then), 40, 40)
    need(not must or all(it.is_bound for it in parties), f"ChannelBind got {collections.Counter(codes.values())}")
    for party in parties:
        party.talk(video_pps)
    need(not must or loop.run(20, lambda: all(len(it.ages) > 25 for it in parties)), "some calls did not begin")
    return parties


class IceParty(stock.Ice):
    """A bare party of ICE on UDP, which keeps to the first candidate of its credential."""

    def __init__(self, credential):
        Talker.__init__(self)
        self.ice, self.own, self.protocol = credential["ice"], os.urandom(3).hex(), "udp"
        self.candidates = [(it[4], int(it[5])) for it in map(str.split, self.ice["candidates"]) if it[2] == "udp" and ":" not in it[4]][:1]
        self.first, self.began, self.answered, self.data, self.checked, self.is_refused = self.candidates[0], now(), {}, {}, {}, False
        self.selected, self.last_check, self.streams, self.forgets = None, 0, {}, 30
        self.sock = socket.socket(type=socket.SOCK_DGRAM)
        self.sock.bind((f"198.19.251.{self.number % 250 + 1}", 0))
        loop.watch(self.sock, lambda: [self.handle(*it) for it in receive(self.sock)])
        loop.every(0.048, self.check)


def ice_calls(fleet, count, sites=("london", "paris"), at=None):
    """So many calls by ICE. The first candidate of each first party is one of the addresses `at`."""
    parties = []
    for _ in range(count * 200):
        fleet.run("mint", "--from", sites[0], "--to", sites[1], "a.json", "b.json")
        credentials = [json.load(open(f"{fleet.folder}/{it}.json")) for it in "ab"]
        if not at or credentials[0]["ice"]["candidates"][0].split()[4] in at:
            a, b = map(IceParty, credentials)
            a.peer, b.peer = b, a
            a.talk(), b.talk()
            parties += [a, b]
        if len(parties) == 2 * count:
            break
    need(len(parties) == 2 * count and loop.run(20, lambda: all(len(it.ages) > 25 for it in parties)), "some calls by ICE did not begin")
    return parties
