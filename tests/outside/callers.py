"""What a machine of callers does. Both parties of a call are on it, so one clock times everything that is judged."""

import asyncio
import gzip
import itertools
import pickle
import random
import resource
import subprocess
import traceback

from calls import Call, LoadGenerator
from judge import Verdicts
from testbed import Testbed
from stories.messages import collect, come_and_go, leave_messages
from timetable import END_AT, SURGE_AT, SURGE_ENDS_AT

VIDEO_EVERY, MEAN_LENGTH_S = 6, 20
SURGE = 40  # Video calls, from all machines together: 70 Mbit/s.
PATIENCE_S = 30  # For an acknowledgement: the timetable takes the store away for up to 14 s, and it must then recover.


class Fleet:
    """Stands where the lab does for a loadgen on one machine."""

    def __init__(self, plan, program, folder):
        self.plan, self.program, self.folder, self.sites = plan, str(program), folder, plan.sites

    async def mint(self, *words):
        command = [self.program, "mint", "--directory", self.plan.fleet / "directory.toml", *words]
        await asyncio.to_thread(subprocess.run, command, capture_output=True, check=True)


async def finish(loadgen, call, record):
    await call.end()
    loadgen.forget(call)
    record.append(call)


async def steady(testbed, loadgen, plan, _):
    """Calls that live through every fault."""
    for seat in range(plan.calls // 2):
        await loadgen.place("steady", *testbed.dice.choices(plan.sites, k=2), video=seat % VIDEO_EVERY == 1)
    await plan.wait_for(END_AT)


async def churn(testbed, loadgen, plan, record):
    """Calls that begin and end in the middle of faults."""

    async def sit(seat, dice):
        await asyncio.sleep(dice.uniform(0, 10))
        while plan.now() < END_AT:
            call = await loadgen.place("churn", *dice.choices(plan.sites, k=2), video=seat % VIDEO_EVERY == 1)
            await asyncio.sleep(min(dice.expovariate(1 / MEAN_LENGTH_S), END_AT - plan.now()) if call.since else 2)
            dice.choice(call.parties).hang_up()
            await asyncio.sleep(dice.uniform(0, 0.3))
            await finish(loadgen, call, record)

    await asyncio.gather(*(sit(seat, random.Random(testbed.dice.random())) for seat in range(plan.calls // 2)))


async def fragments(testbed, loadgen, plan, record):
    """At every moment the store holds the only copy of some messages. A tenth wait there until the end."""

    async def leave(at, wait_s):
        await plan.wait_for(at)
        call = await leave_messages(testbed, loadgen, PATIENCE_S)
        await plan.wait_for(min(plan.now() + wait_s, END_AT + at / END_AT * 5))
        await collect(call)
        await finish(loadgen, call, record)

    dice = testbed.dice
    moments = [at + dice.uniform(0, 2) for at in range(0, END_AT - 10, 2)]
    await asyncio.gather(*(leave(at, END_AT if dice.random() < 0.1 else dice.uniform(5, 30)) for at in moments))


async def restless(testbed, loadgen, plan, _):
    """Parties that are killed and resume, and parties that are stopped for about as long as a packet may live."""

    async def stutter():
        call = await loadgen.place("stutter", *testbed.dice.choices(plan.sites, k=2), says_per_s=5)
        while plan.now() < END_AT - 5:
            await asyncio.sleep(testbed.dice.uniform(1.5, 3))
            await testbed.dice.choice(call.parties).pause(testbed.dice.uniform(0.2, 0.6))
        await asyncio.sleep(2)

    await asyncio.gather(stutter(), *(come_and_go(testbed, loadgen, lambda: plan.now() > END_AT - 8) for _ in range(2)))


async def surge(testbed, loadgen, plan, _):
    await plan.wait_for(SURGE_AT - 3)
    calls = [await loadgen.book("surge", *plan.sites[:2], video=True) for _ in range(SURGE // len(plan.having("callers")))]
    await plan.wait_for(SURGE_AT)
    for call in calls:
        call.a.start(), call.b.start()
    await plan.wait_for(SURGE_ENDS_AT)
    await asyncio.gather(*(call.end() for call in calls))
    await plan.wait_for(SURGE_ENDS_AT + 8)  # A reservation lapses in 4.5 s.
    again = await loadgen.place("again", *plan.sites[:2], video=True)
    testbed.verdicts.expect("P41: room comes back when calls end", again.since, again.name)
    await asyncio.sleep(3)


STORIES = [steady, churn, fragments, restless, surge]


async def tell(plan, index, program, folder, story):
    testbed, record, errors = Testbed(program, folder, random.Random(f"{plan.seed} {index} {story.__name__}"), Verdicts()), [], []
    loadgen = LoadGenerator(Fleet(plan, program, folder), testbed.dice)
    await plan.wait_for(0)
    try:
        await story(testbed, loadgen, plan, record)
    except Exception:
        errors.append(f"{folder}: {traceback.format_exc()}")
    await asyncio.gather(*(finish(loadgen, call, record) for call in list(loadgen.calls)))
    testbed.verdicts.hold("own: each story ran to its end", errors)
    return record, loadgen.stalls, testbed.verdicts


def run(plan, index, program, data, out, story):
    """Each story has a process, and numbers for its calls that no other story on any machine has."""
    resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
    Call.numbers = itertools.count((index * 10 + STORIES.index(story)) * 10_000)
    folder = data / story.__name__
    folder.mkdir(parents=True)
    told = asyncio.run(tell(plan, index, program, folder, story))
    with open(out / f"{story.__name__}.log", "w") as log:
        log.writelines(f"{file.stem}: {line}" for file in sorted(folder.glob("calls/*.log")) for line in file.open())
    with gzip.open(out / f"{story.__name__}.part", "wb", compresslevel=4) as file:
        pickle.dump(told, file)
    (out / f"{story.__name__}.part").rename(out / f"{story.__name__}.record")
