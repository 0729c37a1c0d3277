"""Calls made of two `meshline connect` processes, and the record of all that each was told and printed."""

import asyncio
import itertools
import json
import os
import signal
import subprocess
import time
from pathlib import Path

from media import AUDIO, VIDEO, Stream

TICK_S = 0.02  # Audio's 50 packets a second.
ENDS_S = 40  # After a hang-up. Only a party whose mailbox does not answer may take longer.
WINDOW = ["--window", "256"]  # What docs/use/control.md asks of an app that gets more than one message in a round trip.
VIDEO_PER_TICK = 3  # 1.44 Mbit/s, just under the token's 1.5.


class PromptReader:
    """Takes what a party prints as fast as it comes, through a pipe."""

    def launch(self, command, **streams):
        return subprocess.Popen(command, stdout=subprocess.PIPE, **streams)

    async def lines(self, process):
        lines = asyncio.StreamReader(limit=1 << 20)
        await asyncio.get_running_loop().connect_read_pipe(lambda: asyncio.StreamReaderProtocol(lines), process.stdout)
        async for line in lines:
            if line.endswith(b"\n"):  # Else it was killed in the middle of this one.
                yield line


class Party:
    """One end of a call, over all the incarnations of its process."""

    def __init__(self, call, index, media):
        self.call, self.name = call, f"{call.name}{'ab'[index]}"
        self.path = call.world.folder / "calls" / self.name
        self.streams = [Stream(call.number, index, medium) for medium in media]
        self.said, self.events, self.exits = [], [], []
        self.process = self.life = self.died = None
        self.kbps, self.credit, self.flags = 1500, 0, []
        self.about = ""  # Further promises that its packets put to the test.
        self.reader = PromptReader()
        self.listening, self.hung_up, self.unwritten = False, False, b""

    def __getstate__(self):
        return vars(self) | {"process": None, "life": None}

    def start(self, state=False):
        command = [self.call.program, "connect", f"{self.path}.json", *self.flags]
        for medium, ours, theirs in zip(("audio", "video"), self.streams, self.peer.streams):
            command += [f"--{medium}-in", str(ours.inlet[1]), f"--{medium}-out", str(theirs.outlet.getsockname()[1])]
        self.call.joined = self.call.joined if self.exits else time.time()
        command += ["--state", f"{self.path}.state"] * state
        with open(f"{self.path}.log", "a") as log:
            self.process = self.reader.launch(command, stdin=subprocess.PIPE, stderr=log)
        os.set_blocking(self.process.stdin.fileno(), False)
        self.listening, self.unwritten = not (state and self.exits), b""  # Else it first says how far it had come.
        self.life = asyncio.create_task(self.listen(self.process))

    async def listen(self, process):
        async for line in self.reader.lines(process):
            event = json.loads(line) | {"at": time.time(), "life": len(self.exits)}
            self.events.append(event)
            if event["event"] == "rate":
                self.kbps = min(event["video_kbps"], 1500)
            if event["event"] == "resumed" and self.exits:
                self.listening = True
                for body in self.said[event["sent"] :]:
                    self.write({"send": body})
        self.listening = False
        process.stdin.close()
        self.exits.append(await asyncio.to_thread(process.wait))

    def write(self, *orders):
        self.unwritten += b"".join(json.dumps(order).encode() + b"\n" for order in orders)
        if self.unwritten and self.listening:
            try:
                self.unwritten = self.unwritten[os.write(self.process.stdin.fileno(), self.unwritten) :]
            except (BlockingIOError, BrokenPipeError):
                pass

    def say(self, size=0, filler="x"):
        if self.listening:
            self.said.append(f"{self.name} {len(self.said) + 1} ".ljust(size, filler))
            self.write({"send": self.said[-1]})

    def hang_up(self):
        self.call.until = self.call.until or time.time()
        self.write({"hangup": True})
        self.hung_up = True

    async def pause(self, for_s, before_waking=lambda: None):
        start = time.time()
        self.process.send_signal(signal.SIGSTOP)
        await asyncio.sleep(for_s)
        before_waking()
        self.process.send_signal(signal.SIGCONT)
        self.call.away.append((start, time.time()))

    async def kill(self, how=signal.SIGKILL):
        self.died = time.time()
        self.process.send_signal(how)
        await self.life

    def revive(self, state=True):
        self.call.away.append((self.died, time.time()))
        self.start(state)

    def switch_window(self):
        """Lives with the default window, which fall behind a burst, alternate with lives that ask for a wider one."""
        self.flags = [] if self.flags == WINDOW else WINDOW

    def credential(self, **changes):
        """Its credential, after making these changes to it."""
        file = Path(f"{self.path}.json")
        credential = json.loads(file.read_text()) | changes
        file.write_text(json.dumps(credential))
        return credential

    def know_only(self, *relays):
        edges = [edge for edge in self.credential()["edges"] if edge["name"] in relays]
        assert edges, f"{self.name} was not given {relays}"
        self.credential(edges=edges)

    def saw(self, *names):
        return [event for event in self.events if event["event"] in names]

    def acked(self):
        return max([e["seq"] for e in self.saw("acked")] + [e["acked"] for e in self.saw("resumed")], default=0)

    def video_due(self):
        """How many packets this tick may have, at just under the rate that the party was last told."""
        count, self.credit = divmod(self.credit + self.kbps / 1500 * VIDEO_PER_TICK, 1)
        return int(count)

    def route(self):
        return self.saw("admitted", "route")[-1]


