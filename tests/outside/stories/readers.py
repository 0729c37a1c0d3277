"""Promise 3 at its last step: `connect --state` is killed while its reader is behind, or in the middle of a line."""

import asyncio
import contextlib
import fcntl
import os
import socket
import subprocess
import time

from calls import WINDOW, until
from judge import judge_control
from smalldisk import SmallDisk

DURATION_S = 25
ESCAPED = "\x01"  # Six bytes in JSON, so the largest message makes a line of 96 KiB.
LONG_LINE = [16384, 0, 0]
CLOSES_AFTER_S = 0.5  # A line that a socket's reader has read counts only if it does not close just then.


def pipe(_):
    return os.pipe()


def unix_socket(_):
    ours, theirs = socket.socketpair()
    theirs.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 4096)
    return ours.detach(), theirs.detach()


def file(path, flags=0):
    theirs = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC | flags)
    return os.open(path, os.O_RDONLY), theirs


def appended_file(path):
    return file(path, os.O_APPEND)


class SlowReader:
    """Reads a little at a time, and nothing while it is `stuck`. What a dead party left is read at once."""

    def __init__(self, output, path, dice):
        self.output, self.path, self.dice = output, path, dice
        self.stuck, self.cuts = False, 0
        self.pause_s = 0.01  # Between two reads. `connect` prints a line only once the last has been read.

    def launch(self, command, **streams):
        self.ours, theirs = self.output(self.path)
        os.set_blocking(self.ours, False)
        process = subprocess.Popen(command, stdout=theirs, **streams)
        os.close(theirs)
        return process

    def narrow(self):
        with contextlib.suppress(OSError):  # It is no pipe, or holds too much just now.
            fcntl.fcntl(self.ours, fcntl.F_SETPIPE_SZ, 4096)

    async def lines(self, process):
        rest = b""
        while True:
            dead, data = process.poll() is not None, b""
            with contextlib.suppress(BlockingIOError):
                data = os.read(self.ours, 1 << 20 if dead else 0 if self.stuck else self.dice.randrange(1 << 15))
            *whole, rest = (rest + data).split(b"\n")
            for line in whole:
                yield line
            if dead and not data:
                break
            await asyncio.sleep(0 if dead else self.pause_s)
        self.cuts += bool(rest)
        if self.output is unix_socket and not rest and CLOSES_AFTER_S:
            asyncio.get_running_loop().call_later(CLOSES_AFTER_S, os.close, self.ours)
        else:
            os.close(self.ours)


async def book(testbed, loadgen, output, flags=()):
    call = await loadgen.book(output.__name__, "london", "paris", says_per_s=0)
    call.b.flags = flags
    call.b.reader = SlowReader(output, f"{call.b.path}.out", testbed.dice)
    call.a.start(), call.b.start(state=True)
    await until(lambda: call.since, 10)
    return call


async def killed_behind(testbed, loadgen, output, batches=(LONG_LINE, [0] * 300, [0, 3000] * 3)):
    """Gives the number of lines that were cut short."""
    call, dice, end = await book(testbed, loadgen, output), testbed.dice, time.time() + DURATION_S
    reader = call.b.reader
    while time.time() < end or call.b.flags != WINDOW:
        await until(lambda: call.b.listening and call.a.acked() == len(call.a.said), 5)
        if dice.random() < 0.5:
            reader.narrow()
        reader.stuck = dice.random() < 0.7
        for size in dice.choice(batches):
            call.a.say(size, ESCAPED)
        await asyncio.sleep(dice.uniform(0, 1.2))
        await call.b.kill()
        reader.stuck = False
        call.b.switch_window()
        call.b.revive()
    await until(lambda: call.a.acked() == len(call.a.said), 10)
    await call.end()
    testbed.verdicts.expect("P55: a party that is killed behind its reader gets every message", call.a.acked() == len(call.a.said), call.name)
    if output is appended_file:
        excuse_one_repeat(call.b)
    return reader.cuts


def excuse_one_repeat(party):
    """With such an output, an incarnation may first repeat the one message that the last had not recorded."""
    for resumed in party.saw("resumed"):
        earlier = [event for event in party.saw("control") if event["life"] < resumed["life"]]
        if earlier and earlier[-1]["seq"] == resumed["received"] + 1:
            party.events.remove(earlier[-1])


async def unread(testbed, loadgen):
    """The reader sleeps through far more than a pipe holds. The judge sees to it that media flows meanwhile."""
    call = await book(testbed, loadgen, pipe, WINDOW)
    call.b.reader.stuck = True
    for _ in range(16):
        call.a.say()
    held = await until(lambda: call.a.acked() == 16, 3)
    testbed.verdicts.expect("P55: 16 unread messages are acknowledged", held, call.name)
    await asyncio.sleep(1)
    testbed.verdicts.expect("P53: a message that is unread is not delivered", not call.a.saw("delivered"), call.name)
    for _ in range(2000):
        call.a.say()
    await asyncio.sleep(10)
    call.b.reader.stuck, call.b.reader.pause_s = False, 0.001  # Else its own pauses would take 20 s.
    caught_up = await until(lambda: len(call.b.saw("control")) == len(call.a.said), 15)
    testbed.verdicts.expect("P55: `connect` waits for its reader", caught_up, call.name)


