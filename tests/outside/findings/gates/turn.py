"""Whom a lane that is behind takes for a new party of TURN.

    flood      a stranger floods TURN's UDP port. New parties on TCP must still exchange their checks
    keepalives the same with Binding indications, which need no answer
    heir       a flood at the heir of a floating address. Clients that send without a channel must fare as the others do
    allocate   a lane on a shared core limits video. A user who is in a call there must get an answer to a new Allocate

`allocate` is no case, since how far the lane falls behind depends on the machine. With --control there is no flood, no move, or no other program on that core.
"""
import os
import socket
import struct
import subprocess
import sys

sys.path.insert(0, os.path.join(os.path.dirname(__file__), "../floating"))
import floats
from rig import stock
from rig.base import CONTROL, end_process, need, say, start_process
from rig.stock import ALLOCATE, DATA, PEER, PERMIT, REFRESH, SEND, Turn, attribute, attributes, loop, now, receive, stun

ONE_LANE, CORES = ("--lanes", "1"), sorted(os.sched_getaffinity(0))
FLOOD = """
import socket, sys
it, request = socket.socket(type=socket.SOCK_DGRAM), bytes.fromhex(sys.argv[2])
it.connect((sys.argv[1], 3478))
it.setsockopt(socket.IPPROTO_UDP, 103, len(request))
while True:
    it.send(request * 60)
"""


def flood(host, kind=REFRESH):
    """Messages of STUN without a credential, 60 in each system call."""
    return start_process([sys.executable, "-c", FLOOD, host, stun(kind, attribute(0x8022, b"") * 2).hex()], stderr=subprocess.DEVNULL)


class Checker(Turn):
    checks = 0

    def check(self):
        body = attribute(6, f"u{self.peer.number}xy:u{self.number}xy".encode()) + attribute(0x24, bytes([2, 0, 30, 255]))
        self.send(stun(SEND, attribute(PEER, self.peer.relayed) + attribute(DATA, stun(1, body, b"password"))))

    def handle(self, data, at):
        self.checks += data[:2] == b"\0\x17" and 6 in dict(attributes(dict(attributes(data[20:]))[DATA][20:]))
        super().handle(data, at)


def new_parties_on_tcp(kind=REFRESH):
    os.sched_setaffinity(0, CORES[:1])
    with stock.Fleet(flags=ONE_LANE) as fleet:
        if not CONTROL:
            flood(fleet.hosts["london/0"], kind)
        loop.run(1)
        pairs = [[Checker(fleet, relay, "tcp") for relay in fleet.hosts] for _ in range(5)]
        for a, b in pairs:
            a.peer, b.peer = b, a
            need([it.ask(PERMIT, attribute(PEER, it.peer.relayed))[0] for it in (a, b)] == [0, 0], "a permission was refused")
        for _ in range(20):
            [it.check() for pair in pairs for it in pair]
            loop.run(0.2)
        out, back = (sum(pair[end].checks for pair in pairs) for end in (1, 0))
        need(back > 50, f"only {back} checks came from the other site")
        return out < 50, f"of 100 checks each way, {out} came from the flooded relay's clients, and {back} to them"


def clients_of_an_heir():
    fleet = floats.Fleet({"london": 2}, lanes=1, addresses=1)
    holder, heir = fleet.relays
    clients, got = floats.allocated([floats.Client(fleet, holder.floating[0]) for _ in range(20)]), [0, 0]
    server = socket.socket(type=socket.SOCK_DGRAM)
    server.bind((floats.OUTSIDE, 0))
    peer = server.getsockname()
    loop.watch(server, lambda: [got.__setitem__(data[-1], got[data[-1]] + 1) for data, _, _ in receive(server)])
    plain, bound = clients[:10], clients[10:]
    codes = floats.for_all(clients, lambda it, then: (it.bind if it in bound else it.permit)(peer, then))
    need(set(codes.values()) == {0}, "a permission was refused")

    def talk(seconds):
        got[:] = 0, 0
        for number in range(seconds * 50):
            packet = struct.pack("!BBHII", 0x80, 111, number, int(now() * 48000) % 2**32, 7) + bytes(67)
            [it.put_to(peer, packet + b"\0") for it in plain], [it.put(packet + b"\1") for it in bound]
            loop.run(0.02)
        return list(got)

    need(min(talk(2)) > 900, "the clients were not heard")
    if not CONTROL:
        fleet.kill(holder)
        need(loop.run(1) or fleet.who(holder.floating[0]) is heir, "the address did not move")
    flood((holder if CONTROL else heir).ip)
    loop.run(1)
    without, on_channels = talk(8)
    say(fleet.metrics(holder if CONTROL else heir, "turn_shed"))
    need(on_channels > 40, f"the flood left only {on_channels} packets on channels")
    return without < on_channels / 3, f"of 4,000 packets each, {without} passed without a channel, and {on_channels} on one"


def allocate_in_a_call():
    with stock.Fleet(flags=ONE_LANE) as fleet:
        relay, count = fleet.processes["london/0"].pid, int(os.environ.get("CALLS", 25))
        parties = [it for _ in range(count) for it in stock.pair(*(Turn(fleet, name) for name in fleet.hosts), video_pps=240)]
        stock.connected(parties)
        for thread in os.listdir(f"/proc/{relay}/task"):
            os.sched_setaffinity(int(thread), CORES[:1])
            os.setpriority(os.PRIO_PROCESS, int(thread), int(os.environ.get("NICE", 15)))
        os.sched_setaffinity(0, CORES[1:])
        os.sched_setaffinity(fleet.processes["paris/0"].pid, CORES[1:])
        other = CONTROL or start_process(["taskset", "-c", CORES[0], sys.executable, "-c", "while True: pass"])
        loop.run(3)
        began, user, answered = now(), parties[0], 0
        for _ in range(10):
            sock = socket.socket(type=socket.SOCK_DGRAM)
            answers = []
            loop.watch(sock, lambda sock=sock, answers=answers: answers.extend(receive(sock)))
            sock.sendto(user.request(ALLOCATE, floats.UDP), user.server)
            loop.run(1)
            answered += bool(answers)
        audio = sum(at >= began for it in parties for at in it.audio) / len(parties) / (now() - began) / 50
        CONTROL or end_process(other)
        say(fleet.metrics("london/0", "shed"), fleet.metrics("london/0", "overl"), fleet.metrics("london/0", "overflow"))
        return answered < 8, f"{answered} of 10 Allocates were answered, while {audio:.0%} of the calls' audio arrived"


stock.main({"flood": new_parties_on_tcp, "keepalives": lambda: new_parties_on_tcp(0x11), "heir": clients_of_an_heir, "allocate": allocate_in_a_call})
