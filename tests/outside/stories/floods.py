"""Floods at the TCP ports: of WebSockets, of connections that carry datagrams or say nothing, and of requests to the admin API."""

import asyncio
import base64
import collections
import contextlib
import json
import multiprocessing
import os
import resource
import socket
import struct
import subprocess
import time

from conversation import A, Conversation
from stock_clients import StockCall, Turn, stun
from stories.hostile import memory_mb, unharmed
from stories.memory import background, fetch
from turn_client import BINDING, USERNAME, attribute

PORT, FLOOD_S, FLOOD_MB = 7443, 10, 100
UPGRADE = b"GET / HTTP/1.1\r\nHost: x\r\nUpgrade: websocket\r\nConnection: Upgrade\r\nSec-WebSocket-Version: 13\r\nSec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\n\r\n"


def frame(message):
    data = (message if isinstance(message, str) else json.dumps(message)).encode()
    return b"\x81" + (bytes([0x80 | len(data)]) if len(data) < 126 else struct.pack("!BH", 0xFE, len(data))) + bytes(4) + data


def dial(source, target, is_deaf=False):
    sock = socket.socket()
    if is_deaf:
        sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1024)
    sock.settimeout(1)
    sock.bind((source, 0))
    sock.connect(target)
    return sock


def page(source, target, token, first=b"", is_deaf=False):
    """A WebSocket whose relay has dealt with `first`."""
    (sock := dial(source, target, is_deaf)).sendall(UPGRADE)
    sock.recv(1024)
    sock.sendall(frame(token) + first + frame({"type": "status", "stand_by": False}))
    with contextlib.suppress(OSError):
        sock.settimeout(0.05)
        while (data := sock.recv(65536)) and b'"status"' not in data:
            pass
    return sock


def puts(number, target, tokens):
    """Each new socket hopes for a new burst. Holes in the numbers make the ledger as large as it can be."""
    body = base64.b64encode(bytes(150)).decode()
    burst = (frame({"type": "put", "attempt": 0, "state": 1, "number": 2**62 + 2 * ((number * 300 + n) % 4000), "body": body}) for n in range(300))
    page("127.1.0.1", target, tokens[0], b"".join(burst)).close()


def unread(_, target, tokens):
    """Each socket is blocked in a write when the next replaces it."""
    deaf = page("127.1.0.1", target, tokens[0], is_deaf=True)
    page("127.1.0.2", target, tokens[1], frame({"type": "note", "body": base64.b64encode(bytes(1150)).decode()}) * 58).close()
    return deaf


def connection(number, target, data):
    (sock := dial(f"127.1.{number >> 7 & 255}.{1 + number % 128}", target)).sendall(data)
    return sock


def repeat(done, step, per_s, *words):
    """In a process of its own. It keeps the sockets that `step` gives, and counts the steps that worked."""
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    kept, start = collections.deque(maxlen=9500), time.time()
    for number in range(per_s * FLOOD_S):
        if time.time() < start + FLOOD_S:
            time.sleep(max(0, start + number / per_s - time.time()))
            with contextlib.suppress(OSError):
                kept.append(step(number, *words))
                done.value += 1


@contextlib.asynccontextmanager
async def flood(testbed, fleet, what, most, *words):
    """The body runs late in the flood. Meanwhile London's relay may hold `most` more descriptors."""
    pid = fleet.processes()["london/0"]["pid"]
    before, held = memory_mb(pid), [len(os.listdir(f"/proc/{pid}/fd"))]
    spawn = multiprocessing.get_context("spawn")
    sender = spawn.Process(target=repeat, args=(done := spawn.RawValue("i"), *words))
    await asyncio.to_thread(sender.start)
    for _ in range(FLOOD_S - 3):
        await asyncio.sleep(1)
        held.append(len(await asyncio.to_thread(os.listdir, f"/proc/{pid}/fd")))
    yield
    await asyncio.to_thread(sender.join)
    least = FLOOD_S // 2 if words[0] is puts else words[1]  # A relay that paces its sockets takes nearly a second over each burst of puts.
    testbed.verdicts.expect("own: a flood took place", sender.exitcode == 0 and done.value >= least, f"{what}: {done.value} steps, exit {sender.exitcode}")
    testbed.verdicts.figures[f"steps of a flood: {what}"].append(done.value)
    testbed.verdicts.expect("P82 P125: a flood of connections is held to its limit", max(held) - held[0] <= most, f"{what}: {held}")
    testbed.verdicts.expect("P75: a flood leaves memory bounded", memory_mb(pid) - before < FLOOD_MB, f"{what}: {memory_mb(pid) - before} MB")


async def page_floods(testbed):
    """One call's tokens open socket after socket, within the limit on connections, while others leave messages."""
    async with testbed.fleet(relays_per_site=1, relays={"paris": 2}, stores=3, extra=f"tcp={PORT}") as (fleet, loadgen):
        await fleet.start_all()
        calls, target = await background(loadgen), (fleet.hosts["london/0"][0], PORT)
        for step in (puts, unread):
            loadgen.forget(greedy := await loadgen.book("greedy", "london", "london"))
            others = [await Conversation.book(testbed, loadgen, "beside-a-flood", "P125") for _ in range(6)]
            async with flood(testbed, fleet, step.__name__, 100, step, 95, target, [party.credential()["token"] for party in greedy.parties]):
                lives = [await it.join(A, True) for it in others]
                await asyncio.gather(*(it.talk(life, 3, patience_s=2.5) for it, life in zip(others, lives)))
            await asyncio.gather(*(life.kill() for life in lives))
            await fetch(others)
    unharmed(testbed, loadgen, "P42 P75 P125: a flood of WebSockets harms no call", calls)


