"""The world `floating`: every host has a network namespace, on one segment whose router is the checker's own namespace.

The router is also where the callers are. London's relays have floating addresses, which move by gratuitous ARP.
"""

import asyncio
import contextlib
import itertools
import ssl
import subprocess
from collections.abc import AsyncIterator
from typing import Any

from peak.rigs import DOWN_S, HOME, Address, FullCores, SpreadCell

SEGMENT, ROUTER = "198.51.100", "198.51.100.254"
CALLERS = "192.0.2.1", "192.0.2.2"
FLOATING = {f"{SEGMENT}.{first + index}": f"{HOME}/{index}" for index in range(2) for first in (101, 201)}


def shell(script: str, enter: list[str] | None = None) -> None:
    subprocess.run([*(enter or []), "sh", "-ec", script], check=True)


class Segment(SpreadCell):
    network = SEGMENT

    async def __aenter__(self) -> "Segment":
        self.holders: dict[str, subprocess.Popen[bytes]] = {}
        self.tables, self.turns = itertools.count(), itertools.count()
        shell(f"""ip link add lan address 02:00:00:00:00:01 type bridge; ip link set lan up; ip address add {ROUTER}/24 dev lan
                  ip address add {CALLERS[0]}/32 dev lo; ip address add {CALLERS[1]}/32 dev lo
                  ip route replace {SEGMENT}.0/24 dev lan src {CALLERS[0]}; echo 1 >/proc/sys/net/ipv4/ip_forward
                  echo 0 | tee /proc/sys/net/ipv4/conf/all/send_redirects >/proc/sys/net/ipv4/conf/lan/send_redirects""")
        await super().__aenter__()
        for name in self.hosts:
            self.add_host(name)
        store = self.home(self.stores[0])
        self.tls = ssl.create_default_context(cafile=store / "cell-0-ca.pem")
        self.tls.load_cert_chain(store / "cell-0.pem", store / "cell-0.key")
        return self

    async def __aexit__(self, *reason: object) -> None:
        await super().__aexit__(*reason)
        for holder in self.holders.values():
            holder.communicate()

    def enlist(self, name: str, line: str) -> None:
        own = ",".join(address for address, relay in FLOATING.items() if relay == name)
        super().enlist(name, line + f" floating={own}" * bool(own))

    def add_host(self, name: str) -> None:
        """Its namespace lasts for as long as a `cat` in it waits for our input."""
        command = ["unshare", "--net", "sh", "-c", "ip link set lo up; echo; exec cat"]
        self.holders[name] = holder = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        holder.stdout.readline()
        shell(f"ip link add {self.port(name)} type veth peer name eth0 netns {holder.pid}; {self.plugging(name)} up")
        script = f"ip address add {self.hosts[name][0]}/24 dev eth0; ip link set eth0 up; ip route add default via {ROUTER}"
        shell(script, self.enter(name))

    def port(self, name: str) -> str:
        return f"port{self.number(name)}"

    def plugging(self, name: str) -> str:
        return f"ip link set {self.port(name)} master lan"

    def enter(self, name: str) -> list[str]:
        return ["nsenter", "--target", str(self.holders[name].pid), "--net"]

    def start(self, name: str, *wrapper: str) -> None:
        super().start(name, *self.enter(name), *wrapper)

    def turn_server(self, relay: str) -> Address:
        own = [address for address, name in FLOATING.items() if name == relay]
        return (own[next(self.turns) // 3 % len(own)], 3478) if own else super().turn_server(relay)

    async def admin(self, relay: str, path: str, token: str | None = None) -> Any:
        token = (self.fleet / "metrics.key").read_text().strip() if path == "/metrics" else token
        return await super().admin(relay, path, token)

    @contextlib.asynccontextmanager
    async def dropping(self, what: str, *matches: str, single: bool = True) -> AsyncIterator[None]:
        """In every relay's firewall."""

        async def everywhere(script: str) -> None:
            commands = [[*self.enter(name), "nft", script] for name in self.hosts if name not in self.stores]
            await asyncio.gather(*(asyncio.to_thread(subprocess.run, it, check=True) for it in commands))

        table, rules = f"inet cut{next(self.tables)}", "".join(f"{match} drop; " for match in matches)
        await everywhere(f"table {table} {{ chain it {{ type filter hook input priority 0; {rules}}}; }}")
        yield
        await everywhere(f"delete table {table}")

    async def unplug(self, name: str, for_s: float) -> None:
        """Its link stays up, and carries nothing."""
        await asyncio.to_thread(shell, f"ip link set {self.port(name)} nomaster")
        await asyncio.sleep(for_s)
        await asyncio.to_thread(shell, self.plugging(name))


class Floating(FullCores):
    """As `cores`, but stock clients are at floating addresses. So a TURN call must outlive its own server."""

    CELL, FLAGS = Segment, ("--open-admin",)

    networks, floating = CALLERS, FLOATING
    lines = FullCores.lines | {"audio": 3, "video": 1, "restarting": 2, "mail": 2, "webrtc": 5, "turn": 5, "room": 0}
    troubles = ["kill, old", "kill, empty", "pause", "long pause", "isolate", "sever", "cut", "SIGTERM"]
    store_troubles = ["kill, old", "kill, empty", "long pause", "isolate"]

    async def strike(self, trouble: str, relay: str) -> None:
        await (self.world.unplug(relay, DOWN_S) if trouble == "isolate" else super().strike(trouble, relay))
