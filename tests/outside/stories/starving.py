"""A relay is given less and less processor time, until its calls feel it."""

import asyncio
import ctypes
import multiprocessing
import os
import signal
import statistics
import time
from pathlib import Path

from calls import until
from judge import AFTERMATH_S, LATE_S
from media import AUDIO, VIDEO
from stories.shedding import delivered
from world import Fault

PTRACE_SEIZE, PTRACE_INTERRUPT = 0x4206, 0x4207
PERIOD_S = 0.005  # Short enough that the relay looks slow, and not stalled.
CALLS, FIRST_SHARE, STEP, STEP_S = 16, 0.08, 0.88, 1.5


def throttle(pid, share):
    """Lets a process run for only `share` of each period, until that is 1."""
    if len(cores := sorted(os.sched_getaffinity(0))) > 1:  # On our core it would push us aside as it woke, and run on.
        os.sched_setaffinity(0, cores[:1])
        for thread in os.listdir(f"/proc/{pid}/task"):
            os.sched_setaffinity(int(thread), cores[1:])
    while share.value < 1:
        os.kill(pid, signal.SIGSTOP)
        time.sleep(PERIOD_S * (1 - share.value))
        os.kill(pid, signal.SIGCONT)
        awake = time.time() + PERIOD_S * share.value
        while time.time() < awake:
            pass


async def place(loadgen):
    """A call whose party A knows only London's one relay. Else it would just leave for Paris."""
    call = await loadgen.book("starved", "london", "paris", video=True)
    call.a.credential(edges=call.a.credential()["edges"][:1])
    call.a.start(), call.b.start()
    await until(lambda: call.since or call.refused(), 3)
    return call


async def starved(testbed):
    async with testbed.fleet(relays_per_site=1) as (fleet, loadgen):
        await fleet.start_all()
        calls = [await place(loadgen) for _ in range(CALLS)]

        def lately(medium, for_s):
            end = time.time() - LATE_S - 0.1
            return statistics.mean(delivered(call, medium, end - for_s, end) for call in calls)

        processes, start = multiprocessing.get_context("spawn"), time.time()
        share = processes.Value("d", FIRST_SHARE, lock=False)
        brake = processes.Process(target=throttle, args=(fleet.processes()["london/0"]["pid"], share), daemon=True)
        await asyncio.to_thread(brake.start)
        await asyncio.sleep(STEP_S)
        while lately(VIDEO, 1) > 0.97 and share.value > FIRST_SHARE / 20:
            share.value *= STEP
            await asyncio.sleep(STEP_S)
        late, _ = await asyncio.gather(place(loadgen), asyncio.sleep(3))
        audio, video, share.value = lately(AUDIO, 4), lately(VIDEO, 4), 1
        await asyncio.to_thread(brake.join)
        fleet.note(Fault("london/0 was starved, and its callers had no other", start, time.time(), True, too_thin=True, starves=True))
        testbed.verdicts.expect("P50: a starved relay drops video before audio", 1 - audio < (1 - video) / 5, f"audio {audio}, video {video}")
        testbed.verdicts.expect("P11 P50: a starved relay refuses new calls", late.refused(), late.a.events[:1])
        testbed.verdicts.figures["audio delivered by a starved relay, %"].append(audio * 100)
        testbed.verdicts.figures["video delivered by a starved relay, %"].append(video * 100)
        await asyncio.sleep(AFTERMATH_S + 2)
        testbed.verdicts.expect("P50: its video comes back with its processor time", lately(VIDEO, 1) > 0.99, lately(VIDEO, 1))


def hold_still(thread, for_s):
    """Stops one thread, as a debugger would, until this process ends."""
    libc = ctypes.CDLL(None)
    libc.ptrace(PTRACE_SEIZE, thread, 0, 0), libc.ptrace(PTRACE_INTERRUPT, thread, 0, 0)
    time.sleep(for_s)


async def stuck_threads(testbed):
    """One relay's lane stops turning, and then that of another, which serves TURN too."""
    async with testbed.fleet("--turn", "--unsigned-names") as (fleet, loadgen):
        await fleet.start_all()
        for _ in range(4):
            await loadgen.place("stuck", "london", "paris", about="P127")
        for relay, name in (("london/0", "lane-0"), ("paris/0", "lane-0")):
            process = fleet.running[relay]
            thread = next(int(task.name) for task in Path(f"/proc/{process.pid}/task").iterdir() if (task / "comm").read_text().strip() == name)
            testbed.verdicts.expect("P127: a sound relay passes `/healthz`", await fleet.admin(relay, "/healthz") is not None, relay)
            holder = multiprocessing.get_context("spawn").Process(target=hold_still, args=(thread, 20))
            fleet.note(Fault(f"{relay}'s {name} is stuck", time.time(), time.time() + 22, True))
            await asyncio.to_thread(holder.start)
            await asyncio.sleep(10)
            testbed.verdicts.expect("P127: a relay with a stuck thread fails `/healthz`", await fleet.admin(relay, "/healthz") is None, name)
            await asyncio.to_thread(holder.join)
            testbed.verdicts.expect("P127: and exits with 2", await until(lambda: process.poll() == 2, 1), f"{name}: {process.poll()}")
            await fleet.stop(relay)
            await fleet.start_all()
            await asyncio.sleep(AFTERMATH_S)
