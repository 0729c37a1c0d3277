"""Ordinary hosts and networks, with floating addresses. The network is that of tests/stacks/sites.py.

    large-packets       a TURN client is behind a link of MTU 1280. With --server=coturn, that is the server
    small-mtu           the same with GStreamer's video and MTU 1420. Also --stack=aiortc, --mtu=1280, --server=plain, --ipv6, --way=ice
    ufw                 the hosts have the rule with which ufw begins
    second-card         the hosts' default route is on a card for management
    device-again        the heir's device is deleted and made again, as `ifdown` and `ifup` do to a VLAN, a bond or a bridge
    many-routes         the hosts get 4,400 routes, as from BGP or a Kubernetes network
    small-mtus          4,800 clients behind a link of MTU 1280 visit the heir's own address
    no-gratuitous-arp   the router ignores gratuitous ARP
    rules-deleted       a network manager deletes the relay's routing rule, ten times
"""
# ruff: noqa: B023  # Each closure here is meant for the round of its loop that is running.

import contextlib
import multiprocessing
import os
import signal
import socket
import subprocess
import sys
import time
import traceback
import urllib.request
from argparse import Namespace
from pathlib import Path

os.environ["MESHLINE"] = os.path.abspath(os.environ.get("MESHLINE", "target/release/meshline"))
sys.path.insert(0, str(Path("tests/stacks").resolve()))
from fleet import isolate, shell, until
from party import Call
from sites import Fleet

IS_CONTROL = "--control" in sys.argv


def option(name, default):
    return next((it.split("=")[1] for it in sys.argv if it.startswith(f"--{name}=")), default)


def start(**changes):
    options = dict(server="meshline", relays=2, lanes=1, short=True, ipv6=False, hook=False, two_routers=False, xdp=False, has_ice=False)
    return Fleet(Path(os.environ["STACKS_FOLDER"]), Namespace(**options | changes))


def is_heard(call, seconds=10):
    for party in call.parties:
        party.start_counting()
    return call.begins_within(seconds)


def call_in(fleet):
    call = Call(fleet, "pion", "turn", ["audio"])
    assert is_heard(call, 60), call.explain()
    return call


def errors(fleet, relay):
    lines = [it for it in (fleet.home(relay) / "log").read_text().splitlines() if "ERROR" in it]
    return lines[-1].split("ERROR")[-1].strip()[:200] if lines else "no error"


def outlives(fleet, call, victim, witness):
    assert is_heard(call), "the call ended before the fault"
    victim.process.kill()
    time.sleep(1)
    heard = is_heard(call)
    return heard, f"after a SIGKILL of its relay the call {'went on' if heard else 'was silent for 10 s'}; {witness.name} logged: {errors(fleet, witness)}"


def add_routes(fleet, relay, count):
    lines = "".join(f"route add 10.{it // 256}.{it % 256}.0/24 via {fleet.routers['london'][0].ip}\n" for it in range(count))
    subprocess.run([*relay.enter, "ip", "-batch", "-"], input=lines, text=True, check=True)


def restarts(fleet, relay):
    relay.process.wait()
    fleet.start(relay)
    if not until(lambda: relay.process.poll() is not None, 5):
        return "it started again"
    said = (fleet.home(relay) / "log").read_text().rsplit("Error", 1)[-1]
    return f"it exited with {relay.process.poll()} at its restart: {' '.join(said.replace('│', '').split())[-200:]}"


def many_routes():
    fleet = start()
    (holder, heir), call = fleet.relays[:2], call_in(fleet)
    for relay in heir, holder:
        add_routes(fleet, relay, 4000 if IS_CONTROL else 4400)
        time.sleep(1.5)
    has_held, words = outlives(fleet, call, holder, heir)
    return has_held, f"{words}; {restarts(fleet, holder)}"


def narrow(fleet, network, mtu):
    """London's router reaches this network by a tunnel, and says so by ICMP."""
    shell(f"ip route replace {network} via inet6 fe80::1 dev clients mtu lock {mtu}", fleet.routers["london"][0].enter)


