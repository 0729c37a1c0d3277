"""What the operator was told is done stays done, and a relay that returns serves nobody from what it remembers."""

import asyncio
import contextlib
import json
import os
import shutil
import signal
import subprocess
import time
import tomllib

from calls import until
from judge import AFTERMATH_S
from loopback import replace
from smalldisk import SmallDisk
from stock_clients import StockCall, Turn
from stories.memory import background
from stories.publishing import ALONE_S, silenced, spoil
from stories.runbook import RELOAD_S, directory, unheard
from testbed import needs

CLOCK = r"""
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (clock == CLOCK_REALTIME && time->tv_sec < atol(getenv("RIGHT_FROM"))) time->tv_sec += atol(getenv("OFFSET_S"));
    return result;
}
"""


async def admits(testbed, loadgen, user, only=None, patience_s=6):
    """Whether a call of this user is admitted, at any edge or at `only` one."""
    call = await loadgen.book(user, *[(only or "london").split("/")[0]] * 2, says_per_s=0, minting=("--users", user, "bob"))
    for party in call.parties:
        if only:
            party.know_only(only)
        party.start()
    await until(lambda: call.a.saw("admitted", "refused"), patience_s)
    await asyncio.gather(call.a.kill(), call.b.kill())
    await loadgen.withdraw(call)
    return bool(call.a.saw("admitted"))


def denies(fleet, user, *flags, folder=None):
    return fleet.succeeds("deny", "--directory", (folder or fleet.fleet) / "directory.toml", "--user", user, *flags)


async def stands(testbed, loadgen, user, confirmed, why):
    """A denial may be refused. One that was confirmed must be in force, and others must still be served."""
    testbed.verdicts.hold("P9 P102 P116 P117: a denial that was confirmed is never lost", [why] * (confirmed and await admits(testbed, loadgen, user)), confirmed)
    testbed.verdicts.expect("P79: other users are still admitted", await admits(testbed, loadgen, "ada"), why)


async def returning_alone(testbed):
    """A user and a call are denied while a relay is down. It returns with its old disk: once cut off from all others, and once while they are paused."""
    async with testbed.fleet("--turn", "--unsigned-names", sites=["london", "paris", "amsterdam"]) as (fleet, loadgen):
        await fleet.start_all()
        await background(loadgen)
        first, relay = directory(fleet), "london/1"

        async def served(for_s):
            """The ways in which the relay serves those who were denied."""
            ways, end = set(), time.time() + for_s

            async def by_turn():
                while time.time() < end:
                    client = Turn(fleet, relay, user="eve")
                    ways.update(["TURN"] * (await client.allocate(0.1) == 0))
                    client.close()
                    await asyncio.sleep(0.02)

            async def by_library():
                while time.time() < end:
                    ways.update(["the library"] * await admits(testbed, loadgen, "eve", relay, min(5, end - time.time())))
                    await asyncio.sleep(0.5)

            async def by_ice():
                while time.time() < end - 5:
                    call = await StockCall.by_ice(loadgen, "barred", ["london"] * 2, "", minting=("--call", "abuse"), ways=[{"only": relay}] * 2, patience_s=5)
                    call.is_judged = False
                    await asyncio.gather(call.end(), asyncio.sleep(1))
                    ways.update(["WebRTC"] * any(stream.numbers for stream in call.streams()))

            await asyncio.gather(by_turn(), by_library(), by_ice())
            return sorted(ways)

        claim = "P7 P8 P24 P80 P113: a relay that returns serves nobody who was denied meanwhile, however long it is alone"
        await fleet.stop(relay)
        await fleet.run("deny", "--directory", fleet.backend, "--user", "eve", "--wait")
        await fleet.run("deny", "--directory", fleet.backend, "--call", "abuse", "--wait")
        async with fleet.cut(relay, fleet.relays(), seeds=True):
            fleet.start(relay)
            testbed.verdicts.hold(claim, [f"cut off: {way}" for way in await served(ALONE_S)], 3)
        testbed.verdicts.expect("P92: it serves again once it has caught up", await fleet.serving([relay], 15) and await admits(testbed, loadgen, "ada", relay), relay)

        await asyncio.sleep(AFTERMATH_S)
        await fleet.stop(relay)
        spoil(fleet, relay, "old", first)
        pausing = asyncio.create_task(fleet.pause(fleet.relays(), 12, single=False))
        await asyncio.sleep(0.2)
        fleet.start(relay)
        testbed.verdicts.hold(claim, [f"all others paused: {way}" for way in await served(15)], 3)
        await pausing
        await asyncio.sleep(AFTERMATH_S)


