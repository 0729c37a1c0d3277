"""A caller of our own, which has a good token and then says whatever it likes. It needs Python's `cryptography`.

docs/design/trunk.md and docs/design/protocol.md give its formats. The handshake's prologue, the keys and the order of fields are from the source.
"""

import asyncio
import base64
import hashlib
import hmac
import json
import os
import struct
import time

from calls import until
from nat import close, listen
from world import Skipped

try:
    from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
    from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
    from cryptography.hazmat.primitives.ciphers.aead import AESGCM
except ImportError:
    AESGCM = None

AUDIO, VIDEO, CONTROL, SIGNAL = range(4)  # The first byte of a payload.
HELLO, WELCOME, TRAFFIC, PROBE = 2 << 2, 3 << 2, 1, 2
ACK_NOW, HAS_ACK, HAS_TOKEN, BUNDLE = 1 << 2, 1 << 3, 1 << 4, 4 << 5
WAITING, ADMITTED, REFUSED = range(3)


def needs_cryptography():
    if not AESGCM:
        raise Skipped("it needs Python's `cryptography`")


def decode(text):
    return base64.urlsafe_b64decode(text.strip() + "==")


def encode(data):
    return base64.urlsafe_b64encode(data).decode().rstrip("=")


def mint_again(fleet, party, **changes):
    """As the backend would: the same claims but for these, under the issuer's key."""
    header, claims, _ = party.credential()["token"].split(".")
    signed = f"{header}.{encode(json.dumps(json.loads(decode(claims)) | changes).encode())}"
    issuer = Ed25519PrivateKey.from_private_bytes(decode((fleet.fleet / "issuer.key").read_text()))
    party.credential(token=f"{signed}.{encode(issuer.sign(signed.encode()))}")


def varint(value):
    return bytes([value]) if value < 0x80 else bytes([value & 0x7F | 0x80]) + varint(value >> 7)


def fields(*values):
    return varint(len(values)) + varint(len(body := b"".join(values))) + body


class Reader:
    def __init__(self, data):
        self.data = data

    def take(self, count):
        part, self.data = self.data[:count], self.data[count:]
        return part

    def varint(self):
        [byte] = self.take(1)
        return byte if byte < 0x80 else byte & 0x7F | self.varint() << 7

    def fields(self):
        self.varint()
        return Reader(self.take(self.varint()))


def nonce(number):
    return struct.pack(">IQ", 0, number)


class Noise:
    """The caller's side of Noise_NK_25519_AESGCM_SHA256."""

    def __init__(self, prologue, key, greeting):
        self.chain = self.hash = b"Noise_NK_25519_AESGCM_SHA256".ljust(32, b"\0")
        self.own = X25519PrivateKey.generate()
        self.mix(prologue), self.mix(key)
        self.hello = self.mix(self.own.public_key().public_bytes_raw())
        self.hello += self.mix(self.agree(key).encrypt(nonce(0), greeting, self.hash))

    def mix(self, data):
        self.hash = hashlib.sha256(self.hash + data).digest()
        return data

    def split(self, secret):
        key = hmac.digest(self.chain, secret, "sha256")
        first = hmac.digest(key, b"\1", "sha256")
        return first, hmac.digest(key, first + b"\2", "sha256")

    def agree(self, public):
        self.chain, key = self.split(self.own.exchange(X25519PublicKey.from_public_bytes(public)))
        return AESGCM(key)

    def finish(self, welcome):
        """The ciphers for sending and receiving."""
        self.agree(self.mix(welcome[:32])).decrypt(nonce(0), welcome[32:], self.hash)
        return [AESGCM(hmac.digest(secret, bytes(8), "sha256")) for secret in self.split(b"")]


