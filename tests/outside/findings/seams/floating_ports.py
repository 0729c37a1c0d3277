"""The relayed ports of a floating address are chosen once, when TURN starts, but checked again every 5 s.

    remedy   A running relay, on a host whose ephemeral range is 1024-65535, is given a floating address. It says what to
             set. The operator sets it, the relay takes the address, and the first Allocate there ends the process.

With --control the setting is made before the relay starts. The settings are those of the case's own network namespace.
"""
import re
import socket
import threading

from rig.base import CONTROL, need, say
from rig.stock import Fleet, Turn, loop, main

FLOATING, PORT, ROUTER = "127.9.0.101", 3480, 3481


def sysctl(name, value):
    with open(f"/proc/sys/net/ipv4/{name}", "w") as file:
        file.write(value)


def router(host):
    """The lab's router, for one relay: whatever it is sent goes back to that relay, for a floating address once it is claimed."""
    sock, is_claimed = socket.socket(type=socket.SOCK_DGRAM), False
    sock.setsockopt(socket.IPPROTO_IP, 8, 1), sock.bind(("0.0.0.0", ROUTER))
    while True:
        data, [(_, _, info)], _, _ = sock.recvmsg(2048, 64)
        is_claimed |= not data
        if data and (is_claimed or socket.inet_ntoa(info[8:12]) != FLOATING):
            sock.sendto(data, (host, PORT))


class OneRelay(Fleet):
    def write(self):
        super().write()
        path = self.home("london/0") + "/relay.toml"
        text = re.sub(r'listen = "127\.9\.0\.1:(7400|3478)"', r'listen = "0.0.0.0:\1"', open(path).read())
        open(path, "w").write(f'{text}\n[floating]\nrouters = ["127.9.0.254"]\nemulated = {{ port = {PORT}, router_port = {ROUTER} }}\n')


def remedy():
    sysctl("ip_local_port_range", "1024 65535")
    if CONTROL:
        sysctl("ip_local_reserved_ports", "49152-65535")
    threading.Thread(target=router, args=["127.9.0.1"], daemon=True).start()
    with OneRelay(sites=["london"], network="127.9.0") as fleet:
        def log():
            return open(fleet.home("london/0") + "/log").read()
        need(Turn(fleet, "london/0").relayed, "an allocation at the relay's own address")
        fleet.extra = lambda _: f"floating={FLOATING}"
        Fleet.write(fleet)
        fleet.run("publish")
        if not CONTROL:
            need(loop.run(10, lambda: "ip_local_reserved_ports" in log()), "the relay's advice")
            say(next(line for line in log().splitlines() if "ip_local_reserved_ports" in line))
            sysctl("ip_local_reserved_ports", "49152-65535")
        need(loop.run(20, lambda: "took a floating address" in log()), "the address to be taken")
        loop.run(1)
        fleet.hosts["floating"] = FLOATING
        client = Turn(fleet, "floating", must=False)
        loop.run(3, lambda: fleet.processes["london/0"].poll() is not None)
        status = fleet.processes["london/0"].poll()
        panic = " ".join(re.findall(r"panicked at.*\n.*", log())).replace("\n", " ")
        return status is not None, f"Allocate at the floating address got {client.code}; the relay's exit status is {status}. {re.sub(r'/[^ ]*/(?=rand)', '', panic)}"


main({"remedy": remedy})
