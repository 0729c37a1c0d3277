"""Promise 3 when a store node returns with a damaged disk, or with one from an earlier incarnation of the cell."""

import asyncio
import contextlib
import os
import shutil
import time

from host import copy
from stories.messages import collect, come_and_go, leave_messages
from world import Fault

DATABASE = "member/snap/db"  # The one in use. For some seconds after a recovery there is another in `aside`.


def overwrite(file, at, content):
    with open(file, "r+b") as opened:
        opened.seek(at)
        opened.write(content)


def newest_log(disk):
    return max(disk.rglob("*.wal"))


def written(file):
    """How much of a file is in use: etcd allocates ahead."""
    with open(file, "rb") as opened:
        return len(opened.read(1 << 23).rstrip(b"\0"))


def garble_log(disk, dice):
    overwrite(newest_log(disk), written(newest_log(disk)) // 2, dice.randbytes(64))


def cut_log(disk, _):
    os.truncate(newest_log(disk), written(newest_log(disk)) // 2)


def garble_database(disk, dice):
    database = disk / DATABASE
    overwrite(database, 8192, dice.randbytes(written(database) - 8192))  # All but its two headers.


def rot_fragments(disk, _):
    """Flips a bit in the middle of each stored piece of a long message, which is the only thing there that looks random."""
    database = disk / DATABASE
    content = database.read_bytes()
    sealed = [at for at in range(256, len(content), 512) if len(set(content[at - 256 : at + 256])) > 212 and len(set(content[at - 32 : at + 32])) > 54]
    assert sealed, "no fragments were found"
    for at in sealed:
        overwrite(database, at, bytes([content[at] ^ 1]))


def lose_database(disk, _):
    database = disk / DATABASE
    database.unlink()


async def strike(testbed, fleet, loadgen, spoil, together):
    """Spoils the disk of the node that proxies ask first, while it is down alone or `together` with the others."""
    calls = await asyncio.gather(*(leave_messages(testbed, loadgen) for _ in range(3)))
    victim, down = fleet.stores[0], fleet.stores[: 3 if together else 1]
    what = f"{spoil.__name__}, with {len(down)} down"
    for call in calls:
        call.a.name += f" ({what})"
    await asyncio.sleep(0.3)  # For etcd to write the fragments from its log to its database.
    await asyncio.gather(*map(fleet.stop, down))
    await asyncio.to_thread(spoil, fleet.home(victim) / "data", testbed.dice)
    fleet.note(Fault(what, time.time(), time.time(), True))
    for name in down:
        fleet.start(name)
    back = await fleet.serving(fleet.stores)
    testbed.verdicts.expect("P67: a cell with one bad disk returns with no help", back, what)
    if not back and together:  # So that the story can go on.
        await fleet.stop(victim)
        shutil.rmtree(fleet.home(victim) / "data")
        fleet.start(victim)
        back = await fleet.serving(fleet.stores)
    testbed.verdicts.expect("P66 P67 P134: a cell recovers from one bad disk", back, what)
    await asyncio.gather(*map(collect, calls))


@contextlib.asynccontextmanager
async def under_load(testbed, loadgen):
    over = False
    restless = [asyncio.create_task(come_and_go(testbed, loadgen, lambda: over)) for _ in range(3)]
    yield
    over = True
    await asyncio.gather(*restless)


async def damaged_disks(testbed):
    async with testbed.fleet(stores=3) as (fleet, loadgen):
        await fleet.start_all()
        async with under_load(testbed, loadgen):
            for together in (False, True):
                for spoil in (garble_log, cut_log, garble_database, lose_database):
                    await strike(testbed, fleet, loadgen, spoil, together)


async def silent_rot(testbed):
    """Damage that etcd does not notice, on one disk of three."""
    async with testbed.fleet(stores=3) as (fleet, loadgen):
        await fleet.start_all()
        await strike(testbed, fleet, loadgen, rot_fragments, together=True)


async def another_history(testbed):
    """A cell loses all three disks and is founded again. Then a backup from before turns up, with a longer log than the new one."""
    async with testbed.fleet(stores=3) as (fleet, loadgen):
        await fleet.start_all()
        backup = fleet.home(fleet.stores[0]) / "backup"
        for _ in range(4):  # Each round of restarts raises the term.
            await asyncio.gather(*map(collect, await asyncio.gather(*(leave_messages(testbed, loadgen) for _ in range(8)))))
            await asyncio.gather(*map(fleet.stop, fleet.stores))
            await copy(fleet.home(fleet.stores[0]) / "data", backup)
            await fleet.start_all()

        await asyncio.gather(*map(fleet.stop, fleet.stores))
        for name in fleet.stores:
            shutil.rmtree(fleet.home(name) / "data")
            fleet.start(name)
        founded = await fleet.serving(fleet.stores[:1], 5)
        testbed.verdicts.expect("P9 P67: a cell that has served does not start again empty by itself", not founded, "it did")
        await asyncio.gather(*map(fleet.stop, fleet.stores))
        for name in fleet.stores:
            (fleet.home(name) / "served").unlink()
        await fleet.start_all()
        await fleet.renew()

        def restore_backup(disk, _):
            shutil.rmtree(disk)
            shutil.copytree(backup, disk)

        async with under_load(testbed, loadgen):
            for together in (False, True):
                await strike(testbed, fleet, loadgen, restore_backup, together)


async def restored(testbed):
    """A cell is put back to backups of all three disks. Then a later backup of the history that it left turns up."""
    async with testbed.fleet(stores=3) as (fleet, loadgen):

        async def back_up(to):
            await asyncio.gather(*map(collect, await asyncio.gather(*(leave_messages(testbed, loadgen) for _ in range(8)))))
            await asyncio.gather(*map(fleet.stop, fleet.stores))
            await asyncio.gather(*(copy(fleet.home(name) / "data", fleet.home(name) / to) for name in fleet.stores))

        def later_backup(disk, _):
            shutil.rmtree(disk)
            shutil.copytree(disk.with_name("later"), disk)

        for to in ("earlier", "later", "later", "later", "later"):
            await fleet.start_all()
            await back_up(to)
        await asyncio.gather(*(copy(fleet.home(name) / "earlier", fleet.home(name) / "data") for name in fleet.stores))
        await fleet.start_all()
        await fleet.renew()
        for together in (True, False):
            await strike(testbed, fleet, loadgen, later_backup, together)