class Rogue:
    """One session. Its edge sees nothing of it but a hello, until it first sends."""

    def __init__(self, credential, edge=None):
        [self.edge] = [one for one in credential["edges"] if edge in (None, one["name"])][:1]
        host, port = self.edge["address"].split(":")
        self.to, self.sock = (host, int(port)), listen("127.0.0.1", self.handle)
        self.session = struct.pack("<I", int.from_bytes(os.urandom(4)) | 1 << 31)
        header = bytes([HELLO]) + self.session + b"\1"
        self.noise = Noise(b"meshline trunk" + header, decode(self.edge["key"]), credential["token"].encode())
        self.sock.sendto(header + self.noise.hello, self.to)
        self.sealer = self.opener = self.newest = self.state = self.ticket = None
        self.number, self.count, self.echo, self.heard = 0, 0, b"", []

    async def welcomed(self, patience_s=1):
        return await until(lambda: self.sealer, patience_s)

    def handle(self, data, _):
        if data[0] == WELCOME and not self.sealer:
            self.sealer, self.opener = self.noise.finish(data[5:])
        if not data[0] & 3 or not self.opener:
            return
        number = int.from_bytes(data[5:9], "little")
        plain = Reader(self.opener.decrypt(nonce(number), data[9:], data[:9])[4:])
        self.newest, self.count = max(self.newest or (0, 0), (number, time.monotonic())), self.count + 1
        self.echo = plain.take(8 * bool(data[0] & HAS_TOKEN))
        if data[0] & HAS_ACK:
            plain.take(4), plain.varint(), plain.take(3), plain.take(plain.varint())
        if data[0] >> 6 == 3:
            plain.varint()
        while data[0] & BUNDLE and (length := int.from_bytes(plain.take(4), "little") % 2048):
            self.take(plain.take(length - 1))
        if data[0] & (ACK_NOW | HAS_TOKEN | BUNDLE):
            self.send()

    def take(self, payload):
        if payload[0] != SIGNAL:
            self.heard.append(payload)
        elif payload[1:3] == b"\1\0":  # A status.
            status = Reader(payload[3:]).fields()
            status.fields(), status.varint()
            self.state = status.varint()
            if self.state == ADMITTED:
                admitted = status.fields()
                self.ticket = admitted.take(admitted.varint() if admitted.data[0] != 125 else admitted.take(2)[0])

    def send(self, *payloads):
        stamp, ack = int(time.monotonic() * 1e6) % 2**32, b""
        if self.newest:
            number, at = self.newest
            runs = varint(number + 1)
            ack = struct.pack("<I", number) + varint(int((time.monotonic() - at) * 250_000)) + struct.pack("<HBB", self.count % 2**16, 0, len(runs)) + runs
        first = (TRAFFIC | BUNDLE | ACK_NOW if payloads else PROBE) | HAS_ACK * bool(ack) | HAS_TOKEN * bool(self.echo)
        self.number += 1
        header = bytes([first]) + self.session + struct.pack("<I", self.number)
        bundle = b"".join(struct.pack("<HH", len(payload) + 1, (stamp >> 6) % 2**16) + payload for payload in payloads)
        self.sock.sendto(header + self.sealer.encrypt(nonce(self.number), struct.pack("<I", stamp) + self.echo + ack + bundle, header), self.to)

    def attach(self, ticket=None, incarnation=1, moves=1):
        """It asks for all the video that its token allows."""
        shown = b"\1" + varint(len(ticket)) * (1 + (len(ticket) == 125)) + ticket if ticket else b"\0"
        video = fields(varint(0), varint(100_000), b"\0", b"\0")
        self.send(bytes([SIGNAL, 1, 0]) + fields(fields(varint(incarnation), varint(moves)), b"\0", shown, b"\0", b"\0", video))

    async def join(self, patience_s=5, **attaching):
        """Whether it is admitted."""
        deadline = time.time() + patience_s
        while await self.welcomed() and self.state in (None, WAITING) and time.time() < deadline:
            self.attach(**attaching)
            await asyncio.sleep(0.05)
        return self.state == ADMITTED

    def close(self):
        close(self.sock)
