"""TURN: a stock client, and then our own, whose packets are held to the promises while links and other relays fail."""

import asyncio
import itertools
import os
import re
import struct
import subprocess
import time

from calls import TICK_S
from judge import AFTERMATH_S, harm, judge_media, judge_recovery
from media import AUDIO, VIDEO
from nat import close, listen
from testbed import needs
from turn_client import BINDING, COOKIE, ChannelStream, TurnClient, xor_address

SITES = ["london", "new-york", "toronto"]
NUMBERS = itertools.count(1)


async def stock_client(testbed, world, *transport):
    """coturn's own tester, with two pairs of allocations that send to each other."""
    host, port = world.turn_server("london/0")
    command = ["turnutils_uclient", "-y", "-n", "50", "-W", world.turn_secret(), "-u", "outside", "-p", str(port), *transport, host]
    done = await asyncio.to_thread(subprocess.run, command, capture_output=True, text=True, timeout=40)
    totals = re.findall(r"tot_send_msgs=(\d+), tot_recv_msgs=(\d+)", done.stdout)[-1:]
    testbed.verdicts.expect("P83: TURN serves a stock client over UDP, TCP and TLS", totals == [("200", "200")], f"{transport}: {done.stdout[-300:]}")


class TurnCall:
    """Has what the judge asks of a call."""

    def __init__(self, world, medium=AUDIO):
        number = next(NUMBERS)
        self.world, self.name, self.away, self.about = world, f"turn-{number}", [], "P83"
        self.both = [ChannelStream(number, index, medium) for index in (0, 1)]
        for stream, back, relay in zip(self.both, self.both[::-1], ("london/0", "new-york/0")):
            stream.sender = TurnClient(back.outlet, world.turn_server(relay), world.turn_secret())

    def streams(self):
        return self.both

    async def connect(self):
        """Gives the worst error code."""
        a, b = (stream.sender for stream in self.both)
        return max(await a.allocate(), await b.allocate(), *await asyncio.gather(a.bind(b.relayed), b.bind(a.relayed)))

    async def talk(self, until):
        self.since, self.until = time.time(), until
        while time.time() < until + 0.5:
            for stream in self.both:
                stream.send(), stream.hear()
            await asyncio.sleep(TICK_S)


async def refusals(testbed, world):
    def client(**options):
        return TurnClient(ChannelStream(0, 0, AUDIO).outlet, world.turn_server("london/0"), **options)

    codes = [await client(secret="wrong").allocate(), await client(secret=world.turn_secret(), valid_s=-5).allocate()]
    testbed.verdicts.expect("P84: TURN refuses a wrong or expired credential", codes == [401, 401], codes)
    await (good := client(secret=world.turn_secret())).allocate()
    peers = [("10.0.0.1", 9), ("169.254.169.254", 80), ("224.0.0.1", 9), ("100.64.0.1", 9)]  # Only named; nothing is sent there.
    codes = [await good.bind(xor_address(*peer)) for peer in peers]
    testbed.verdicts.expect("P84: TURN refuses peers that are not on the public Internet", set(codes) == {403}, codes)


async def rationed(testbed, world):
    """A stranger asks 2,000 times in two seconds, and is owed a burst of 200 and 100 a second."""
    answers, start = [], time.time()
    sock = listen("127.99.99.2", lambda data, _: answers.append(data))
    for _ in range(100):
        for _ in range(20):
            sock.sendto(struct.pack("!HHI", BINDING, 0, COOKIE) + os.urandom(12), world.turn_server("london/1"))
        await asyncio.sleep(TICK_S)
    close(sock)
    testbed.verdicts.expect("P84: TURN rations its answers to strangers", 200 <= len(answers) <= 201 + 100 * (time.time() - start), len(answers))


async def turn(testbed):
    needs("turnutils_uclient")
    link = SITES[:2]
    faults = [
        dict(kind="cut", target=link),
        dict(kind="crash", target="toronto/0", disk="empty"),
        dict(kind="crash", target="new-york/1"),
        dict(kind="degrade", target=link, duplicate_percent=50, reorder_percent=30, corrupt_percent=10),
        dict(kind="degrade", target=link, add_delay_ms=450),
    ]
    async with testbed.world("--redb", sites=SITES, relays_per_site=2, link_mbps=2) as (world, loadgen):

        async def strike():
            for fault in faults:
                await asyncio.sleep(AFTERMATH_S)
                await world.fault(for_s=1.5, **fault)
                await asyncio.sleep(1.5)

        await asyncio.gather(refusals(testbed, world), rationed(testbed, world))
        calls = [TurnCall(world) for _ in range(40)]
        codes = await asyncio.gather(*(call.connect() for call in calls))
        testbed.verdicts.expect("P83: TURN answers 508 when there is no room", set(codes) == {0, 508}, codes)
        calls, end = [call for call, code in zip(calls, codes) if not code], time.time() + len(faults) * 4.7 + 2
        stock = [stock_client(testbed, world, *transport) for transport in ([], ["-t"], ["-t", "-S"])]
        await asyncio.gather(strike(), *stock, *(call.talk(end) for call in calls))
    judge(testbed, calls, loadgen.stalls)


async def turn_video(testbed):
    """480 kbit/s is over the best-effort limit, so the flow arrives whole only if a video call is opened for it."""
    async with testbed.world("--redb", sites=SITES, relays_per_site=2) as (world, loadgen):
        await (call := TurnCall(world, VIDEO)).connect()
        talking = asyncio.create_task(call.talk(time.time() + 9))
        await asyncio.sleep(4)
        await world.fault("cut", 1.5, target=SITES[:2])
        await talking
    why = harm(call, call.since + 1, call.until, loadgen.stalls)
    testbed.verdicts.expect("P83: video through TURN stays usable when its link is cut", not why, why)
    judge(testbed, [call], loadgen.stalls)


def judge(testbed, calls, stalls):
    for call in calls:
        judge_recovery(call, stalls, testbed.verdicts)
        for stream in call.streams():
            judge_media(call, stream, testbed.verdicts)
            stream.close()