class Call:
    numbers = itertools.count(1)

    def __init__(self, world, story, sites, video, says_per_s):
        self.world, self.number, self.says_per_s = world, next(self.numbers), says_per_s
        self.name, self.program, self.sites = f"{story}-{self.number}", world.program, sites
        self.parties = self.a, self.b = [Party(self, index, [AUDIO, VIDEO][: 1 + video]) for index in (0, 1)]
        self.a.peer, self.b.peer = self.b, self.a
        self.joined = None  # When the later party first started.
        self.since = self.until = None  # From when both were admitted, until the first hang-up.
        self.away = []  # Spans in which we had stopped a party ourselves.
        self.overdue = []  # The parties that had not ended `ENDS_S` after we hung up.
        self.overdrive = 1  # How many times its token's rate it sends.
        self.follows_rate = False  # Whether its video heeds the `rate` event.
        self.about = ""  # Further promises that its recovery puts to the test.
        self.media_due = True  # False if its parties are never there together.

    def __getstate__(self):
        return vars(self) | {"world": None}

    def streams(self):
        return self.a.streams + self.b.streams

    def refused(self):
        return any(party.saw("refused") for party in self.parties)

    async def end(self, patience_s=75):
        """Hangs up, and waits for both processes; 60 s is the longest that one should linger."""
        started = [party for party in self.parties if party.process]
        for party in started:
            party.hang_up()
        await until(lambda: all(party.life.done() for party in started), min(patience_s, ENDS_S))
        self.overdue = [party.name for party in started if not party.life.done()]
        await until(lambda: all(party.life.done() for party in started), patience_s - ENDS_S)
        for party in started:
            party.process.kill()
            await party.life


class LoadGenerator:
    """Feeds every call, and times itself, so that its own stalls can be told from the system's."""

    def __init__(self, world, random):
        self.world, self.random, self.calls = world, random, []
        self.others = []  # Calls of other kinds, which feed, end and judge themselves.
        self.programs = []  # If there are any, each new call's parties run one of these, and not the world's.
        self.stalls = []  # Spans in which we were over a tick late.
        (world.folder / "calls").mkdir()
        self.pump = asyncio.create_task(self.feed())

    async def book(self, story, source, target, video=False, says_per_s=2, minting=(), about="", follows_rate=False):
        """A call with credentials, that nobody has joined yet."""
        call = Call(self.world, story, (source, target), video, says_per_s)
        call.about, call.follows_rate = about, follows_rate
        if self.programs:
            call.program = self.random.choice(self.programs)
        files = [f"{party.path}.json" for party in call.parties]
        await self.world.mint("--from", source, "--to", target, *["--video"] * video, *minting, *files)
        self.calls.append(call)
        return call

    async def place(self, *booking, state=False, **options):
        call = await self.book(*booking, **options)
        for party in call.parties:
            party.start(state)
        await until(lambda: call.since or call.refused(), 15)
        return call

    def forget(self, call):
        self.calls.remove(call)
        for stream in call.streams():
            stream.close()

    async def withdraw(self, call):
        """Ends a call to which the usual promises don't apply, so that its story can judge it."""
        await call.end()
        self.forget(call)
        self.save(call)

    def save(self, call):
        """Keeps what a call's parties printed, for whoever must find out what went wrong."""
        for party in call.parties:
            with open(f"{party.path}.events", "w") as file:
                file.writelines(json.dumps(event)[:300] + "\n" for event in party.events)

    async def feed(self):
        due = time.time()
        for tick in itertools.count():
            await asyncio.sleep(due - time.time())
            if time.time() > due + TICK_S:
                self.stalls.append((due, time.time()))
                due = time.time()
            due += TICK_S
            for call in self.calls:
                self.feed_call(call, tick)
            for other in self.others:
                other.feed(tick)

    def feed_call(self, call, tick):
        if not call.since and all(party.saw("admitted") for party in call.parties):
            call.since = time.time()
        for party in call.parties:
            party.write()
            if not party.hung_up and self.random.random() < call.says_per_s * TICK_S:
                party.say(self.random.choice([0] * 17 + [200, 1200, 5000]))
            for stream, count in zip(party.streams, (1, party.video_due() if call.follows_rate else VIDEO_PER_TICK)):
                for _ in range(count * call.overdrive if call.since and not call.until else 0):
                    stream.send()
                if (tick + call.number) % 5 == 0:
                    stream.hear()


async def until(condition, patience_s):
    deadline = time.time() + patience_s
    while not condition() and time.time() < deadline:
        await asyncio.sleep(0.02)
    return bool(condition())
