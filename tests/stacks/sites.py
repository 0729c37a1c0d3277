"""Two sites with floating addresses, each a bridge behind Linux routers. This namespace is the clients' and the Internet.

    clients ── 10 ms ── London's routers ── bridge ── relays
       │                       │ 35 ms
       └────── 10 ms ── Paris's router ──── bridge ── relays

No host or router has a setting changed for the sake of floating addresses.
"""

import itertools
import os
import re
import socket
import subprocess
from pathlib import Path

import fleet
from fleet import MESHLINE, ROOT, SITES, namespace, shell, until

CLIENTS = {4: "192.0.2.1", 6: "2001:db8::1"}
FAMILIES = {4: 24, 6: 64}


def address(site, number, family=4, is_routed=False):
    """An address on a site's segment, or one that only a route leads to."""
    place = SITES.index(site)
    if family == 6:
        return f"2001:db8:{1 + place + 2 * is_routed}::{number}"
    return f"198.18.{place}.{number}" if is_routed else f"{('198.51.100', '203.0.113')[place]}.{number}"


def networks(site, family):
    return [f"{address(site, 0, family, is_routed)}/{FAMILIES[family]}" for is_routed in (False, True)]


def host():
    pid, enter = namespace()
    shell("ip link set lo up; echo 0 >/proc/sys/net/ipv6/conf/default/accept_dad", enter)
    return pid, enter


class Wires:
    """Joins two namespaces, each given as a process and its words. The ends have only link-local addresses."""

    def __init__(self, folder, has_delay):
        self.program, self.numbers = has_delay and folder / "delay", itertools.count()
        if has_delay:
            subprocess.run(["cc", "-O2", "-o", self.program, Path(__file__).with_name("delay.c")], check=True)

    def join(self, ends, names, ms):
        """Returns, for each end, the words of a route that leads to the other."""
        number = next(self.numbers)
        if self.program:
            subprocess.Popen(["nice", "-n-19", self.program, f"a{number}", f"b{number}", str(ms)])
            assert until(lambda: f"b{number}" in [name for _, name in socket.if_nameindex()], 30)
        else:
            shell(f"ip link add a{number} type veth peer name b{number}")
        for place, ((pid, enter), name) in enumerate(zip(ends, names, strict=True)):
            shell(f"ip link set {'ab'[place]}{number} name {name} netns {pid}")
            shell(f"ip link set {name} addrgenmode none; ip link set {name} up", enter)
            shell(f"ip address add fe80::{1 + place}/64 dev {name} nodad", enter)
        return [f"via inet6 fe80::{2 - place} dev {name}" for place, name in enumerate(names)]


class Router:
    def __init__(self, site, number, first=None):
        self.pid, self.enter = host()
        self.ip = address(site, number)
        if first:
            shell(f"ip link add r{number} type veth peer name lan netns {self.pid}; ip link set r{number} master lan up", first.enter)
        else:
            shell("ip link add lan address 02:00:00:00:00:01 type bridge", self.enter)
        shell("echo 1 >/proc/sys/net/ipv4/ip_forward; echo 1 >/proc/sys/net/ipv6/conf/all/forwarding; ip link set lan up", self.enter)
        for family, bits in FAMILIES.items():
            shell(f"ip address add {address(site, number, family)}/{bits} dev lan", self.enter)


class Relay:
    def __init__(self, site, index, routers, options):
        self.site, self.name, self.index, self.switch = site, f"{site}/{index}", index, routers[0].enter
        self.ip, self.mac = address(site, 11 + index), f"02:00:00:00:01:{index:02x}"
        self.families = FAMILIES if options.ipv6 else [4]
        self.floating = [[address(site, first + index, family, options.hook) for family in self.families] for first in (100, 200)]
        pid, self.enter = host()
        shell(f"ip link add v{index} type veth peer name eth0 address {self.mac} netns {pid}; ip link set v{index} master lan", self.switch)
        self.plug("up")
        shell("ip link set eth0 up", self.enter)
        for family in self.families:
            hops = " ".join(f"nexthop via {address(site, 1 + it, family)}" for it in range(len(routers)))
            shell(f"ip address add {address(site, 11 + index, family)}/{FAMILIES[family]} dev eth0", self.enter)
            shell(f"ip -{family} route add default {hops}", self.enter)
        self.process = None

    def line(self, has_floating):
        """Its line in `hosts`."""
        words = [self.ip, self.site, *[f"ipv6={address(self.site, 11 + self.index, 6)}"] * (6 in self.families)]
        return " ".join(words + ["floating=" + ",".join(map("+".join, self.floating))] * has_floating) + "\n"

    def plug(self, state):
        shell(f"ip link set v{self.index} {state}", self.switch)


