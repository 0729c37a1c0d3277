"""What one TURN user, within every quota, or many honest ones, can do to a relay and to other people's calls."""

import asyncio
import multiprocessing
import socket
import struct
import time

from judge import harm
from nat import close, listen
from stock_clients import UDP, StockCall, Turn
from turn_client import ALLOCATE, OUR_CHANNEL, PEER, attribute, xor_address

REFRESH, CREATE_PERMISSION, RELEASE = 0x4, 0x8, attribute(0xD, bytes(4))
UDP_SEGMENT = 103
CHURN_S = 8


def repeat(source, server, requests, per_s):
    (sock := socket.socket(type=socket.SOCK_DGRAM)).bind(source)
    start = time.time()
    for number in range(per_s * CHURN_S):
        time.sleep(max(0, start + number / per_s - time.time()))
        for request in requests:
            sock.sendto(request, server)


async def churn(fleet, per_s, requests):
    """One user sends the same signed requests again and again, and ends each round by releasing its allocation."""
    client = Turn(fleet, "london/0", user="greedy", address=("127.98.0.1", 0))
    await client.allocate(), await client.ask(REFRESH, RELEASE)
    source, signed = client.socks[None].getsockname(), [client.request(*request) for request in [*requests, (REFRESH, RELEASE)]]
    client.close()
    sender = multiprocessing.get_context("spawn").Process(target=repeat, args=(source, client.server, signed, per_s))
    await asyncio.to_thread(sender.start)
    await asyncio.to_thread(sender.join)


async def turn_churn(testbed):
    """It names many far addresses in each round, and later uses up ports. It sends no media."""
    async with testbed.fleet("--turn", "--unsigned-names", "--link-mbps", "20", relays={"paris": 4}) as (fleet, loadgen):
        await fleet.start_all()
        calls = [await loadgen.place("bystander", "london", "paris", video=True) for _ in range(4)]
        await asyncio.sleep(2)
        start, before = time.time(), (await fleet.metrics("london/0"))["process_resident_memory_bytes"]
        peers = b"".join(attribute(PEER, xor_address(fleet.hosts["paris/0"][0], port)) for port in range(50000, 50032))
        await churn(fleet, 400, [(ALLOCATE, UDP), (CREATE_PERMISSION, peers)])

        async def others():
            await asyncio.sleep(CHURN_S - 2)
            clients = [Turn(fleet, "london/0") for _ in range(20)]
            return await asyncio.gather(*(client.allocate() for client in clients))

        _, codes = await asyncio.gather(churn(fleet, 3000, [(ALLOCATE, UDP + attribute(0x18, b"\x80"))]), others())
        testbed.verdicts.hold("P85: one TURN user locks no other out", filter(lambda code: code != 0, codes), len(codes))
        added_mb = ((await fleet.metrics("london/0"))["process_resident_memory_bytes"] - before) / 1e6
        testbed.verdicts.expect("P75 P85: nor fills the relay's memory", added_mb < 100, f"{added_mb:.0f} MB")
    harms = [why for call in calls if (why := harm(call, start, call.until, loadgen.stalls))]
    testbed.verdicts.hold("P42 P85: nor harms an admitted call", harms, len(calls))


async def turn_backlog(testbed):
    """A user ends the far halves of its own calls, and sends to them amid a burst in which the worker falls behind."""
    async with testbed.fleet("--turn", "--unsigned-names", relays_per_site=1) as (fleet, loadgen):
        await fleet.start_all()
        await StockCall.by_turn(loadgen, "bystander", list(fleet.hosts), "P101")
        for _ in range(5):
            near, fars = Turn(fleet, "london/0"), [Turn(fleet, "paris/0") for _ in range(8)]
            codes = await asyncio.gather(*(client.allocate() for client in (near, *fars)))
            testbed.verdicts.expect("P101: a TURN server goes on answering", set(codes) == {0}, codes)
            if set(codes) != {0}:
                break
            await asyncio.gather(*(near.bind(far.relayed, OUR_CHANNEL + n) for n, far in enumerate(fars)))
            await asyncio.sleep(0.2)
            await asyncio.gather(*(far.ask(REFRESH, RELEASE) for far in fars))
            filler = near.request(REFRESH, b"", key=b"wrong")
            near.socks[None].setblocking(True)
            for number in range(160):
                near.socks[None].sendmsg([filler * 64], [(socket.SOL_UDP, UDP_SEGMENT, struct.pack("H", len(filler)))], 0, near.server)
                near.put(b"data", OUR_CHANNEL + number % 8)
            near.close()
            await asyncio.sleep(2)


async def turn_on_four_lanes(testbed):
    """Honest users talk to a peer outside the fleet, which sends each packet back. A crash here is a race, so one pass proves little."""
    async with testbed.fleet("--turn", "--unsigned-names", "--lanes", "4", sites=["london"], relays_per_site=1) as (fleet, _):
        fleet.configure(["london/0"], allow_peers='["127.97.0.1/32"]')
        await fleet.start_all()
        echoed = []
        peer = listen("127.97.0.1", lambda data, source: echoed.append(peer.sendto(data, source)))
        clients = [Turn(fleet, "london/0", address=(f"127.96.0.{number + 1}", 0)) for number in range(32)]
        await asyncio.gather(*(client.allocate() for client in clients))
        await asyncio.gather(*(client.bind(xor_address(*peer.getsockname())) for client in clients))
        end, sent = time.time() + 15, 0
        while time.time() < end:
            for client in clients:
                client.put(bytes(400))
            sent += len(clients)
            await asyncio.sleep(0.003)
        close(peer)
        testbed.verdicts.expect("P83 P101: TURN carries traffic to a peer outside the fleet", len(echoed) > sent * 0.9, f"{len(echoed)} of {sent}")
