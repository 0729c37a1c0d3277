"""Clients with good credentials send well-formed nonsense for $SECONDS s (40), while their relays are paused now and then.

    stock   TURN on UDP and TCP, and ICE: RTP with wild numbers, checks, false and repeated echoes, DTLS, new peers and new addresses.

The bug shows if a relay ends, or stops answering.
"""
import contextlib
import os
import random
import signal
import socket
import struct

from rig.stock import BIND, CHANNEL, LIFETIME, PEER, REFRESH, Fleet, Ice, Turn, attribute, loop, main, now, receive, stun

SECONDS, dice = int(os.environ.get("SECONDS", 40)), random.Random(int(os.environ.get("SEED", 1)))


def nonsense(party):
    def wild(bits, near):
        return dice.choice([near, near, near + 1, near - 1, 0, -1, 1 << bits - 1, near + (1 << bits - 1), dice.getrandbits(bits), near + dice.randint(-90000, 90000)]) % (1 << bits)
    kind, size = dice.randrange(12), dice.choice([0, 1, 20, 80, 80, 300, 1100, 1190, 1480] + [16000] * (dice.random() < 0.02))
    if kind < 5:
        party.count = getattr(party, "count", 0) + 1
        ssrc = dice.choice(party.ssrcs * 8 + [dice.getrandbits(32), 1])
        return struct.pack("!BBHII", dice.choice([0x80, 0x90, 0xBF]), dice.choice([111, 96, 224, 0]), wild(16, party.count), wild(32, int(now() * 48000)), ssrc) + os.urandom(size)
    if kind == 5:
        return stun(1, attribute(6, dice.choice([b"a:b", b"c:d", b":"])) + attribute(0x24, os.urandom(4)))
    if kind in (6, 7) and party.asked:
        id = dice.choice(party.asked[-4:])
        return stun(dice.choice([0x111, 0x101]), attribute(9, bytes([0, 0, 4, 0])), None, id if kind == 6 else id[:8] + wild(32, int.from_bytes(id[8:])).to_bytes(4))
    if kind == 8:
        return struct.pack("!BHH", dice.choice([20, 21, 22, 22, 23, 0x2C]), 0xFEFD, dice.choice([0, 0, 1, 0xFFFF])) + wild(48, 1).to_bytes(6) + struct.pack("!H", size + 1) + b"\1" + os.urandom(size)
    if kind == 9:
        return struct.pack("!BBHI", 0x80, dice.randint(200, 207), 1, party.ssrcs[0]) + os.urandom(size)
    return os.urandom(size)


class Wild:
    def handle(self, data, *rest):
        inner = data[4:] if data[:1] >= b"\x40" and isinstance(self, Turn) else data
        if inner[:2] == b"\0\1":
            self.asked = self.asked[-8:] + [inner[8:20]]
        with contextlib.suppress(Exception):
            super().handle(data, *rest)

    def take(self, packet, at):
        self.got += 1


class WildTurn(Wild, Turn):
    asked, got = [], 0


class WildIce(Wild, Ice):
    asked, got = [], 0


def stock():
    with Fleet(relays=2, extra=lambda _: "lanes=2") as fleet:
        names = list(fleet.hosts)
        def new():
            return WildTurn(fleet, dice.choice(names), dice.choice(["udp", "udp", "tcp"]), must=False)
        turns = [new() for _ in range(12)]
        ices = [WildIce(it, dice.choice(["udp", "udp", "tcp"])) for _ in range(4) for it in fleet.call("london", dice.choice(["london", "paris"]))]
        sent, end = 0, now() + SECONDS
        while now() < end and all(it.poll() is None for it in fleet.processes.values()):
            party, roll = dice.choice(turns + ices), dice.random()
            with contextlib.suppress(OSError, KeyError, TypeError):
                if roll < 0.001:
                    (process := fleet.processes[dice.choice(names)]).send_signal(signal.SIGSTOP)
                    loop.at(now() + dice.choice([0.1, 0.5, 1.2]), lambda it=process: it.send_signal(signal.SIGCONT))
                elif party in ices and roll < 0.01 and party.protocol == "udp":
                    loop.close(party.sock)
                    party.sock = sock = socket.socket(type=socket.SOCK_DGRAM)
                    loop.watch(sock, lambda it=party, sock=sock: [it.handle(*got) for got in receive(sock)])
                elif party in ices:
                    to = party.selected if roll < 0.9 else dice.choice(party.candidates or [None])
                    [party.send(nonsense(party)[:1500], to) for _ in range(dice.choice([1, 1, 1, 20]))]
                elif roll < 0.003:
                    party.send(party.request(REFRESH, attribute(LIFETIME, bytes(4))))
                    turns[turns.index(party)] = new()
                else:
                    place = turns.index(party) ^ (1 if roll < 0.7 else dice.randrange(4))
                    peer, channel = turns[place].relayed, 0x4000 + turns[place].number
                    if roll < 0.05 or roll > 0.97:
                        party.send(party.request(BIND, attribute(CHANNEL, struct.pack("!HH", channel, 0)) + attribute(PEER, peer)))
                        party.challenge = next((it for it in party.answers.values() if 0x15 in it), party.challenge)
                        party.answers.clear()
                    for data in (nonsense(party) for _ in range(dice.choice([1, 1, 1, 20]))):
                        party.send(struct.pack("!HH", channel, len(data)) + data + bytes(-len(data) % 4))
            sent += 1
            loop.run(0.001)
        loop.run(2)
        dead = [name for name in names if not fleet.admin(name, "/healthz")]
        panics = [line for name in names for line in open(fleet.home(name) + "/log") if "panicked" in line]
        return dead, f"{sent} bursts, {sum(it.got for it in turns)} packets through TURN and {sum(it.got for it in ices)} through ICE; ended or hung: {dead} {panics}"


main({"stock": stock})