async def backlog_first(testbed, loadgen):
    """A party resumes to more messages than its pipe holds, and only then finds the other. Its media must not wait for the reader."""
    call = await book(testbed, loadgen, pipe)
    await call.b.kill()
    for _ in range(400):
        call.a.say()
    await until(lambda: call.a.acked() == 400, 10)
    call.b.reader.stuck = True
    call.b.revive()
    await call.a.pause(2)
    await asyncio.sleep(3)
    call.b.reader.stuck = False


async def no_room_to_print(testbed, loadgen):
    """The file that it prints to is on a disk that fills. What could not be printed must not count as delivered."""
    call = await loadgen.book("unprinted", "london", "paris", says_per_s=0)
    (folder := call.b.path.with_suffix(".disk")).mkdir()
    with SmallDisk(folder, 1) as disk:
        call.b.reader = SlowReader(file, disk.inside / "out", testbed.dice)
        call.a.start(), call.b.start(state=True)
        for kill in (True, False) * 2:
            await until(lambda: call.since and call.b.listening, 10)
            disk.fill()
            start = time.time()
            for size in [3000, 0] * 4:
                call.a.say(size)
            await asyncio.sleep(1.5)
            if kill:
                await call.b.kill()
            disk.free()
            await asyncio.sleep(0.5)
            if call.b.life.done():
                call.b.died = start
                call.b.revive()
        await until(lambda: call.a.acked() == len(call.a.said), 5)
        await loadgen.withdraw(call)
    judge_control(call.a, call.b, testbed.verdicts)
    testbed.verdicts.expect("P55: a call goes on after its output's disk was full", call.a.acked() == len(call.a.said), call.name)


async def reader_gone(testbed, loadgen, unread=0):
    """The reader dies, with so many messages `unread`. Those and later ones must wait for the next incarnation."""
    call = await book(testbed, loadgen, pipe)
    reader, nothing = call.b.reader, os.open(os.devnull, os.O_RDONLY)
    await asyncio.sleep(1)
    reader.stuck = True
    for _ in range(unread):
        call.a.say()
    await asyncio.sleep(1 if unread else 0)
    reader.stuck = False
    os.dup2(nothing, reader.ours), os.close(nothing)
    for _ in range(5):
        call.a.say()
    await asyncio.sleep(2)
    await call.b.kill()
    call.b.revive()
    await until(lambda: len(call.b.saw("control")) == 5 + unread, 5)
    await loadgen.withdraw(call)
    judge_control(call.a, call.b, testbed.verdicts)


async def slow_readers(testbed):
    async with testbed.world(sites=["london", "paris"], relays_per_site=2) as (world, loadgen):

        async def strike():
            for _ in range(DURATION_S // 6):
                await asyncio.sleep(5)
                await world.fault("crash", 1, target="any")

        outputs = [pipe, pipe, unix_socket, file, appended_file] * 2
        killed = asyncio.gather(*(killed_behind(testbed, loadgen, output) for output in outputs))
        others = [story(testbed, loadgen) for story in (unread, backlog_first, no_room_to_print, reader_gone)]
        others.append(reader_gone(testbed, loadgen, unread=5))
        cuts, *_ = await asyncio.gather(killed, strike(), *others)
    testbed.verdicts.hold("own: kills cut some lines short, as they were meant to", [], sum(cuts))


async def cut_lines(testbed):
    """As in `slow_readers`, but with no backlog of small messages, behind which the long lines there can wait until the killing is over."""
    async with testbed.world(sites=["london", "paris"], relays_per_site=2) as (_, loadgen):
        cuts = await asyncio.gather(*(killed_behind(testbed, loadgen, output, [LONG_LINE]) for output in [pipe, unix_socket] * 3))
    testbed.verdicts.expect("own: kills cut long lines short, as they were meant to", sum(cuts), "none was")
    testbed.verdicts.figures["long lines that a kill cut short"].append(sum(cuts))


async def stuck_and_orphaned(testbed):
    """A party restarts just after its edge has died, and more messages come than its pipe holds. Media must not wait for the reader."""
    async with testbed.world(sites=["london", "paris"], relays_per_site=2) as (world, loadgen):

        async def restart(call):
            await asyncio.sleep(testbed.dice.uniform(0.2, 0.7))
            await call.b.kill()
            call.b.switch_window()
            call.b.revive()
            await until(lambda: call.b.listening, 5)
            call.b.reader.stuck = True
            for _ in range(300):
                call.a.say()
            await asyncio.sleep(3)
            call.b.reader.stuck = False

        calls = await asyncio.gather(*(book(testbed, loadgen, pipe, WINDOW) for _ in range(16)))
        for relay in ("paris/0", "paris/1"):
            await asyncio.sleep(2)
            await asyncio.gather(world.fault("crash", 1, target=relay), *map(restart, calls))
        await asyncio.sleep(2)
