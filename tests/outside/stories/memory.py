"""Promise 3 when somebody forgets: parties with old state or none, mailboxes that lose their disks, and calls that are over."""

import asyncio
import functools
import shutil
import signal
import subprocess
import time

from calls import PromptReader, until
from conversation import A, B, Conversation
from host import copy
from judge import AFTERMATH_S
from stories.readers import SlowReader, pipe
from stories.runbook import crash

OUTAGE_S = 60


async def background(loadgen, count=4, **options):
    """Calls that go on meanwhile, and are held to all the promises."""
    return [await loadgen.place("beside", "london", "paris", says_per_s=5, **options) for _ in range(count)]


async def no_receiver_state(book):
    """B takes three messages directly. Three more are stored while it is dead, A leaves, and B comes back without state."""
    a, b = await (it := await book("no-receiver-state", "P17")).join_both()
    await it.talk(a, 3)
    await b.kill()
    await it.talk(a, 3)
    await it.leave(a)
    await it.collect(await it.join(B))


async def collected_twice(book):
    """B takes three messages from the mailbox, and restarts without state."""
    a = await (it := await book("collected-twice", "P17")).join(A)
    await it.talk(a, 3)
    await a.kill()
    b = await it.join(B)
    await until(lambda: len(b.saw("control")) == 3, 10)
    await asyncio.sleep(2)
    await b.kill()
    await it.collect(await it.join(B))


async def reader_behind(book, dice):
    """B has no state, and is killed while its reader is behind."""
    it = await book("reader-behind", "P17")
    reader = SlowReader(pipe, None, dice)
    reader.stuck = True
    a, b = await it.join_both(reader=reader)
    await it.talk(a, 150, 1000, patience_s=30)
    await asyncio.sleep(1)
    await b.kill()
    await it.collect(await it.join(B), 20)


async def old_sender(book, count, size, b_is, b_state):
    """A goes back to an old copy of its state, and says more."""
    it = await book(f"old-sender-{b_is}", "P17 P57")
    a, b = await it.join_both((True, b_state))
    await it.talk(a, 2)
    await a.kill()
    old = it.back_up(A)
    await it.talk(a := await it.join(A, True), 2)
    await a.kill()
    it.restore(A, old)
    if b_is == "dead":
        await b.kill()
    b.process.send_signal(signal.SIGSTOP if b_is == "paused" else 0)
    await it.talk(a := await it.join(A, True), count, size, due=False)
    await a.kill()
    b.process.send_signal(signal.SIGCONT)
    await it.collect(await it.join(B, True) if b_is == "dead" else b)


async def old_receiver(book):
    a, b = await (it := await book("old-receiver", "P17")).join_both((True, True))
    await it.talk(a, 2)
    await b.kill()
    old = it.back_up(B)
    b = await it.join(B, True)
    await it.talk(a, 3)
    await until(lambda: len(b.saw("control")) == 3, 10)
    await asyncio.sleep(1)
    await b.kill()
    it.restore(B, old)
    await it.talk(a, 5)
    await it.leave(a)
    await it.collect(await it.join(B, True))


async def killed_at_a_new_stream(book):
    """Both keep their state. B is killed just as it has printed the first message of each of A's lives."""
    a, b = await (it := await book("new-stream", "P55")).join_both((True, True))
    for _ in range(12):
        await a.kill()
        a, count = await it.join(A, True), len(it.handed(B))
        it.say(a)
        deadline = time.time() + 5
        while len(it.handed(B)) == count and time.time() < deadline:
            await asyncio.sleep(0)
        await b.kill()
        b = await it.join(B, True)
        await asyncio.sleep(0.3)
    await it.collect(b)


async def after_hang_up(book):
    """B has hung up, and A joins again."""
    a, b = await (it := await book("after-hang-up", "P19 P52")).join_both()
    await it.leave(b)
    await until(a.life.done, 10)
    await it.talk(await it.join(A), 2, due=False)


async def after_own_hang_up(book):
    """A rings and hangs up, joins again and talks. B comes only then."""
    a = await (it := await book("after-own-hang-up", "P19 P52")).join(A)
    await it.talk(a, 1)
    await it.leave(a)
    await it.talk(a := await it.join(A), 100, due=False)
    await a.kill()
    await it.collect(await it.join(B))


async def woken(book):
    """A is paused and replaced, and the call ends. Then the paused one wakes, and talks."""
    a, b = await (it := await book("woken", "P7 P52")).join_both()
    a.process.send_signal(signal.SIGSTOP)
    await it.talk(await it.join(A), 2)
    await it.collect(b)
    a.process.send_signal(signal.SIGCONT)
    await it.talk(a, 2, due=False)