async def tcp_floods(testbed):
    """Many addresses open connections that say nothing, begin TLS, or repeat one good check. Honest calls use the same port."""
    async with testbed.fleet("--turn", "--unsigned-names", relays_per_site=1, extra=f"tcp={PORT}") as (fleet, loadgen):
        await fleet.start_all()
        host, calls = fleet.hosts["london/0"][0], await background(loadgen, 2)

        def over_tcp():
            return StockCall.by_ice(loadgen, "over-tcp", ["london", "paris"], "P75", ways=({"protocol": "tcp", "only": "london/0"}, {}), patience_s=3)

        calls += [await over_tcp(), await StockCall.by_turn(loadgen, "over-tcp", list(fleet.hosts), "P75", protocols=("tcp", "udp"))]
        loadgen.forget(greedy := await loadgen.book("greedy", "london", "london"))
        ice = greedy.a.credential()["ice"]
        check = stun(BINDING, attribute(USERNAME, f"{ice['ufrag']}:abcd".encode()) + attribute(0x8029, bytes(8)) + attribute(0x24, bytes([110, 0, 30, 255])), ice["pwd"].encode())
        floods = [("silent", PORT, b""), ("half a TLS hello", PORT, b"\x16\3\1\2\0\1"), ("checks", PORT, struct.pack("!H", len(check)) + check), ("silent at TURN", 3478, b"")]
        for what, port, data in floods:  # 1,024 may be yet to speak, and as many more may have no party.
            async with flood(testbed, fleet, what, 2048 + 100, connection, 1000, (host, port), data):
                calls.append(await over_tcp())
                client = Turn(fleet, "london/0", "tcp")
                testbed.verdicts.expect("P82: a newcomer gets in over TCP during a flood", calls[-1].since and await client.allocate() == 0, what)
                client.close()
    unharmed(testbed, loadgen, "P42 P75 P82: a flood of connections harms no call", [call for call in calls if call.since])


def directory_put(number, target, head):
    """A true first line, followed by junk."""
    sock = connection(number, target, b"PUT /v1/directory HTTP/1.1\r\nHost: x\r\nContent-Length: 33554432\r\n\r\n" + head)
    sock.settimeout(0.2)
    with contextlib.suppress(OSError):
        sock.sendall(b"\xff" * (2**25 - 2048))
    return sock


async def status_of(host, port, request):
    with contextlib.suppress(OSError, IndexError):
        reader, writer = await asyncio.open_connection(host, port)
        with contextlib.closing(writer):
            writer.write(request.encode())
            return int((await asyncio.wait_for(reader.readline(), 2)).split()[1])


async def admin_floods(testbed):
    """A stranger holds connections to an open admin port. It has seen a directory that this relay has yet to get."""
    async with testbed.fleet("--open-admin", relays_per_site=1, relays={"paris": 2}) as (fleet, loadgen):
        fleet.configure(fleet.hosts, seeds="[]")
        await fleet.start_all()
        calls, target = await background(loadgen), (fleet.hosts["london/0"][0], 9400)
        token = (fleet.home("london/0") / "admin.key").read_text().strip()
        async with flood(testbed, fleet, "unfinished requests", 128 + 10, connection, 300, target, b"GET /readyz HTTP/1.1\r\nHost: x\r\nX: "):
            testbed.verdicts.expect("P82: the operator is answered during a flood", await fleet.admin("london/0", "/metrics", token), "/metrics")
            testbed.verdicts.expect("P82 P102: a denial is confirmed during a flood", await fleet.succeeds("deny", "--directory", fleet.backend, "--user", "eve", "--wait"), "eve")
        long = await status_of(*target, f"GET /readyz HTTP/1.1\r\nHost: x\r\nX: {'x' * 100_000}\r\n\r\n")
        testbed.verdicts.expect("P82: a request with huge headers is refused", long != 200, long)
        await asyncio.gather(*(call.end() for call in calls))

        async with fleet.cut("london/0", fleet.relays()):
            async with fleet.dropping("and from the publisher", f"ip daddr {target[0]} tcp dport 9400"):
                await fleet.run("deny", "--directory", fleet.backend, "--user", "mallory")
                head = fleet.backend.read_bytes().split(b"\n")[0] + b"\n"
            async with flood(testbed, fleet, "a true head and then junk", 128 + 10, directory_put, 3, target, head):
                pass
    unharmed(testbed, loadgen, "P75 P82: a flood at the admin port harms no call", calls)


async def dashboard(testbed):
    """What a page of another origin can ask of it, directly or by rebinding a name."""
    async with testbed.fleet() as (fleet, _):
        await fleet.start_all()
        command = [fleet.program, "dashboard", "--directory", fleet.backend, "--listen", "127.0.0.1:8080"]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as server:
            await asyncio.sleep(1)
            for host, header, is_due in (("localhost", "X-Meshline-Dashboard", True), ("localhost", "X-Other", False), ("evil.example", "X-Meshline-Dashboard", False)):
                status = await status_of("127.0.0.1", 8080, f"GET /api/world HTTP/1.1\r\nHost: {host}:8080\r\n{header}: 1\r\n\r\n")
                testbed.verdicts.expect("P82: the dashboard answers only its own page", (status == 200) == is_due, f"{host}, {header}: {status}")
            server.kill()
        status = await status_of(fleet.hosts["london/0"][0], 9400, "GET /v1/notices HTTP/1.1\r\nHost: evil.example\r\n\r\n")
        testbed.verdicts.expect("P82: an admin API with no token refuses a rebound name", status and status != 200, status)
