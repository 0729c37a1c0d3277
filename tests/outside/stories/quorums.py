"""Majorities of relays: who may confirm a change, who may start, and who may admit a call."""

import asyncio
import contextlib
import re
import shutil

from judge import AFTERMATH_S
from loopback import replace
from stories.memory import background
from stories.operators import admits, denies, stands
from stories.publishing import spoil
from stories.runbook import directory


def without(fleet, text, relay):
    return re.sub(rf'\[\[site.relay\]\]\nnumber = \d+\naddress = "{re.escape(fleet.hosts[relay][0])}:.*?\n\n', "", text, flags=re.S)


def addresses(fleet, relays):
    return "{ %s }" % ", ".join(fleet.hosts[relay][0] for relay in relays)


async def publishers_across_a_cut(testbed, removing):
    """The fleet is cut into halves, and an operator on each side makes a change."""
    async with testbed.fleet() as (fleet, loadgen):
        fleet.configure(fleet.hosts, seeds="[]")  # On loopback they would cross the cut.
        await fleet.start_all()
        halves, folders = [["london/0", "london/1"], ["paris/0", "paris/1"]], [fleet.fleet, fleet.folder / "other"]
        shutil.copytree(*folders, ignore=shutil.ignore_patterns("*.redb"))
        one, other = (addresses(fleet, half) for half in halves)
        confirmed = {}
        async with fleet.dropping("the fleet is halved", f"ip saddr {one} ip daddr {other}", f"ip saddr {other} ip daddr {one}", single=False):
            for near, far, folder in zip(halves, halves[::-1], folders):
                async with fleet.dropping("out of this operator's reach", f"ip daddr {addresses(fleet, far)} tcp dport 9400"):
                    file, to = folder / "directory.toml", ("--to", fleet.processes()[near[0]]["admin"])
                    if removing:
                        replace(file, without(fleet, file.read_text(), far[1]))
                        confirmed[far[1]] = await fleet.succeeds("publish", "--directory", file, *to)
                    else:
                        confirmed[f"eve-{folder.name}"] = await denies(fleet, f"eve-{folder.name}", *to, folder=folder)
        await asyncio.sleep(10)
        texts = [await fleet.admin(relay, "/v1/directory") for relay in ("london/0", "paris/0")]
        replace(fleet.backend, texts[0])
        testbed.verdicts.figures["changes that the halves of a fleet confirmed"].append(sum(confirmed.values()))
        for change, is_confirmed in confirmed.items():
            if removing:
                is_lost = is_confirmed and any(f'"{fleet.hosts[change][0]}:7400"' in text for text in texts)
                testbed.verdicts.expect("P9 P102 P116: a removal that was confirmed is never lost", not is_lost, f"{change} is listed again; {confirmed}")
            else:
                await stands(testbed, loadgen, change, is_confirmed, "the fleet was halved")
        testbed.verdicts.expect("P102: a sound fleet confirms a denial", await denies(fleet, "last", "--wait"), "after the cut had healed")


async def two_deny(testbed):
    await publishers_across_a_cut(testbed, removing=False)


async def two_remove(testbed):
    await publishers_across_a_cut(testbed, removing=True)


async def starting_together(testbed):
    """A denial is confirmed while one relay is down. A bare majority then starts without it: that relay, and others whose disks are old. Those that have it are paused."""
    async with testbed.fleet(sites=["london", "paris", "amsterdam"], relays_per_site=1) as (fleet, loadgen):
        await fleet.start_all()
        for user, is_missed in (("eve", True), ("mallory", False)):
            old, (holder, forgetful, absent) = directory(fleet), testbed.dice.sample(list(fleet.hosts), 3)
            if is_missed:
                await fleet.stop(absent)
            confirmed = await denies(fleet, user)
            testbed.verdicts.expect("P102: a sound fleet confirms a denial", confirmed or is_missed, user)
            async with fleet.stopped([holder]):
                for relay in [forgetful] + [absent] * (not is_missed):
                    await fleet.stop(relay)
                    spoil(fleet, relay, "old", old)
                    (fleet.home(relay) / "directory.toml.promise").unlink(missing_ok=True)
                fleet.start(forgetful), fleet.start(absent)
                await fleet.serving([forgetful, absent], 15)
                claim = f"P8 P9 P113: relays that start together, with {'one old disk' if is_missed else 'two old disks'} of three, serve nobody who was denied"
                testbed.verdicts.hold(claim, [user] * (confirmed and await admits(testbed, loadgen, user, forgetful)), confirmed)
            testbed.verdicts.expect("P94 P113: they serve once all have answered", await fleet.serving(fleet.hosts, 20), user)
            await asyncio.sleep(2)
            await stands(testbed, loadgen, user, confirmed, "most relays started without it")
            replace(fleet.backend, await fleet.admin(holder, "/v1/directory"))


async def leases(testbed):
    """A user is denied while a running relay is paused, or while its site is cut off. It starts no call of theirs. No single death stops other calls."""
    async with testbed.fleet(sites=["london", "paris", "amsterdam"]) as (fleet, loadgen):
        fleet.configure(fleet.hosts, seeds="[]")
        await fleet.start_all()
        await background(loadgen, 2)
        await loadgen.place("within", "amsterdam", "amsterdam", about="P114")
        away, near = addresses(fleet, ["amsterdam/0", "amsterdam/1"]), addresses(fleet, [relay for relay in fleet.relays() if "amsterdam" not in relay])
        for user, pause in (("eve", fleet.stopped(["amsterdam/0"])), ("mallory", contextlib.nullcontext())):
            await asyncio.sleep(AFTERMATH_S)
            cut = f"ip saddr {away} ip daddr {near}", f"ip saddr {near} ip daddr {away}", f"ip daddr {away} tcp dport 9400"
            async with fleet.dropping("Amsterdam is cut off", *cut, single=user == "mallory"):
                async with pause:
                    confirmed = await denies(fleet, user)
                testbed.verdicts.expect("P102: a sound fleet confirms a denial", confirmed, user)
                testbed.verdicts.expect("P7 P114: a relay that was paused or is cut off starts no call for a denied user", not await admits(testbed, loadgen, user, "amsterdam/0"), user)
            await asyncio.sleep(5)
            testbed.verdicts.expect("P114: it starts calls again when the cut has healed", await admits(testbed, loadgen, "ada", "amsterdam/0"), user)
        for relay in testbed.dice.sample(fleet.relays(), 3):
            await fleet.stop(relay)
            await asyncio.sleep(AFTERMATH_S)
            call = await loadgen.place("after-a-death", relay.split("/")[0], "paris")
            testbed.verdicts.expect("P115: no one relay's death stops new calls", call.since, f"{relay}: {call.a.events[:2]}")
            await fleet.start_all()
            await asyncio.sleep(AFTERMATH_S)