async def two_receivers(book):
    """A supervisor starts B again while it still runs."""
    a, b = await (it := await book("two-receivers", "P7")).join_both()
    await it.talk(a, 2)
    other = await it.join(B)
    for _ in range(100):
        it.say(a)
        await asyncio.sleep(0.05)
    await it.talk(a, 1)
    await asyncio.gather(it.collect(b), it.collect(other))
    it.verdicts.expect("P121: a party that was replaced ends as `superseded`", [end["reason"] for end in b.saw("ended")] == ["superseded"], b.saw("ended"))


async def name_used_again(book):
    for _ in range(2):
        a = await (it := await book("same-name", "", minting=("--call", "alice-bob"))).join(A)
        await it.talk(a, 2, due=False)
        await it.collect(await it.join(B), 8)


async def denied(book, fleet, both_there):
    """B's user is denied. A, who has done nothing, has talked and goes on talking."""
    user = f"eve-{both_there}"
    it = await book("denied", "P52", minting=("--users", "bob", user))
    a, b = await it.join_both((True, True))
    await it.talk(a, 2)
    if not both_there:
        await b.kill()
        await it.talk(a, 2)
    await fleet.run("deny", "--directory", fleet.backend, "--user", user, "--wait")
    b = b if both_there else await it.join(B, True)
    await until(b.life.done, 35)
    await it.talk(a, 3, due=False)


class GoneReader(PromptReader):
    """As in `meshline connect 2>&1 | app`, where the app dies after the first line."""

    def launch(self, command, **streams):
        return super().launch(command, **streams | {"stderr": subprocess.STDOUT})

    async def lines(self, process):
        await asyncio.to_thread(process.stdout.readline)
        process.stdout.close()
        await until(lambda: process.poll() is not None, 60)
        return
        yield


async def reader_died(book):
    it = await book("reader-died", "P55")
    a, b = await it.join_both((False, True), GoneReader())
    await asyncio.sleep(1)
    await it.talk(a, 2)
    await it.leave(a)
    it.verdicts.expect("P105: `connect` ends when its reader has died", await until(b.life.done, 10), it.name)
    await b.kill()
    await it.collect(await it.join(B, True))


async def lost_state(testbed):
    """All these at once, while the relays of one site crash in turn."""
    async with testbed.fleet(stores=3) as (fleet, loadgen):
        await fleet.start_all()
        await background(loadgen)
        book = functools.partial(Conversation.book, testbed, loadgen)

        async def denials_and_crashes():
            for both_there in (True, False):
                await denied(book, fleet, both_there)
                await crash(fleet, f"paris/{int(both_there)}")

        plain = no_receiver_state, collected_twice, old_receiver, after_hang_up, after_own_hang_up, woken, two_receivers, name_used_again, reader_died
        plain += (killed_at_a_new_stream,)
        olds = [(3, 0, "there", False), (1, 2208, "there", False), (3, 0, "there", True), (1, 0, "paused", False), (5, 0, "dead", True)]
        await asyncio.gather(*(story(book) for story in plain), *(old_sender(book, *old) for old in olds), reader_behind(book, testbed.dice), denials_and_crashes())


async def stores_out_of_reach(testbed):
    """The stores are paused, for longer than a party waits for them, just as parties come back."""
    async with testbed.fleet(stores=3) as (fleet, loadgen):
        await fleet.start_all()
        await background(loadgen, about="P109")
        overtaken, lingering, direct = [await Conversation.book(testbed, loadgen, story, about) for story, about in (("overtaken", "P19 P58"), ("lingering", "P19"), ("direct", "P60"))]
        a, b = await direct.join_both((True, True))
        await direct.talk(a, 1)
        for it in (overtaken, lingering):
            await it.talk(life := await it.join(A), 3)
            await life.kill()
        pausing = asyncio.create_task(fleet.pause(fleet.stores, 65))
        await until(lambda: any(fault.what.startswith("SIGSTOP") for fault in fleet.faults), 10)  # It first looks for the stores' children.
        await asyncio.sleep(0.3)
        second, receiver, leaver = await overtaken.join(A), await overtaken.join(B, True), await lingering.join(B, True)
        _, *last = await asyncio.gather(overtaken.talk(second, 3, due=False), direct.talk(a, 5, due=False), direct.talk(b, 5, due=False))
        is_acked = lambda: all(bodies[-1] in direct.acked(side) for side, bodies in enumerate(last))
        is_early = await until(lambda: any(body in direct.acked(side) for side, bodies in enumerate(last) for body in bodies), 10)
        testbed.verdicts.expect("P60: nothing is acknowledged while the store is down", not is_early, direct.name)
        first = await loadgen.book("first-join", "london", "paris", says_per_s=5)
        for party in first.parties:
            party.flags = ["--first-join"]
            party.start()
        testbed.verdicts.expect("P132: a first join has messages while the store is down", await until(lambda: first.b.saw("control"), 5), first.a.events[:3])
        testbed.verdicts.expect("P60: a call keeps its control channel while the store is down", len(a.saw("control")) == 5, a.events[-3:])
        leaver.hang_up()
        await pausing
        await fleet.serving(fleet.stores)
        testbed.verdicts.expect("P51: messages are acknowledged when they can be", await until(is_acked, 15), direct.name)
        await until(leaver.life.done, 10)
        await leaver.kill()
        await asyncio.gather(overtaken.collect(receiver, 20), lingering.collect(await lingering.join(B, True)), direct.collect(b))


