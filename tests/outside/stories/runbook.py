"""The runbook, followed step by step under calls: keys are rotated, relays and sites come and go, and nobody should hear it."""

import asyncio
import contextlib
import json
import re
import shutil
import signal
import tomllib

from calls import until
from conversation import A, B, Conversation
from judge import AFTERMATH_S, harm
from loopback import replace
from stock_clients import StockCall
from stories.strangers import new_issuer, with_issuers
from world import Skipped

RELOAD_S = 1.5  # A relay reads its files within a second of a change, and a small fleet spreads a directory as fast.


def directory(fleet):
    return (fleet.fleet / "directory.toml").read_text()


async def publish(fleet, text, *flags):
    """It does not `--wait`: the next step must find the change in force after a fixed time."""
    replace(fleet.fleet / "directory.toml", text)
    await fleet.run("publish", "--directory", fleet.fleet / "directory.toml", *flags)
    await asyncio.sleep(RELOAD_S)


@contextlib.asynccontextmanager
async def unheard(testbed, loadgen, claim):
    """Calls go on, and new ones are placed, while the change is made. None may be refused or harmed."""
    over, calls = False, [await loadgen.place("kept", "london", "paris", video=n == 0, says_per_s=5) for n in range(6)]

    async def newcomers():
        while not over:
            calls.append(call := await loadgen.place("new", *testbed.dice.sample(["london", "paris"], 2)))
            await asyncio.sleep(1)
            await call.end()

    placing = asyncio.create_task(newcomers())
    yield calls[:6]
    over = True
    await placing
    await asyncio.gather(*(call.end() for call in calls))
    harms = [why for call in calls if (why := harm(call, call.since, call.until, loadgen.stalls) if call.since else f"{call.name} was not admitted")]
    testbed.verdicts.hold(claim, harms, len(calls))
    rejected = [relay for relay in loadgen.world.relays() if (await loadgen.world.metrics(relay))["meshline_reload_rejected"]]
    testbed.verdicts.hold(claim, [f"{relay} rejected its files" for relay in rejected], 0)


async def crash(fleet, relay):
    await fleet.stop(relay)
    await asyncio.sleep(1)
    fleet.start(relay)
    await asyncio.sleep(AFTERMATH_S)


async def rotate_issuer(testbed, fleet, loadgen):
    old, key = tomllib.loads(directory(fleet))["issuers"], fleet.folder / "next-issuer.key"
    new, stale = await new_issuer(fleet, key), await loadgen.book("stale", "london", "paris")
    async with unheard(testbed, loadgen, "P90: rotating the issuer's key harms no call"):
        await publish(fleet, with_issuers(directory(fleet), [*old, new]))
        key.rename(fleet.fleet / "issuer.key")
        await asyncio.sleep(2)
        await publish(fleet, with_issuers(directory(fleet), [new]))  # Early: a call whose issuer has gone is kept.
        stale.a.start(), stale.b.start()
        await asyncio.sleep(2)
    await asyncio.gather(stale.a.kill(), stale.b.kill())
    await loadgen.withdraw(stale)
    testbed.verdicts.expect("P90: the tokens of an issuer that was removed admit nobody", not stale.since, stale.name)


async def rotate_secret(testbed, fleet, loadgen):
    """The runbook waits a minute before the last step. Tickets are renewed every ten seconds, so we wait twelve."""
    await fleet.run("keygen", "--kind", "shared", fleet.folder / "next.key")
    for relay in fleet.relays():
        shutil.copy(fleet.folder / "next.key", fleet.home(relay))
    async with unheard(testbed, loadgen, "P90: rotating the fleet secret harms no call") as calls:
        for files, wait_s in ((["fleet.key", "next.key"], RELOAD_S), (["next.key", "fleet.key"], 12), (["next.key"], RELOAD_S)):
            fleet.configure(fleet.relays(), fleet_secret_files=json.dumps(files))
            await asyncio.sleep(wait_s)
        await crash(fleet, calls[0].b.route()["edge"])
        testbed.verdicts.expect("P90: tickets are sealed again under a new fleet secret", not await fleet.count("relay_bad_tickets"), "bad_tickets")