class Fleet(fleet.Fleet):
    """Every call is at the first floating address of each site's first relay, so that one fault hits them all."""

    def __init__(self, folder, options, program=(MESHLINE,)):
        self.folder, self.numbers, self.options, self.relays, self.routers = folder, itertools.count(), options, [], {}
        self.family = 6 if options.ipv6 else 4
        self.build_network()
        (folder / "hosts").write_text("".join(it.line(options.server == "meshline") for it in self.relays))
        self.run("fleet", "hosts", "--turn", "--unsigned-names", "--open-admin", "--lanes", str(options.lanes))
        # The example hook runs as it is. Only its `ssh` is a stand-in, which takes as long as the file `slowness` says.
        ways = "".join(f"{it.ip}) exec {' '.join(it.enter)} \"$@\";; " for site in self.routers.values() for it in site)
        (folder / "ssh").write_text(f'#!/bin/sh\nwhile [ $1 = -o ]; do shift 2; done; to=$1; shift\n'
                                    f"sleep $(cat {folder}/slowness); case $to in {ways}esac\n")
        (folder / "ssh").chmod(0o755)
        (folder / "slowness").write_text("0")
        for relay in self.relays:
            file = self.home(relay) / "relay.toml"
            text = 'device = "eth0"\n' * options.xdp + file.read_text()
            file.write_text(text + f'\n[floating]\nhook = "{ROOT}/deploy/floating/set-route"\n' * options.hook)
            self.start(relay, program)
        assert self.settles(), "the fleet is not ready"

    def build_network(self):
        wires, here = Wires(self.folder, not self.options.short), (os.getpid(), [])
        # Browsers gather no candidate without a default route. Nothing has the gateway's address.
        shell(f"""ip link set lo up; ip link add near type veth peer name far; ip link set near addrgenmode none
                  ip link set far addrgenmode none; ip link set near up; ip link set far up
                  ip address add {CLIENTS[4]}/24 dev near; ip route add default via 192.0.2.254
                  echo 1 >/proc/sys/net/ipv4/fib_multipath_hash_policy""")
        if self.options.ipv6:
            shell(f"ip address add {CLIENTS[6]}/64 dev near nodad; ip route add default via 2001:db8::fe")
        for site in SITES:
            routers = self.routers[site] = [Router(site, 1)]
            routers += [Router(site, 2, routers[0])] if site == SITES[0] and self.options.two_routers else []
            hops = []
            for number, router in enumerate(routers):
                there, back = wires.join([here, (router.pid, router.enter)], [f"to-{site}{number}", "clients"], 10)
                shell(f"ip route add 192.0.2.0/24 {back}; ip route add 2001:db8::/64 {back}", router.enter)
                hops.append(f"nexthop {there}")
            for family in FAMILIES:
                for network in networks(site, family):
                    shell(f"ip route add {network} {f'src {CLIENTS[4]}' * (family == 4)} {' '.join(hops)}")
            count = self.options.relays if site == SITES[0] else 2
            self.relays += [Relay(site, index, routers, self.options) for index in range(count)]
        firsts = [self.routers[site][0] for site in SITES]
        ways = wires.join([(it.pid, it.enter) for it in firsts], SITES[::-1], 35)
        for site, other, way in zip(SITES, SITES[::-1], ways, strict=True):
            for number, router in enumerate(self.routers[site]):
                for network in networks(other, 4):
                    shell(f"ip route add {network} {f'via {address(site, 1)}' if number else way}", router.enter)

    def home(self, relay):
        return self.folder / "fleet" / relay.name.replace("/", "-")

    def first_at(self, site):
        return next(it for it in self.relays if it.site == site)

    def address(self, site):
        """Where the site's clients send."""
        relay = self.first_at(site)
        return address(site, 11, self.family) if self.options.server == "plain" else relay.floating[0][-1]

    def start(self, relay, program=(MESHLINE,)):
        command = [*program, "relay", "--config", self.home(relay) / "relay.toml"]
        if self.options.server == "coturn":
            own, secret = self.address(relay.site), (self.folder / "fleet/turn.secret").read_text().strip()
            command = f"""turnserver -n -L {own} -E {own} --no-tls --no-dtls --no-cli -r meshline --use-auth-secret -m 1 -l stdout
                --static-auth-secret={secret} --pidfile {self.home(relay)}/pid --db {self.home(relay)}/db""".split()
            shell(f"ip address replace {own}/32 dev lo", relay.enter)
            if relay.index == 0:
                self.route_to(relay)
        with open(self.home(relay) / "log", "a") as log:
            environment = os.environ | {"PATH": f"{self.folder}:{os.environ['PATH']}"}
            command = [*relay.enter, "nice", "-n-10", *command]
            relay.process = subprocess.Popen(command, stdout=log, stderr=log, env=environment, start_new_session=True)

    def route_to(self, relay):
        """Moves the clients' address at once, as the best tool beside coturn could."""
        shell(f"ip route replace {self.address(relay.site)} via {relay.ip}", relay.switch)

    def roles(self, relay):
        found = re.findall(r'^meshline_floating_role\{address="(.*)",role="(.*)"\} 1$', self.get(relay, "metrics") or "", re.M)
        return dict(found)

    def settles(self):
        """Waits until every relay is ready and holds its own addresses, and each of those has an heir."""

        def has_settled():
            if any(self.get(it, "readyz") is None for it in self.relays):
                return False
            roles = {it: self.roles(it) for it in self.relays if self.options.server == "meshline"}
            heirs = {address for its in roles.values() for address, role in its.items() if role == "heir"}
            return all(its.get(own[0]) == "holder" and own[0] in heirs for it, its in roles.items() for own in it.floating)

        return self.options.server == "coturn" or until(has_settled, 120)

    def heir(self):
        """The relay that would take over London's clients."""
        first, sought = self.relays[0], self.relays[0].floating[0][0]
        return next((it for it in self.relays if it is not first and self.roles(it).get(sought) == "heir"), self.relays[1])

    def turn_server(self, site):
        own = self.address(site)
        return super().turn_server(site) | {"urls": f"turn:{f'[{own}]' if ':' in own else own}:3478"}

    def mint(self):
        """A call whose first candidate in London is at the clients' address."""
        sought = self.relays[0].floating[0][0] if self.options.server == "meshline" else self.relays[0].ip
        for _ in range(500):
            name, credentials = super().mint()
            if not self.options.has_ice or credentials[0]["ice"]["candidates"][0].split()[4] == sought:
                for ice in (it["ice"] for it in credentials if self.options.ipv6):
                    ice["candidates"] = [it for it in ice["candidates"] if ":" in it.split()[4]]
                return name, credentials
        raise AssertionError(f"no credential has a candidate at {sought}")
