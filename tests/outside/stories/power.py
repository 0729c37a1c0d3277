"""Promise 3 and the directory when machines lose power, and their disks have only what was synced. This needs root."""

import asyncio
import subprocess
import tempfile
import time
from pathlib import Path

from calls import until
from conversation import A, Conversation
from judge import AFTERMATH_S, judge_control
from smalldisk import ImageDisk, OnDisk, move_in
from stories.memory import background, fetch
from stories.operators import denies, stands
from world import Fault, Skipped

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


def needs_loop_devices():
    with tempfile.TemporaryDirectory() as folder:
        try:
            (Path(folder) / "disk").mkdir()
            with ImageDisk(Path(folder) / "disk", Path(folder) / "image"):
                pass
        except (RuntimeError, OSError, subprocess.CalledProcessError):
            raise Skipped("it needs root, and a loop device") from None


async def power_cuts(testbed):
    needs_loop_devices()
    async with testbed.world(sites=["london", "paris"], relays_per_site=2) as (_, loadgen):
        await asyncio.gather(*(cut_again_and_again(testbed, loadgen) for _ in range(4)))


async def blackouts(testbed):
    """Stores and relays lose power, singly and all together, while messages are being acknowledged, and just as a denial is confirmed."""
    needs_loop_devices()
    async with testbed.fleet(stores=3) as (fleet, loadgen):
        disks, dice = {}, testbed.dice

        def plug_in(name):
            is_new = not (image := fleet.home(name).with_suffix(".image")).exists()
            disks[name] = ImageDisk(fleet.home(name), image, 512 if name in fleet.stores else 16)
            if is_new:  # From now on the disk has these files, and nothing is copied onto it.
                subprocess.run([*disks[name].enter, "sync", "-f", fleet.home(name)], check=True)
                subprocess.run(["find", fleet.home(name), "-mindepth", "1", "-delete"], check=True)

        def unplug(name):
            with disks.pop(name) as disk:
                disk.lose_power()

        async def start(names):
            await asyncio.gather(*(asyncio.to_thread(plug_in, name) for name in names))
            for name in names:
                fleet.start(name, *disks[name].enter)
            testbed.verdicts.expect("P67 P94: machines come back from a power cut with no help", await fleet.serving(fleet.hosts, 40), names)

        async def chatter(it, life):
            while life.running():
                it.say(life, dice.choice([0, 0, 1500]))
                await asyncio.sleep(0.02)

        await start(list(fleet.hosts))
        relays, talks = [name for name in fleet.hosts if name not in fleet.stores], []
        await background(loadgen, 2, about="P109")
        for turn, names in enumerate([[dice.choice(fleet.stores)], fleet.stores, [dice.choice(relays)], list(fleet.hosts), dice.sample(fleet.stores, 2), list(fleet.hosts)]):
            talks += [await Conversation.book(testbed, loadgen, "blackout", "P9 P66") for _ in range(3)]
            lives = [await it.join(A, True) for it in talks[-3:]]
            await asyncio.gather(*(it.talk(life, 1) for it, life in zip(talks[-3:], lives)))
            talking = asyncio.gather(*map(chatter, talks[-3:], lives))
            await asyncio.sleep(dice.uniform(0.5, 1.5))
            confirmed, since = await denies(fleet, f"eve-{turn}"), time.time()
            await asyncio.gather(*map(fleet.stop, names))
            await asyncio.gather(*(life.kill() for life in lives), talking, *(asyncio.to_thread(unplug, name) for name in names))
            await start(names)
            if len(names) == len(fleet.hosts):
                await fleet.renew()
            fleet.note(Fault(f"{' '.join(names)} lost power", since, time.time(), single=len(set(names) & set(relays)) < 2))
            await asyncio.sleep(AFTERMATH_S)
            testbed.verdicts.expect("P102: a sound fleet confirms a denial", confirmed, turn)
            await stands(testbed, loadgen, f"eve-{turn}", confirmed, f"{names} lost power")
        await fetch(talks)
        await asyncio.gather(*(call.end() for call in loadgen.calls))
    for disk in disks.values():
        with disk:
            disk.image.unlink()