async def rotate_relay_key(testbed, fleet, loadgen):
    async with unheard(testbed, loadgen, "P90: rotating a relay's key harms no call") as calls:
        relay, text = calls[0].b.route()["edge"], directory(fleet)
        old = tomllib.loads(await fleet.run("keygen", "--show", fleet.home(relay) / "relay.key"))
        new = tomllib.loads(await fleet.run("keygen", fleet.home(relay) / "next-relay.key"))
        for kind in old:
            text = text.replace(old[kind], new[kind])
        await fleet.stop(relay, signal.SIGTERM)
        fleet.configure([relay], key_file='"next-relay.key"')
        await publish(fleet, text)
        fleet.start(relay)
        testbed.verdicts.expect("P90: a relay comes back with its new key", await fleet.serving([relay], 10), relay)


async def rotate_admin_token(testbed, fleet):
    relay, file, tokens = "london/0", fleet.folder / "admin.key", []
    for name in ("first.key", "second.key"):
        await fleet.run("keygen", "--kind", "shared", fleet.folder / name)
        tokens.append((fleet.folder / name).read_text().strip())
    replace(file, tokens[0])
    replace(fleet.configuration(relay), fleet.configuration(relay).read_text().replace("[admin]", f'[admin]\ntoken_file = "{file.resolve()}"'))
    for good in tokens:
        replace(file, good)
        await asyncio.sleep(RELOAD_S)
        let_in = [token for token in (None, *tokens) if await fleet.admin(relay, "/v1/notices", token) is not None]
        testbed.verdicts.expect("P81: the admin API takes only the present token", let_in == [good] and await fleet.serves(relay), len(let_in))


async def rotating_keys(testbed):
    async with testbed.fleet(relays_per_site=3) as (fleet, loadgen):
        await fleet.start_all()
        for rotate in (rotate_issuer, rotate_secret, rotate_relay_key):
            await rotate(testbed, fleet, loadgen)
        await rotate_admin_token(testbed, fleet)


async def rewrite(fleet):
    """Runs `meshline fleet` again, and gives the new directory, which the backend does not have yet."""
    held = fleet.fleet / "directory.toml"
    fleet.backend = fleet.fleet / "backend.toml"
    shutil.copy(held, fleet.backend)
    await fleet.write()
    return held.read_text()


async def changing_the_fleet(testbed):
    async with testbed.fleet("--lanes", "2") as (fleet, loadgen):
        await fleet.start_all()
        async with unheard(testbed, loadgen, "P89: adding relays and a site harms no call"):
            for name in ("paris/2", "amsterdam/0"):
                fleet.enlist(name, name.split("/")[0])
            await publish(fleet, text := await rewrite(fleet))
            await fleet.start_all()
            replace(fleet.backend, text)
            call = await loadgen.place("added", "amsterdam", "paris")
            testbed.verdicts.expect("P89: a new site takes calls", call.since and call.a.route()["edge"] == "amsterdam/0", call.a.events[:1])
            await asyncio.sleep(1)
            await call.end()
            await publish(fleet, directory(fleet))  # Which makes them voters.

        async with unheard(testbed, loadgen, "P88: restarting a site's relays in turn harms no call"):
            for relay in ("london/0", "london/1"):
                await fleet.stop(relay, signal.SIGTERM)
                await fleet.start_all()
                await asyncio.sleep(5)

        async with unheard(testbed, loadgen, "P89: removing a relay harms no call") as calls:
            del fleet.hosts[relay := calls[0].b.route()["edge"]]
            replace(fleet.fleet / "backend.toml", text := await rewrite(fleet))
            await fleet.stop(relay, signal.SIGTERM)
            await publish(fleet, text)

        # As if its key were stolen: it is struck from the directory, but takes no new one, and goes on running.
        call = await loadgen.place("struck", "london", "paris")
        relay = call.b.route()["edge"]
        address = re.escape(fleet.hosts[relay][0])
        text = re.sub(rf'\[\[site.relay\]\]\nnumber = \d+\naddress = "{address}:.*?\n\n', "", directory(fleet), flags=re.S)
        thief = tomllib.loads(await fleet.run("keygen", "--kind", "publisher", fleet.folder / "thief.key"))
        fleet.configure([relay], publishers=json.dumps(thief["publishers"]))
        await asyncio.sleep(RELOAD_S)
        before = (await fleet.metrics(relay))["meshline_directory_serial"]
        honest = next(other for other in fleet.relays() if other != relay)
        await publish(fleet, text, "--to", fleet.processes()[honest]["admin"])
        left = await until(lambda: call.b.route()["edge"] != relay, 3)
        await asyncio.sleep(AFTERMATH_S)
        metrics = await fleet.metrics(relay)
        assert metrics["meshline_directory_serial"] == before, "the stolen relay took the directory that omits it"
        trunks = metrics['meshline_trunks{health="good"}']
        testbed.verdicts.expect("P78: a relay that is struck off loses its callers and its trunks", left and not trunks, f"{relay}: {trunks}, {call.b.route()}")


