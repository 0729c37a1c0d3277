"""Stories about promise 3: stores that lose their disks, and parties that come late, die or have gone."""

import asyncio
import itertools
import signal
import time
import tomllib

from calls import WINDOW, until

SITES = ["london", "paris", "frankfurt", "new-york"]
FRAGMENTS = 25


async def leave_messages(testbed, loadgen, patience_s=20, is_replicated=True):
    """A call whose party A has had its messages acknowledged and gone, before B has ever joined."""
    call = await loadgen.book("left", *testbed.dice.choices(loadgen.world.sites, k=2), says_per_s=0)
    call.media_due = False
    call.a.start()
    for size in [0, 3000, 16384] + [0] * (FRAGMENTS - 3):
        call.a.say(size)
    stored = await until(lambda: call.a.acked() == FRAGMENTS, patience_s if is_replicated else 3)
    if is_replicated:  # One file carries messages, but acknowledges none.
        testbed.verdicts.figures["time to leave messages for an absent party, ms"].append((time.time() - call.joined) * 1e3)
        testbed.verdicts.expect("P51: messages to an absent party are acknowledged", stored, f"{call.name}: {call.a.acked()}")
    call.a.hang_up()
    await call.a.life
    return call


async def collect(call):
    call.b.start()
    await until(lambda: call.b.saw("ended"), 30)
    await call.end()


async def come_and_go(testbed, loadgen, done):
    """A talkative call whose parties are killed at any moment, and resume from their state files.

    It says more than the default window carries. So each party's last life asks for a wider one.
    """
    call = await loadgen.place("resumed", *testbed.dice.choices(loadgen.world.sites, k=2), state=True, says_per_s=15)
    while victims := [party for party in call.parties if not (done() and party.flags == WINDOW)]:
        party = testbed.dice.choice(victims)
        await party.kill(testbed.dice.choice([signal.SIGKILL] * 3 + [signal.SIGTERM]))
        await asyncio.sleep(testbed.dice.choice([0, 0.2, 1, 4]))
        party.switch_window()
        party.revive()
        await until(lambda: party.listening, 10)
        await asyncio.sleep(testbed.dice.choice([0.02, 0.3, 2.5]))
    await asyncio.sleep(2)


async def stores(testbed):
    """Between the acknowledgement and the collection, the mailbox holds the only copy. Then we strike it."""
    async with testbed.world(sites=SITES, relays_per_site=2) as (world, loadgen):
        nodes, over = [name for name in world.processes() if name not in world.relays()], False
        restless = [asyncio.create_task(come_and_go(testbed, loadgen, lambda: over)) for _ in range(6)]

        def leave():
            return asyncio.gather(*(leave_messages(testbed, loadgen) for _ in range(4)))

        for fault in (
            dict(kind="store-crash", target="leader", disk="empty"),
            dict(kind="store-crash", target="all"),
            dict(kind="store-crash", target="leader", disk="old"),
            dict(kind="store-pause", target="all"),
            dict(kind="outage", target="london", single=False),
        ):
            calls = await leave()
            await world.fault(for_s=2, **fault)
            await asyncio.gather(*map(collect, calls), asyncio.sleep(8))
        for disk in ("empty", "old"):
            # Two nodes acknowledge while the third sleeps. Then one of the two forgets, and the other is silent:
            # the forgetful one and the sleeper are a majority that has never seen these fragments.
            site = (await world.fault("store-pause", 0.01, target="leader")).split()[-1]
            sleeper, witness = [node for node in nodes if not node.endswith(site)]
            asleep = asyncio.create_task(world.pause([sleeper], 5))
            calls = await leave()
            await world.fault("store-crash", 0.5, target="leader", disk=disk)
            await asyncio.gather(asleep, world.pause([witness], 10), *map(collect, calls), asyncio.sleep(18))
        over = True
        await asyncio.gather(*restless)


async def hang_up_unheard(testbed, loadgen):
    """B hangs up while A is out of reach; A comes back and talks. Nothing may be acknowledged and left uncollected."""
    call = await loadgen.place("race", *testbed.dice.choices(SITES, k=2), says_per_s=10)
    await asyncio.sleep(1)
    asleep = asyncio.create_task(call.a.pause(testbed.dice.uniform(0.1, 4)))
    await asyncio.sleep(testbed.dice.uniform(0, 0.5))
    call.b.hang_up()
    await asleep
    await until(lambda: call.a.saw("ended"), 10)


async def outlived(testbed, loadgen):
    """B is dead while A talks, hangs up and goes. Then B resumes."""
    call = await loadgen.place("outlived", *testbed.dice.choices(SITES, k=2), state=True, says_per_s=10)
    await asyncio.sleep(1)
    await call.b.kill()
    await asyncio.sleep(4)
    call.a.hang_up()
    await call.a.life
    call.b.revive()
    await until(lambda: call.b.saw("ended"), 20)


async def latecomer(testbed, loadgen):
    """One party waits and talks for a while before the other joins."""
    call = await loadgen.book("latecomer", *testbed.dice.choices(SITES, k=2), says_per_s=5)
    first, second = testbed.dice.sample(call.parties, 2)
    first.start()
    await asyncio.sleep(testbed.dice.uniform(1, 10))
    second.start()
    await until(lambda: call.since, 10)
    await asyncio.sleep(2)
    await call.end()


async def forgetful(testbed, loadgen):
    """A party restarts at once with no state, while packets for its last incarnation are still on their way."""
    call = await loadgen.place("stateless", "london", "new-york", says_per_s=0)
    for party in call.parties * 3:
        await asyncio.sleep(2)
        await party.kill()
        party.revive(state=False)
    await asyncio.sleep(2)


async def offline(loadgen):
    call = await loadgen.place("offline", "paris", "new-york")
    await call.b.pause(55)
    await asyncio.sleep(3)


async def sizes(testbed, loadgen):
    call = await loadgen.book("sizes", "london", "new-york", video=True, says_per_s=0)
    call.overdrive, video = 0, call.a.streams[1]
    call.a.start(), call.b.start()
    await until(lambda: call.since, 10)
    call.a.write({"send": "x" * 16385})
    call.a.say(16384)
    video.size = 65507  # The most that UDP can bring to an `-in` port.
    video.send()
    fine = await until(lambda: call.a.saw("error") and call.b.saw("control") and video.numbers, 0.8)
    testbed.verdicts.expect("P33 P61: the largest message and packet pass; a larger message is an error", fine, call.name)
    await call.end()


async def parties(testbed):
    """While the mailbox's proxies crash in turn."""
    async with testbed.world(sites=SITES, relays_per_site=2) as (world, loadgen):
        await sizes(testbed, loadgen)
        end = time.time() + 50
        proxies = itertools.cycle(tomllib.loads((world.folder / "directory.toml").read_text())["cell"][0]["proxies"])

        async def again(story):
            while time.time() < end:
                await story(testbed, loadgen)

        async def strike():
            while time.time() < end:
                calls = await asyncio.gather(leave_messages(testbed, loadgen), asyncio.sleep(4.5))
                await world.fault("crash", 1, target=next(proxies))
                await collect(calls[0])
                call = await leave_messages(testbed, loadgen)
                await world.fault("store-crash", 1, target="all")
                await collect(call)

        restless = [come_and_go(testbed, loadgen, lambda: time.time() > end) for _ in range(4)]
        stories = [again(story) for story in [hang_up_unheard] * 5 + [outlived] * 3 + [latecomer] * 3]
        await asyncio.gather(strike(), offline(loadgen), forgetful(testbed, loadgen), *restless, *stories)