def small_mtu():
    fleet = start(server=option("server", "meshline"), ipv6="--ipv6" in sys.argv, has_ice=option("way", "turn") == "ice")
    narrow(fleet, "2001:db8::/64" if "--ipv6" in sys.argv else "192.0.2.0/24", 1500 if IS_CONTROL else int(option("mtu", 1420)))
    # libnice sends UDP only by the device that has its address, and would otherwise use TCP.
    shell("ip address add 192.0.2.2/32 dev to-london0; ip address add 192.0.2.3/32 dev to-paris0")
    call = Call(fleet, option("stack", "gstreamer"), option("way", "turn"), ["audio", "video"])
    assert until(lambda: all(it.counts["audio"] > 100 for it in call.parties), 60), call.explain()
    for party in call.parties:
        party.start_counting()
    time.sleep(10)
    narrow_side, wide_side = (dict(it.counts) for it in call.parties)
    assert wide_side.get("video", 0) > 30, call.explain()
    return narrow_side.get("video", 0) > 0.85 * wide_side["video"], f"in 10 s the party behind the tunnel decoded {narrow_side}, and the other {wide_side}"


def turn_view(fleet, ip):
    return Namespace(hosts={"it": ip}, secret=(fleet.folder / "fleet/turn.secret").read_text().strip())


def large_packets():
    """A peer sends a TURN client 100 packets of 1,300 bytes, at the relay's floating address and at its own."""
    from rig import stock

    fleet, counts = start(server=option("server", "meshline")), {}
    narrow(fleet, "100.64.0.0/16", 1500 if IS_CONTROL else 1280)
    shell("ip route add local 100.64.0.0/16 dev lo")
    peer = socket.socket(type=socket.SOCK_DGRAM)
    peer.bind(("192.0.2.1", 0))
    places = {"floating": fleet.address("london")} | ({"own": fleet.relays[0].ip} if fleet.options.server != "coturn" else {})
    time.sleep(2)
    for number, (name, ip) in enumerate(places.items(), 1):
        client, got = stock.Turn(turn_view(fleet, ip), "it", address=(f"100.64.0.{number}", 0)), []
        client.take = lambda packet, _: got.append(packet)
        assert client.bind(stock.xor_address(*peer.getsockname())) == 0
        for _ in range(100):
            for size in 200, 1300:
                peer.sendto(bytes([23]) + os.urandom(size - 1), stock.plain_address(client.relayed))
            stock.loop.run(0.03)
        stock.loop.run(0.3)
        assert sum(len(it) == 200 for it in got) > 90
        counts[name] = sum(len(it) == 1300 for it in got)
    return counts["floating"] > 90, f"of 100 large packets, so many came, by the server's address: {counts}"


def small_mtus():
    """Each client allocates at the heir's own address, is sent one packet of 1,300 bytes by a peer, and releases."""
    fleet, count, workers = start(), int(option("clients", 4800)), 12
    (holder, heir), call = fleet.relays[:2], call_in(fleet)
    narrow(fleet, "100.64.0.0/16", 1500 if IS_CONTROL else 1280)
    shell("ip route add local 100.64.0.0/16 dev lo")

    def visit(numbers):
        from rig import stock

        peer, clients = socket.socket(type=socket.SOCK_DGRAM), []
        peer.bind(("192.0.2.1", 0))
        for number in numbers:
            place = (f"100.64.{number // 250}.{1 + number % 250}", 0)
            clients.append(client := stock.Turn(turn_view(fleet, heir.ip), "it", user=f"visitor{number}", address=place))
            assert client.bind(stock.xor_address(*peer.getsockname())) == 0
            peer.sendto(bytes([23]) + os.urandom(1299), stock.plain_address(client.relayed))
            if len(clients) > 5:
                clients.pop(0).release()

    visitors = [multiprocessing.Process(target=visit, args=[range(it, count, workers)]) for it in range(workers)]
    [it.start() for it in visitors]
    assert not any([it.join() or it.exitcode for it in visitors]), "a client was not served"
    cached = subprocess.run([*heir.enter, "ip", "route", "show", "cache"], capture_output=True, text=True).stdout.count("mtu")
    time.sleep(2)
    assert fleet.roles(holder).get(holder.floating[0][0]) == "holder"
    has_held, words = outlives(fleet, call, holder, heir)
    heir.process.kill()
    return has_held, f"with {cached} cached MTUs, {words}; {restarts(fleet, heir)}"


def device_again():
    fleet = start()
    holder, heir = fleet.relays[:2]
    call = call_in(fleet)
    router = fleet.routers["london"][0]
    if IS_CONTROL:
        shell("ip link set eth0 down; ip link set eth0 up", heir.enter)
    else:
        shell("ip link delete eth0", heir.enter)
        shell(f"ip link add v1 type veth peer name eth0 address {heir.mac} netns {heir.enter[2]}; ip link set v1 master lan up", router.enter)
        shell(f"ip link set eth0 up; ip address add {heir.ip}/24 dev eth0", heir.enter)
    shell(f"ip route add default via {router.ip}", heir.enter)
    time.sleep(30)
    assert fleet.get(heir, "readyz") is not None, "the host is not back"
    return outlives(fleet, call, holder, heir)