async def left(testbed, loadgen, story, about, due=True, sites=("london", "paris")):
    """A has talked, and died."""
    it = await Conversation.book(testbed, loadgen, story, about, sites)
    await it.talk(a := await it.join(A, True), 3, due=due)
    await a.kill()
    return it


async def fetch(conversations):
    async def one(it):
        await it.collect(await it.join(B, True), 8)

    await asyncio.gather(*map(one, conversations))


async def lone_mailbox(testbed):
    """The fleet that `meshline fleet` writes by default. The relay with the mailbox's file returns with an old, an empty or an unusable one."""
    async with testbed.fleet() as (fleet, loadgen):
        await fleet.start_all()
        await background(loadgen)
        await fetch([carried := await left(testbed, loadgen, "carried", "P20", due=False)])
        testbed.verdicts.expect("P51 P118: one file carries messages for a party that comes late", len(carried.handed(B)) == 3, carried.name)
        file = fleet.home("london/0") / "mail.redb"
        await fleet.stop("london/0")
        old = file.read_bytes()
        for disk in ("old", "empty", "garbled"):
            await fleet.start_all()
            await asyncio.sleep(AFTERMATH_S)
            it = await left(testbed, loadgen, f"lone-{disk}", "P8 P9 P20", due=False)
            await fleet.stop("london/0")
            file.unlink() if disk == "empty" else file.write_bytes(old if disk == "old" else testbed.dice.randbytes(len(old)))
            fleet.start("london/0")
            testbed.verdicts.expect("P100: a relay carries calls whatever became of its mailbox's file", await fleet.serving(["london/0"], 10), disk)
            await fetch([it])


async def lost_disks(testbed):
    """More is lost than a cell can make good: all three disks go back to backups, and then two are emptied while the third lags."""
    async with testbed.fleet(stores=3) as (fleet, loadgen):
        await fleet.start_all()
        await background(loadgen, 2)
        disks = [fleet.home(name) / "data" for name in fleet.stores]
        earlier = await left(testbed, loadgen, "backed-up", "P9")
        await asyncio.gather(*map(fleet.stop, fleet.stores))
        await asyncio.gather(*(copy(disk, disk.with_name("backup")) for disk in disks))
        await fleet.start_all()
        (later := await left(testbed, loadgen, "after-the-backup", "")).is_recoverable = False
        await asyncio.gather(*map(fleet.stop, fleet.stores))
        await asyncio.gather(*(copy(disk.with_name("backup"), disk) for disk in disks))
        await fleet.start_all()
        await fleet.renew()
        await fetch([earlier, later])

        await fleet.stop(fleet.stores[2])
        (gone := await left(testbed, loadgen, "two-empty-disks", "")).is_recoverable = False
        await asyncio.gather(*map(fleet.stop, fleet.stores[:2]))
        for disk in disks[:2]:
            shutil.rmtree(disk)
        for name in fleet.stores:
            fleet.start(name)
        await fleet.serving(fleet.stores, 15)
        await fetch([gone])


async def sites_come_and_go(testbed):
    """Mail waits while sites are added near its receiver's, whose only relay then dies; and while another receiver's site is removed."""
    async with testbed.fleet(sites=["new-york", "tokyo", "paris", "sydney"], relays_per_site=1, relays={"new-york": 2}, stores=3) as (fleet, loadgen):
        await fleet.start_all()
        await loadgen.place("beside", "tokyo", "paris", about="P89")
        near, far = await asyncio.gather(*(left(testbed, loadgen, f"for-{site}", "P70 P89", sites=("tokyo", site)) for site in ("paris", "sydney")))
        for site in ("london", "amsterdam", "frankfurt", "madrid", "dublin"):
            fleet.enlist(f"{site}/0", site)
        await fleet.write()
        await fleet.run("publish", "--directory", fleet.backend, "--wait")
        await fleet.start_all()
        await fleet.stop("sydney/0", signal.SIGTERM)
        del fleet.hosts["sydney/0"]
        await fleet.write()
        await fleet.run("publish", "--directory", fleet.backend, "--wait")
        await asyncio.sleep(5)
        await fleet.stop("paris/0")
        await fetch([near, far])


