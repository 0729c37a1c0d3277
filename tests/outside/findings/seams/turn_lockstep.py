"""An heir adopts all its TURN clients in one turn. Their timers have no jitter, so they then ask for tickets together every 10 s.

    takeover   Two relays with floating addresses, each in a namespace of its own. $CALLS pairs of allocations (2,000) are at the first's
               address, and those that are admitted send a packet every 4 s. It is killed. A probe times the lane that
               has the calls, for 11 s before and 22 s after.

With --control nothing is killed. The bug shows if one turn then takes over 30 ms of processor time.
"""
import os
import re
import resource
import struct
import subprocess

from rig.base import CONTROL, MESHLINE, need, say, until
from rig.stock import BIND, CHANNEL, PEER, Fleet, Turn, attribute, loop, main, now, stun

CALLS, FLOATING = int(os.environ.get("CALLS", 2000)), "198.51.100.101"
def shell(words, enter=()):
    return subprocess.run([*enter, "sh", "-ec", words], check=True)


class Site(Fleet):
    def write(self):
        shell("ip link add lan type bridge; ip address add 198.51.100.254/24 dev lan; ip link set lan up; echo 1 >/proc/sys/net/ipv4/ip_forward")
        shell("ip address add 203.0.113.0/24 dev lo")
        self.enter = {}
        for number, (name, ip) in enumerate(self.hosts.items()):
            self.children.append(host := subprocess.Popen(["unshare", "--net", "sleep", "300"]))
            until(lambda: os.readlink(f"/proc/{host.pid}/ns/net") != os.readlink("/proc/self/ns/net"), 5, "a namespace")
            self.enter[name] = ["nsenter", f"--net=/proc/{host.pid}/ns/net"]
            shell(f"ip link add h{number} type veth peer name eth0 netns {host.pid}; ip link set h{number} master lan up")
            shell(f"ip link set lo up; ip address add {ip}/24 dev eth0; ip link set eth0 up; ip route add default via 198.51.100.254", self.enter[name])
        super().write()

    def launch(self, name, program=None):
        home = self.home(name)
        text = re.sub(r'listen = "[\d.]+:(7400|3478)"', r'listen = "0.0.0.0:\1"', open(f"{home}/relay.toml").read())
        open(f"{home}/relay.toml", "w").write(text)
        self.processes[name] = subprocess.Popen([*self.enter[name], MESHLINE, "relay", "--config", f"{home}/relay.toml"], stderr=open(f"{home}/log", "a"))
        self.children.append(self.processes[name])


def probe(fleet, name, seconds):
    """Times Binding requests to a relay's own address, from a client that has an allocation. Gives each hold-up of over 15 ms."""
    client, sent = Turn(fleet, name, address=("203.0.113.250", 0)), {}
    client.handle = lambda data, at: data[8:20] in sent and waits.append((sent[data[8:20]], at - sent[data[8:20]]))
    began, waits = now(), []

    def ask():
        client.send(message := stun(1, b""))
        sent[message[8:20]] = now()
        return now() < began + seconds

    loop.every(0.004, ask)
    loop.run(seconds + 0.3)
    worst = {}
    for at, wait in waits:
        worst[round(at + wait - began, 1)] = max(worst.get(round(at + wait - began, 1), 0), round(wait * 1e3))
    return {at: ms for at, ms in worst.items() if ms > 15}


def takeover():
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with Site(sites=["london"], relays=2, flags=["--open-admin"], network="198.51.100", extra=lambda name: f"mbps=20000 floating=198.51.100.10{int(name[-1]) + 1}") as fleet:
        def log(name):
            return open(fleet.home(name) + "/log").read()
        need(loop.run(15, lambda: all("took a floating" in log(it) for it in ("london/0", "london/1"))), "the addresses to be taken")
        loop.run(2)
        fleet.hosts["floating"], parties = FLOATING, []
        began, binding = now(), lambda it: it.request(BIND, attribute(CHANNEL, struct.pack("!HH", 0x4000, 0)) + attribute(PEER, it.peer.relayed))
        while len(parties) < 2 * CALLS and now() < began + 40:
            a, b = (Turn(fleet, "floating", address=(f"203.0.113.{1 + (len(parties) + n) % 200}", 0), must=False) for n in (0, 1))
            if not (a.relayed and b.relayed):
                say("Allocate got", a.code, b.code)
                continue
            a.peer, b.peer = b, a
            for it in a, b:
                it.send(binding(it))
                it.is_bound = True
                parties.append(it)
                loop.every(4, lambda it=it: it.emit(0, 81), now() + 0.1)
        loop.run(2)
        say(fleet.metrics("london/0", "turn_"))
        say(f"{len(parties)} allocations")
        say("before:", probe(fleet, "london/0", 11))
        survivor = "london/0" if CONTROL else "london/1"
        CONTROL or fleet.kill("london/0")
        logged, killed = len(log(survivor)), now()
        say("after:", after := probe(fleet, survivor, 22))
        say(*re.findall(r"(took a floating.*|gave up.*|held up ms=\d+.*kernel_ms=\d+)", log(survivor)[logged:]), sep="\n        ")
        heard = sum(it.heard(killed + 3) > 0 for it in parties)
        turn = max((int(a) + int(b) for a, b in re.findall(r'"working" user_ms=(\d+) kernel_ms=(\d+)', log(survivor)[logged:])), default=0)
        late = {at: ms for at, ms in after.items() if at > 3}
        return turn > 30, f"{len(parties)} allocations, of which {heard} heard afterwards; the longest logged turn took {turn} ms of processor time; later hold-ups (s: ms) {late}"


main({"takeover": takeover})
