"""The promises through the C interface, and so through the Rust library that it wraps."""

import asyncio
import os
import subprocess
from pathlib import Path

from calls import until
from conversation import A, B, Conversation
from stories.runbook import crash
from world import Skipped

PARTY = Path(__file__).parents[1] / "c_party.py"


async def restarts(testbed, loadgen, state):
    """Each party is killed in turn, while the other talks."""
    it = await Conversation.book(testbed, loadgen, f"in-c-{state}", "P65")
    it.call.program = PARTY
    lives = list(await it.join_both((state, state)))
    for side in (A, B, B, A):
        await asyncio.gather(*(it.talk(life, 5, 2000) for life in lives))
        await lives[side].kill()
        await it.talk(lives[1 - side], 3)
        lives[side] = await it.join(side, state)
    await asyncio.gather(*(it.talk(life, 1) for life in lives))
    await asyncio.gather(*map(it.collect, lives))


async def c_library(testbed):
    if not (library := testbed.program.with_name("libmeshline_ffi.so")).exists():
        raise Skipped("it needs `cargo build --release -p meshline-ffi`")
    os.environ["OUTSIDE_LIBRARY"] = str(library)
    async with testbed.fleet(stores=3) as (fleet, loadgen):
        await fleet.start_all()
        for video in (False, False, True):
            call = await loadgen.book("in-c", "london", "paris", video=video, says_per_s=5, about="P65")
            call.program = PARTY
            call.a.start(), call.b.start()
            testbed.verdicts.expect("P65: the C library is admitted", await until(lambda: call.since, 5), call.a.events)

        async def crashes():
            for relay in fleet.relays():
                await crash(fleet, relay)
                await asyncio.sleep(2)

        await asyncio.gather(crashes(), restarts(testbed, loadgen, True), restarts(testbed, loadgen, False))
        loadgen.forget(unused := await loadgen.book("misused", "london", "paris"))
        done = await asyncio.to_thread(subprocess.run, [PARTY, "misuse", f"{unused.a.path}.json"], capture_output=True, text=True)
        testbed.verdicts.expect("P65: the C interface rejects misuse", not done.returncode, f"{done.returncode} {done.stderr}")