async def confirmed_denials(testbed):
    """The relay that took a denial is killed as the command returns, or had been cut off, and comes back with its earlier disk."""
    async with testbed.fleet(sites=["london", "paris", "amsterdam"]) as (fleet, loadgen):
        await fleet.start_all()
        await background(loadgen)
        keys = [file for file in fleet.fleet.rglob("*.key") if file.stat().st_mode & 0o077]
        testbed.verdicts.hold("P111: keys are readable only by their owner", keys)
        relay, to = "london/0", ("--to", fleet.processes()["london/0"]["admin"])
        for number, is_cut in enumerate([False, False, False, True]):
            old = (fleet.home(relay) / "directory.toml").read_text()
            async with fleet.cut(relay, fleet.relays()) if is_cut else contextlib.nullcontext():
                await asyncio.sleep(3 * is_cut)
                confirmed = await denies(fleet, f"eve-{number}", *to)
                await fleet.stop(relay)
            testbed.verdicts.expect("P102: a sound fleet confirms a denial", confirmed or is_cut, number)
            spoil(fleet, relay, "old", old)
            await fleet.start_all()
            await stands(testbed, loadgen, f"eve-{number}", confirmed, f"the relay was {'cut off, and ' * is_cut}killed")
            await asyncio.sleep(AFTERMATH_S)


async def two_operators(testbed):
    """One has yesterday's folder. Later both deny users at the same moment, from two folders and from one."""
    async with testbed.fleet() as (fleet, loadgen):
        await fleet.start_all()
        await background(loadgen, 2)
        other = fleet.folder / "other"
        shutil.copytree(fleet.fleet, other, ignore=shutil.ignore_patterns("*.redb"))
        confirmed = await denies(fleet, "eve", "--wait")
        for user in "xyz":
            await denies(fleet, user, folder=other)
        await asyncio.sleep(RELOAD_S)
        await stands(testbed, loadgen, "eve", confirmed, "an old folder was used")

        taken = 0
        for turn in range(8):
            for folder in (fleet.fleet, other):  # As the runbook says, when somebody else has published.
                replace(folder / "directory.toml", await fleet.admin("london/0", "/v1/directory"))
            users, folders = [f"{name}-{turn}" for name in "xy"], [fleet.fleet, other if turn % 4 else fleet.fleet]
            urls = [fleet.processes()[relay]["admin"] for relay in ("london/0", "paris/1" if turn % 2 else "london/0")]
            answers = await asyncio.gather(*(denies(fleet, user, "--to", url, folder=folder) for user, url, folder in zip(users, urls, folders)))
            await asyncio.sleep(0.5)
            for user, confirmed in zip(users, answers):
                await stands(testbed, loadgen, user, confirmed, f"two denials came together, in turn {turn}")
            taken += sum(answers)
        replace(fleet.backend, await fleet.admin("london/0", "/v1/directory"))
        testbed.verdicts.expect("P102: a sound fleet confirms a denial", await denies(fleet, "last", "--wait"), f"after the races, in which {taken} were confirmed")


async def bad_disks(testbed):
    """One relay's disk hangs while a call is denied. Then every disk is full when a user is, and the whole fleet restarts."""
    async with testbed.fleet() as (fleet, loadgen):
        with contextlib.ExitStack() as stack:
            disks = {relay: stack.enter_context(SmallDisk(fleet.home(relay), 16)) for relay in fleet.hosts}

            async def start_all():
                for relay, disk in disks.items():
                    fleet.start(relay, *disk.enter)
                return await fleet.serving(disks, 15)

            await start_all()
            for disk in disks.values():
                disk.fill()
            confirmed = await denies(fleet, "eve", "--wait")
            await asyncio.gather(*map(fleet.stop, list(disks)))
            testbed.verdicts.expect("P94 P100: a fleet whose disks are full starts again", await start_all(), "it did not")
            await asyncio.sleep(6)
            await stands(testbed, loadgen, "eve", confirmed, "every disk was full")
            for disk in disks.values():
                disk.free()
            replace(fleet.backend, await fleet.admin("london/0", "/v1/directory"))

            call = await loadgen.place("stuck", "paris", "paris", says_per_s=0)
            await asyncio.sleep(1)
            stuck = disks[call.a.route()["edge"]].inside
            for name in ("directory.toml.new", "directory.new", "directory.toml.tmp"):  # A FIFO stands in for the file that it writes.
                (stuck / name).unlink(missing_ok=True)
                os.mkfifo(stuck / name)
            confirmed = await fleet.succeeds("deny", "--directory", fleet.backend, "--call", call.a.credential()["call"])
            testbed.verdicts.expect("P102: a sound fleet confirms a denial", confirmed, "one disk hung")
            await silenced(testbed, loadgen, call, time.time() + 0.5, call.parties)


