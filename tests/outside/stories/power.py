"""Promise 3 when a party's machine loses power, and its state file has only what was synced. This needs root."""

import asyncio
import subprocess
import tempfile
from pathlib import Path

from calls import until
from judge import judge_control
from smalldisk import ImageDisk, OnDisk, move_in
from world import Skipped

CUTS = 12


def highest(party, event):
    return max((seen["seq"] for seen in party.saw(event)), default=0)


async def cut_again_and_again(testbed, loadgen):
    call = await loadgen.book("power", "london", "paris", says_per_s=25)
    a, b = call.parties
    folder = move_in(a)
    b.start()
    for cut in range(CUTS + 1):
        with await asyncio.to_thread(ImageDisk, folder, folder.with_suffix(".image")) as disk:
            a.reader, heard, receipted = OnDisk(disk), highest(b, "control"), highest(b, "delivered")
            a.revive() if cut else a.start(state=True)
            await until(lambda: a.listening and call.since, 5)
            if cut:
                resumed = a.saw("resumed")[-1]
                testbed.verdicts.expect("P21: a power cut forgets nothing that was sent or receipted", resumed["life"] == cut
                                      and resumed["sent"] >= heard and resumed["received"] >= receipted, f"{resumed}; {heard}, {receipted}")
                again = [event for event in a.saw("control") if event["life"] < cut and event["seq"] > resumed["received"]]
                testbed.verdicts.figures["messages printed again after a power cut"].append(len(again))
                a.events = [event for event in a.events if event not in again]  # As the page on clients allows.
            await asyncio.sleep(testbed.dice.choice([0.05, 0.3, 1]))
            if cut < CUTS:
                await a.kill()
                await asyncio.to_thread(disk.lose_power)
            else:
                await loadgen.withdraw(call)
    judge_control(a, b, testbed.verdicts)
    judge_control(b, a, testbed.verdicts)


async def power_cuts(testbed):
    with tempfile.TemporaryDirectory() as folder:
        try:
            (Path(folder) / "disk").mkdir()
            with ImageDisk(Path(folder) / "disk", Path(folder) / "image"):
                pass
        except (RuntimeError, OSError, subprocess.CalledProcessError):
            raise Skipped("it needs root, and a loop device") from None
    async with testbed.world(sites=["london", "paris"], relays_per_site=2) as (_, loadgen):
        await asyncio.gather(*(cut_again_and_again(testbed, loadgen) for _ in range(4)))