def answers(ip):
    """Whether a STUN request to this address is answered."""
    from rig import stock

    with socket.socket(type=socket.SOCK_DGRAM) as asker:
        asker.settimeout(0.5)
        for _ in range(4):
            asker.sendto(stock.stun(1, b""), (ip, 3478))
            with contextlib.suppress(TimeoutError):
                return asker.recvfrom(2000)[1][0] == ip
    return False


def verdict_on_reach(fleet):
    """The promise holds if the address serves, or if the fleet says that it does not."""
    relay = fleet.relays[0]
    time.sleep(5)
    assert answers(relay.ip), "the relay's own address does not answer"
    status = subprocess.run([os.environ["MESHLINE"], "status"], cwd=fleet.folder, capture_output=True, text=True)
    remarks = [it.strip() for it in status.stdout.splitlines() if it.startswith("  ") and not it.startswith("  holds")]
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://{relay.ip}:9400/readyz") as page:
        header = [f"{name}: {value}" for name, value in page.headers.items() if "float" in name]
    is_served = answers(fleet.address("london"))
    return is_served or bool(remarks), f"the floating address {'answers' if is_served else 'is dead'}; status exits with {status.returncode} and remarks {remarks}; /readyz has {header}"


def ufw():
    """ufw's `before.rules` drop what is not for an address of the host's, before any rule of the operator's."""
    fleet = start()
    for relay in fleet.relays[:2]:
        rules = "" if IS_CONTROL else "fib daddr type != { local, multicast, broadcast } drop;"
        shell(f"echo 'table ip ufw {{ chain input {{ type filter hook input priority 0; iif lo accept; {rules} }}; }}' | nft -f -", relay.enter)
    return verdict_on_reach(fleet)


def second_card():
    """The default route is on a card for management. What the host's public address sends has a table of its own."""
    fleet = start()
    router = fleet.routers["london"][0]
    for relay in fleet.relays[:2]:
        relay.process.kill()
        relay.process.wait()
        source = "198.51.100.0/24" if IS_CONTROL else relay.ip
        shell(f"""ip link add admin type veth peer name office; ip link set admin up; ip link set office up
                  ip address add 10.9.0.2/24 dev admin; ip route replace default via 10.9.0.1
                  ip route add 198.51.100.0/24 dev eth0 table 100; ip route add default via {router.ip} table 100
                  ip rule add from {source} lookup 100 priority 10000; ip route add 203.0.113.0/24 via {router.ip}""", relay.enter)
        with open(fleet.home(relay) / "relay.toml", "a") as file:
            file.write(f'\n[floating]\nrouters = ["{router.ip}"]\n')
        fleet.start(relay)
    assert fleet.settles()
    return verdict_on_reach(fleet)


def longest_silence(call, seconds):
    for party in call.parties:
        party.start_counting()
    time.sleep(seconds)
    return call.longest_gap()


def no_gratuitous_arp():
    fleet = start()
    (holder, _), call = fleet.relays[:2], call_in(fleet)
    shell(f"echo {int(not IS_CONTROL)} >/proc/sys/net/ipv4/conf/lan/drop_gratuitous_arp", fleet.routers["london"][0].enter)
    time.sleep(2)
    began = time.time()
    holder.process.send_signal(signal.SIGKILL)
    time.sleep(0.5)
    back = until(lambda: answers(fleet.address("london")), 70) and time.time() - began
    heard = is_heard(call)
    return heard and back < 2, f"the address answered after {back:.1f} s, and the call {'went on' if heard else 'had ended'}"


def rules_deleted():
    """systemd-networkd deletes rules that are not its own when it is restarted, or reconfigures a device."""
    fleet = start()
    call, gaps = call_in(fleet), []
    for _ in range(10):
        for party in call.parties:
            party.start_counting()
        if not IS_CONTROL:
            shell("ip rule delete priority 3479", fleet.relays[0].enter)
        time.sleep(1.037)
        gaps.append(round(1e3 * call.longest_gap()))
    return max(gaps) < 200, f"the longest gaps, in ms: {gaps}"


if __name__ == "__main__":
    if "STACKS_FOLDER" not in os.environ:
        isolate()
    try:
        has_held, words = globals()[sys.argv[1].replace("-", "_")]()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        os._exit(2)
    print(words, flush=True)
    os._exit(0 if has_held else 1)