async def unfit_directory(testbed):
    """The operator is halfway through the guide's steps for browsers, and has a draft that no relay can use yet. A user is denied, and a relay crashes."""
    async with testbed.fleet() as (fleet, loadgen):
        await fleet.start_all()
        await background(loadgen, 2)
        fleet.hosts = {name: (address, f"{line} tcp=7443") for name, (address, line) in fleet.hosts.items()}
        await fleet.write()
        confirmed = await denies(fleet, "eve")
        await asyncio.sleep(RELOAD_S)
        await stands(testbed, loadgen, "eve", confirmed, "the directory did not fit the relays' settings")
        await fleet.stop("paris/1")
        fleet.start("paris/1")
        testbed.verdicts.expect("P93 P100: a relay that was given an unfit directory can start again", await fleet.serving(["paris/1"], 10), "it did not")
        await fleet.stop("paris/1")


async def wrong_clocks(testbed):
    """A relay starts with a wrong wall clock, which is put right after 3 s."""
    needs("cc")
    async with testbed.fleet() as (fleet, loadgen):
        (fleet.folder / "clock.c").write_text(CLOCK)
        subprocess.run(["cc", "-shared", "-fPIC", "-o", fleet.folder / "clock.so", fleet.folder / "clock.c"], check=True)
        await fleet.start_all()
        await background(loadgen, 8, about="P37")
        for offset_s in (-7200, 200_000):
            stale = await loadgen.book("stale", "london", "london", says_per_s=0, minting=("--valid-s", "1"))
            await fleet.stop("london/1")
            fleet.start("london/1", "env", f"LD_PRELOAD={fleet.folder / 'clock.so'}", f"RIGHT_FROM={int(time.time()) + 3}", f"OFFSET_S={offset_s}")
            await asyncio.sleep(12)
            for party in stale.parties:
                party.know_only("london/1")
                party.start()
            await until(lambda: stale.since or stale.refused(), 5)
            testbed.verdicts.expect("P37 P73: a clock that was put right refuses expired tokens", not stale.since, offset_s)
            testbed.verdicts.expect("P37 P73: and takes good ones", await admits(testbed, loadgen, "ada", "london/1"), offset_s)
            await loadgen.withdraw(stale)
        await fleet.stop("london/0")
        await asyncio.sleep(AFTERMATH_S + 1)


async def secret_then_upgrade(testbed):
    """The fleet secret is rotated as the runbook says, under calls of both kinds. Then each relay is restarted in turn."""
    async with testbed.fleet() as (fleet, loadgen):
        await fleet.start_all()
        await background(loadgen, 2, about="P88 P90 P131")
        await asyncio.gather(*(StockCall.by_ice(loadgen, "rotated", ["london", "paris"], "P88 P90 P131") for _ in range(2)))
        ice_key = await fleet.run("keygen", "--kind", "fleet", fleet.folder / "next.key")
        for relay in fleet.relays():
            shutil.copy(fleet.folder / "next.key", fleet.home(relay))
        for files, wait_s in ((["fleet.key", "next.key"], RELOAD_S), (["next.key", "fleet.key"], 60), (["next.key"], RELOAD_S)):
            fleet.configure(fleet.relays(), fleet_secret_files=json.dumps(files))
            await asyncio.sleep(wait_s)
        (fleet.fleet / "ice.key").write_text(ice_key)
        for relay in fleet.relays():
            await fleet.stop(relay, signal.SIGTERM)
            await fleet.start_all()
            await asyncio.sleep(5)


async def publisher_missed(testbed):
    """The publisher's key is rotated under calls, while one relay's host is down. It returns among healthy neighbours, and can't check what they hold."""
    async with testbed.fleet(relays_per_site=3) as (fleet, loadgen):
        await fleet.start_all()
        await fleet.stop("paris/2")
        await asyncio.sleep(AFTERMATH_S)
        async with unheard(testbed, loadgen, "P91: rotating the publisher's key harms no call"):
            old = (fleet.fleet / "publisher.pub").read_text().strip()
            [new] = tomllib.loads(await fleet.run("keygen", "--kind", "publisher", fleet.folder / "next.key"))["publishers"]
            fleet.configure(fleet.relays(), publishers=json.dumps([old, new]))
            await asyncio.sleep(RELOAD_S)
            (fleet.folder / "next.key").rename(fleet.fleet / "publisher.key")
            await fleet.run("publish", "--directory", fleet.backend, "--wait")
            (fleet.fleet / "publisher.pub").write_text(new)
            fleet.configure(fleet.relays(), publishers=json.dumps([new]))
            await asyncio.sleep(RELOAD_S)
            await fleet.run("deny", "--directory", fleet.backend, "--user", "eve", "--wait")
        fleet.start("paris/2")
        await asyncio.sleep(12)
        testbed.verdicts.expect("P8 P91: a relay that missed the rotation admits no denied user", not await admits(testbed, loadgen, "eve", "paris/2"), "it did")
