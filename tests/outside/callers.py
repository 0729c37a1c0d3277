"""What a machine of callers does. Both parties of a call are on it, so one clock times everything that is judged."""

import asyncio
import gzip
import itertools
import pickle
import random
import resource
import subprocess
import traceback

from calls import Call, Crowd
from judge import Verdicts
from stage import Stage
from stories.messages import collect, come_and_go, leave_messages
from timetable import END_AT, SURGE_AT, SURGE_ENDS_AT

VIDEO_EVERY, MEAN_LENGTH_S = 6, 20
SURGE = 40  # Video calls, from all machines together: 70 Mbit/s.
PATIENCE_S = 30  # For an acknowledgement: the timetable takes the store away for up to 14 s, and it must then recover.


class Fleet:
    """Stands where the lab does for a crowd on one machine."""

    def __init__(self, plan, program, folder):
        self.plan, self.program, self.folder, self.sites = plan, str(program), folder, plan.sites

    async def mint(self, *words):
        command = [self.program, "mint", "--directory", self.plan.fleet / "directory.toml", *words]
        await asyncio.to_thread(subprocess.run, command, capture_output=True, check=True)


async def finish(crowd, call, record):
    await call.end()
    crowd.forget(call)
    record.append(call)


async def steady(stage, crowd, plan, _):
    """Calls that live through every fault."""
    for seat in range(plan.calls // 2):
        await crowd.place("steady", *stage.dice.choices(plan.sites, k=2), video=seat % VIDEO_EVERY == 1)
    await plan.wait_for(END_AT)


async def churn(stage, crowd, plan, record):
    """Calls that begin and end in the middle of faults."""

    async def sit(seat, dice):
        await asyncio.sleep(dice.uniform(0, 10))
        while plan.now() < END_AT:
            call = await crowd.place("churn", *dice.choices(plan.sites, k=2), video=seat % VIDEO_EVERY == 1)
            await asyncio.sleep(min(dice.expovariate(1 / MEAN_LENGTH_S), END_AT - plan.now()) if call.since else 2)
            dice.choice(call.parties).hang_up()
            await asyncio.sleep(dice.uniform(0, 0.3))
            await finish(crowd, call, record)

    await asyncio.gather(*(sit(seat, random.Random(stage.dice.random())) for seat in range(plan.calls // 2)))


async def letters(stage, crowd, plan, record):
    """At every moment the store holds the only copy of some messages. A tenth wait there until the end."""

    async def leave(at, wait_s):
        await plan.wait_for(at)
        call = await leave_messages(stage, crowd, PATIENCE_S)
        await plan.wait_for(min(plan.now() + wait_s, END_AT + at / END_AT * 5))
        await collect(call)
        await finish(crowd, call, record)

    dice = stage.dice
    moments = [at + dice.uniform(0, 2) for at in range(0, END_AT - 10, 2)]
    await asyncio.gather(*(leave(at, END_AT if dice.random() < 0.1 else dice.uniform(5, 30)) for at in moments))


async def restless(stage, crowd, plan, _):
    """Parties that are killed and resume, and parties that are stopped for about as long as a packet may live."""

    async def stutter():
        call = await crowd.place("stutter", *stage.dice.choices(plan.sites, k=2), says_per_s=5)
        while plan.now() < END_AT - 5:
            await asyncio.sleep(stage.dice.uniform(1.5, 3))
            await stage.dice.choice(call.parties).pause(stage.dice.uniform(0.2, 0.6))
        await asyncio.sleep(2)

    await asyncio.gather(stutter(), *(come_and_go(stage, crowd, lambda: plan.now() > END_AT - 8) for _ in range(2)))


async def surge(stage, crowd, plan, _):
    await plan.wait_for(SURGE_AT - 3)
    calls = [await crowd.book("surge", *plan.sites[:2], video=True) for _ in range(SURGE // len(plan.having("callers")))]
    await plan.wait_for(SURGE_AT)
    for call in calls:
        call.a.start(), call.b.start()
    await plan.wait_for(SURGE_ENDS_AT)
    await asyncio.gather(*(call.end() for call in calls))
    await plan.wait_for(SURGE_ENDS_AT + 8)  # A claim lapses in 4.5 s.
    again = await crowd.place("again", *plan.sites[:2], video=True)
    stage.verdicts.expect("4 room comes back when calls end", again.since, again.name)
    await asyncio.sleep(3)


STORIES = [steady, churn, letters, restless, surge]


async def tell(plan, index, program, folder, story):
    stage, record, errors = Stage(program, folder, random.Random(f"{plan.seed} {index} {story.__name__}"), Verdicts()), [], []
    crowd = Crowd(Fleet(plan, program, folder), stage.dice)
    await plan.wait_for(0)
    try:
        await story(stage, crowd, plan, record)
    except Exception:
        errors.append(f"{folder}: {traceback.format_exc()}")
    await asyncio.gather(*(finish(crowd, call, record) for call in list(crowd.calls)))
    stage.verdicts.hold("each story ran to its end", errors)
    return record, crowd.stalls, stage.verdicts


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