async def rolling_upgrade(testbed):
    """The earlier program writes the fleet, runs it and places calls. Stores and then relays are upgraded one at a time, while mail waits."""
    if not testbed.earlier:
        raise Skipped("it needs --earlier")
    new, testbed.program = str(testbed.program), testbed.earlier
    async with testbed.fleet(stores=3) as (fleet, loadgen):
        await fleet.start_all()
        waiting = await Conversation.book(testbed, loadgen, "waiting", "P95")
        await waiting.talk(a := await waiting.join(A, True), 3)
        await a.kill()
        await StockCall.by_ice(loadgen, "upgraded", ["london", "paris"], "P95")
        async with unheard(testbed, loadgen, "P95: a rolling upgrade harms no call"):
            for name in fleet.stores + testbed.dice.sample(fleet.relays(), 4):
                await fleet.stop(name, signal.SIGTERM)
                fleet.program = new
                fleet.start(name)
                fleet.program = testbed.dice.choice([new, str(testbed.earlier)])  # For the next new calls.
                testbed.verdicts.expect("P95: an upgraded host serves beside those that are not", await fleet.serving([name]), name)
                await asyncio.sleep(5)
        await waiting.collect(await waiting.join(B, True))


async def mixed_libraries(testbed):
    """Apps are not upgraded together. One party has the earlier program, and its receiver is there or comes later."""
    if not testbed.earlier:
        raise Skipped("it needs --earlier")
    async with testbed.fleet(stores=3) as (fleet, loadgen):
        await fleet.start_all()
        await asyncio.sleep(AFTERMATH_S)

        async def talk(name, sender, receiver, is_there):
            it = await Conversation.book(testbed, loadgen, name + "-there" * is_there, "P95")
            it.call.program = sender
            a = await it.join(A, True)
            it.call.program = receiver
            b = is_there and await it.join(B, True)
            await it.talk(a, 3, due=sender == receiver)
            await a.kill()
            await it.collect(b or await it.join(B, True), 8)

        versions = {"old": testbed.earlier, "new": testbed.program}
        pairs = [("old", "new"), ("new", "old"), ("new", "new")]
        await asyncio.gather(*(talk(f"{a}-to-{b}", versions[a], versions[b], is_there) for a, b in pairs for is_there in (False, True)))


async def upgraded_parties(testbed):
    """The earlier program's fleet acknowledges mail. Then the fleet is upgraded, and so are parties in the middle of their calls."""
    if not testbed.earlier:
        raise Skipped("it needs --earlier")
    new, testbed.program = str(testbed.program), testbed.earlier
    async with testbed.fleet(stores=3) as (fleet, loadgen):
        await fleet.start_all()
        names = ["sender", "restarts", "receiver"]
        sender, restarts, receiver = calls = [await Conversation.book(testbed, loadgen, name, "P95") for name in names]

        async def leave_mail(it, state):
            await it.talk(a := await it.join(A, state), 3)
            await a.kill()

        for it, state in [(sender, False), (restarts, True), (restarts, True), (restarts, False), (receiver, True)]:
            await leave_mail(it, state)
        a, b = await receiver.join_both((True, True))
        await receiver.talk(a, 3)
        await b.kill()
        await receiver.talk(a, 3, size=3000)
        await a.kill()
        for name in fleet.stores + fleet.relays():
            await fleet.stop(name, signal.SIGTERM)
            fleet.program = new
            fleet.start(name)
            testbed.verdicts.expect("P95: an upgraded host serves beside those that are not", await fleet.serving([name]), name)
        await asyncio.sleep(AFTERMATH_S)
        for it in calls:
            it.call.program = new
        await sender.talk(await sender.join(A), 3, due=False)
        await asyncio.gather(*[it.collect(await it.join(B, True)) for it in calls])
