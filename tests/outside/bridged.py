"""A fleet whose hosts each have a network namespace, with one leg on a public bridge and, if their line names an address, one on a private bridge."""

import os
import re
import subprocess

from loopback import Loopback
from world import Skipped


def shell(script):
    subprocess.run(["sh", "-ec", script], check=True)


class Bridged(Loopback):
    network = "10.1.0"

    async def __aenter__(self):
        if not os.environ.get("OUTSIDE_OWN_NETWORK"):
            raise Skipped("it needs a network namespace of its own")
        self.holders = {}
        shell("for it in public private; do ip link add $it type bridge; ip link set $it up; done; ip address add 10.1.0.254/24 dev public")
        return await super().__aenter__()

    async def __aexit__(self, *reason):
        await super().__aexit__(*reason)
        for holder in self.holders.values():
            holder.communicate()

    def inside(self, name):
        if name not in self.holders:
            self.holders[name] = holder = subprocess.Popen(["unshare", "--net", "sh", "-c", "ip link set lo up; echo; exec cat"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
            holder.stdout.readline()
            for bridge, address in zip(("public", "private"), [self.hosts[name][0], *re.findall(r"private=(\S+)", self.hosts[name][1])]):
                leg = f"{bridge}{len(self.holders)}"
                shell(f"ip link add {leg} type veth peer name {bridge} netns {holder.pid}; ip link set {leg} master {bridge} up")
                shell(f"nsenter -t {holder.pid} -n sh -ec 'ip address add {address}/24 dev {bridge}; ip link set {bridge} up'")
        return ["nsenter", "-t", str(self.holders[name].pid), "-n"]

    def start(self, name):
        super().start(name, *self.inside(name))

    async def serves(self, name):
        """A store beyond loopback has TLS, so we read its log."""
        if name in self.stores:
            return "serving" in (self.folder / f"{name}.log").read_text()
        return await super().serves(name)

    def break_private_network(self):
        """Its links stay up, and carry nothing."""
        shell("for leg in $(ip -o link show master private | sed -E 's/^[0-9]+: ([^@:]+).*/\\1/'); do ip link set $leg nomaster; done")