async def kept_while_the_token_is_good(testbed):
    """With the default limits, B joins after 650 s of its token's 3,600."""
    async with testbed.fleet(stores=3) as (fleet, loadgen):
        await fleet.start_all()
        it = await left(testbed, loadgen, "kept", "P18 P120")
        await asyncio.sleep(650)
        await fetch([it])


async def history(testbed, loadgen, end, fates):
    """Both talk, and are killed or paused at any moment. `fates` says, for each side, what may become of its state."""
    it, dice = await Conversation.book(testbed, loadgen, f"history-{'-'.join(map(''.join, fates))}", "P7"), testbed.dice
    lives, backups = list(await it.join_both((True, True))), [None, None]
    while time.time() < end:
        for _ in range(dice.choice([1, 5, 20])):
            if (life := dice.choice(lives)).running():
                it.say(life, dice.choice([0] * 6 + [300, 3000]))
            await asyncio.sleep(dice.uniform(0, 0.1))
        side = dice.choice([A, B])
        if dice.random() < 0.2 and lives[side].running():
            await lives[side].pause(dice.uniform(0.1, 3))
            continue
        await lives[side].kill()
        fate = dice.choice(fates[side])
        if fate == "n" or fate == "o" and backups[side]:
            it.restore(side, *[backups[side]] * (fate == "o"))
            it.amnesias[side] += 1
        elif dice.random() < 0.5:
            backups[side] = it.back_up(side)
        await asyncio.sleep(dice.choice([0, 0.3, 3]))
        lives[side] = await it.join(side, True)
    for life in lives:
        it.say(life)
    await asyncio.sleep(8)
    for side in (A, B):
        if "o" in fates[side] and any("can't be sent" in error["message"] for error in lives[side].saw("error")):
            await lives[side].kill()  # An old state may be of no use. The party is then told what to do.
            it.restore(side)
            it.amnesias[side] += 1
            lives[side] = await it.join(side, True)
    await asyncio.gather(*(it.talk(life, 1, patience_s=20) for life in lives))
    await asyncio.gather(*map(it.collect, lives))


async def histories(testbed):
    """Random lives, with kept (k), old (o) or no (n) state, while stores and relays are killed and paused, and stores lose their disks."""
    async with testbed.fleet(stores=3) as (fleet, loadgen):
        await fleet.start_all()
        await background(loadgen)
        dice, end = testbed.dice, time.time() + 35

        async def strike():
            while time.time() < end:
                name, fault = dice.choice(list(fleet.hosts)), dice.choice(["pause", "kept", "empty"])
                if fault == "pause":
                    await fleet.pause([name], dice.uniform(0.3, 3))
                else:
                    await fleet.stop(name)
                    if fault == "empty" and name in fleet.stores:
                        shutil.rmtree(fleet.home(name) / "data")
                    await fleet.start_all()
                await asyncio.sleep(AFTERMATH_S)

        fates = [("k", "k"), ("kn", "k"), ("ko", "k"), ("kn", "kn"), ("kon", "kon")] * 2
        await asyncio.gather(strike(), *(history(testbed, loadgen, end, fate) for fate in fates))


async def all_goes_back(testbed):
    """Every disk of the fleet goes back to a backup, with the witnesses and the proxies' marks. One backup is a minute old, and one only seconds."""
    async with testbed.fleet(stores=3) as (fleet, loadgen):
        await fleet.start_all()
        for age, wait_s in (("old", OUTAGE_S), ("young", 0)):
            earlier = await left(testbed, loadgen, f"before-the-{age}-backup", "P9")
            await asyncio.gather(*map(fleet.stop, list(fleet.hosts)))
            await asyncio.gather(*(copy(fleet.home(name), fleet.home(name).with_suffix(".backup")) for name in fleet.hosts))
            await fleet.start_all()
            await fleet.renew()
            (later := await left(testbed, loadgen, f"after-the-{age}-backup", "P135")).is_recoverable = False
            await asyncio.sleep(wait_s)
            await asyncio.gather(*map(fleet.stop, list(fleet.hosts)))
            for home in map(fleet.home, fleet.hosts):
                shutil.rmtree(home)
                home.with_suffix(".backup").rename(home)
            await fleet.start_all()
            await fleet.renew()
            await fetch([earlier, later])
