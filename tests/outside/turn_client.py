"""As much of a TURN client (RFC 8656, over UDP) as it takes to carry our own packets between two allocations."""

import asyncio
import base64
import hashlib
import hmac
import os
import socket
import struct
import time

from media import Stream

COOKIE = 0x2112A442
BINDING, ALLOCATE, CHANNEL_BIND = 0x1, 0x3, 0x9
USERNAME, INTEGRITY, ERROR, CHANNEL, PEER, REALM, NONCE, RELAYED, TRANSPORT = 0x6, 0x8, 0x9, 0xC, 0x12, 0x14, 0x15, 0x16, 0x19
OUR_CHANNEL = 0x4000


def password(secret, username):
    return base64.b64encode(hmac.digest(secret.encode(), username.encode(), "sha1")).decode()


def attribute(kind, value):
    return struct.pack("!HH", kind, len(value)) + value + bytes(-len(value) % 4)


def attributes(body):
    while body:
        kind, length = struct.unpack_from("!HH", body)
        yield kind, body[4 : 4 + length]
        body = body[4 + length + -length % 4 :]


def xor_address(host, port):
    return struct.pack("!HHI", 1, port ^ COOKIE >> 16, int.from_bytes(socket.inet_aton(host)) ^ COOKIE)


class TurnClient:
    def __init__(self, sock, server, secret, valid_s=600):
        self.sock, self.server, self.relayed, self.challenge = sock, server, None, {}
        self.username = f"{int(time.time()) + valid_s}:outside"
        self.password = password(secret, self.username)

    def request(self, method, body):
        def header(length):
            return struct.pack("!HHI", method, length, COOKIE) + transaction

        transaction = os.urandom(12)
        if self.challenge:
            body += attribute(USERNAME, self.username.encode()) + b"".join(attribute(kind, self.challenge[kind]) for kind in (REALM, NONCE))
            key = hashlib.md5(f"{self.username}:{self.challenge[REALM].decode()}:{self.password}".encode()).digest()
            body += attribute(INTEGRITY, hmac.digest(key, header(len(body) + 24) + body, "sha1"))
        return header(len(body)) + body

    async def ask(self, method, body):
        """Gives the error code, which is 0 for success, and the answer's attributes."""
        self.sock.sendto(self.request(method, body), self.server)
        answer = dict(attributes((await asyncio.wait_for(asyncio.get_running_loop().sock_recv(self.sock, 2048), 3))[20:]))
        return (answer[ERROR][2] * 100 + answer[ERROR][3] if ERROR in answer else 0), answer

    async def allocate(self):
        udp = attribute(TRANSPORT, bytes([17, 0, 0, 0]))
        _, self.challenge = await self.ask(ALLOCATE, udp)
        code, answer = await self.ask(ALLOCATE, udp)
        self.relayed = answer.get(RELAYED)
        return code

    async def bind(self, peer):
        code, _ = await self.ask(CHANNEL_BIND, attribute(CHANNEL, struct.pack("!HH", OUR_CHANNEL, 0)) + attribute(PEER, peer))
        return code


class ChannelStream(Stream):
    """Audio that goes in at one client and comes out at the other, whose socket is the stream's outlet."""

    def packet(self, number):
        return struct.pack("!HH", OUR_CHANNEL, self.size) + super().packet(number)

    def number_of(self, data):
        return super().number_of(data[4:])

    def put(self, data):
        self.sender.sock.sendto(data, self.sender.server)
