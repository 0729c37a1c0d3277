"""The signed directory under calls: it spreads past relays that fail, denies calls and users, and lets new hosts join."""

import asyncio
import base64
import contextlib
import json
import signal
import subprocess
import time

from calls import until
from judge import AFTERMATH_S, DENIAL_S, judge_control, judge_media
from loopback import replace
from stories.runbook import directory, unheard
from world import Fault

SITES = ["london", "paris", "amsterdam"]
SPREAD_S = 10  # The aim of docs/operate/directory.md, for a far larger fleet.
ALONE_S = 35  # Longer than any timeout that the documents name.


async def deny(fleet, *words):
    """Gives the serial of the directory that this publishes."""
    await fleet.run("deny", "--directory", fleet.backend, *words)
    return int(directory(fleet).split("serial=")[1].split()[0])


async def serial_at(fleet, relay):
    return (await fleet.metrics(relay) or {}).get("meshline_directory_serial")


async def converge(testbed, fleet, serial):
    """Waits until every relay has `serial`. Like systemd, it starts again any that exits."""
    start = time.time()
    while (behind := [relay for relay in fleet.relays() if await serial_at(fleet, relay) != serial]) and time.time() < start + SPREAD_S:
        for relay in behind:
            if not fleet.processes()[relay]["running"]:
                fleet.start(relay)
        await asyncio.sleep(0.1)
    testbed.verdicts.hold("P92: a directory reaches relays that were killed or paused, within 10 s", behind, len(fleet.relays()))
    testbed.verdicts.figures["time for returning relays to have the newest directory, ms"].append((time.time() - start) * 1e3)


def spoil(fleet, relay, disk, first):
    """Gives a stopped relay's copy of the directory the fate of that disk."""
    copy = fleet.home(relay) / "directory.toml"
    if disk == "empty":
        copy.unlink()
    elif disk != "kept":
        copy.write_text({"old": first, "cut short": first[: len(first) // 2]}[disk])


async def dismiss(testbed, loadgen, call):
    """Ends a call that was denied. Of the usual promises, the second and third apply to it."""
    await loadgen.withdraw(call)
    for party in call.parties:
        judge_control(party, party.peer, testbed.verdicts)
        for stream in party.streams:
            judge_media(party, stream, testbed.verdicts)


async def return_to_a_denial(testbed, fleet, loadgen, relay, disk, first, alone_s=0):
    """A call is denied while `relay` is dead. Its parties know no other edge, and are dialling when the relay comes back.

    For `alone_s` all the others are then paused, so that the parties surely reach it before the new directory does.
    """
    site = relay.split("/")[0]
    call = await loadgen.book("barred", site, site, says_per_s=0)
    for party in call.parties:
        party.know_only(relay)
    await fleet.stop(relay)
    spoil(fleet, relay, disk, first)
    serial = await deny(fleet, "--call", call.a.credential()["call"], "--wait")
    pausing = asyncio.create_task(fleet.pause(fleet.relays(), alone_s, single=False) if alone_s else asyncio.sleep(0))
    await asyncio.sleep(0.2)
    fleet.start(relay)
    call.a.start(), call.b.start()
    while not pausing.done():
        await asyncio.sleep(0.05)
        for party in call.parties:
            if party.life.done() and alone_s == ALONE_S and [event.get("reason") for event in party.saw("admitted", "refused")] == ["unreachable"]:
                party.events.clear(), party.start()  # It has given up on the silent relay, and tries again.
    await converge(testbed, fleet, serial)
    await until(lambda: call.since or call.refused(), 10)
    told = [event.get("reason", "admitted") for party in call.parties for event in party.saw("admitted", "refused")]
    testbed.verdicts.expect("P8 P24: a relay that returns admits nobody who was denied meanwhile", set(told) == {"denied"}, f"{relay}, {disk}: {told}")
    await dismiss(testbed, loadgen, call)


async def publishing(testbed):
    async with testbed.fleet(sites=SITES, relays_per_site=3) as (fleet, loadgen):
        await fleet.start_all()
        first, dice = directory(fleet), testbed.dice
        calls = [await loadgen.place("kept", *dice.sample(SITES, 2), video=n == 0, says_per_s=5) for n in range(8)]

        def an_edge():
            return dice.choice(dice.choice(calls).parties).route()["edge"]

        for disk, alone_s in (("kept", 0), ("old", 0), ("empty", 0), ("cut short", 0), ("old", 1.5), ("old", ALONE_S)):
            await return_to_a_denial(testbed, fleet, loadgen, an_edge(), disk, first, alone_s)
            await asyncio.sleep(AFTERMATH_S)

        relay = an_edge()
        pausing = asyncio.create_task(fleet.pause([relay], 3))
        await asyncio.sleep(0.5)
        other = dice.choice([name for name in fleet.relays() if name != relay])
        serial = await deny(fleet, "--user", "during a pause", "--to", fleet.processes()[other]["admin"])
        await pausing
        await converge(testbed, fleet, serial)
        await asyncio.sleep(AFTERMATH_S)

        # Every relay dies just after a directory was given to one of them, and only that one keeps its disk.
        keeper, start = dice.choice(fleet.relays()), time.time()
        serial = await deny(fleet, "--user", "before a crash", "--to", fleet.processes()[keeper]["admin"])
        await asyncio.gather(*map(fleet.stop, fleet.relays()))
        for relay in dice.sample(list(fleet.hosts), len(fleet.hosts)):
            spoil(fleet, relay, "kept" if relay == keeper else dice.choice(["old", "empty", "cut short"]), first)
            fleet.start(relay)
        await converge(testbed, fleet, serial)
        await fleet.serving(fleet.hosts, SPREAD_S)
        fleet.note(Fault("every relay was killed", start, time.time(), single=False))
        await asyncio.sleep(AFTERMATH_S + 2)


async def silenced(testbed, loadgen, call, since, told):
    """Holds a call to a denial that was in force at `since`. The parties in `told` must have heard why."""
    await asyncio.sleep(since + DENIAL_S + 2 - time.time())
    reasons = [[event["reason"] for event in party.saw("refused")] for party in told]
    await dismiss(testbed, loadgen, call)
    streams = call.streams()
    leaked = sum(at > since + DENIAL_S for stream in streams for at in stream.arrived)
    testbed.verdicts.expect("P79: a denied call's media stops within 1 s", all(stream.arrived for stream in streams) and not leaked, f"{call.name}: {leaked} came later")
    testbed.verdicts.expect("P79: a denied party is told `denied`", reasons == [["denied"]] * len(told), f"{call.name}: {reasons}")


async def denials(testbed):
    async with testbed.fleet(sites=SITES) as (fleet, loadgen):
        await fleet.start_all()

        async def place(*users):
            call = await loadgen.place("denied", "london", "paris", minting=("--users", *users))
            await asyncio.sleep(1)
            return call

        async with unheard(testbed, loadgen, "P79: a denial harms no other call"):
            call = await place("ada", "bob")
            await deny(fleet, "--call", call.a.credential()["call"], "--wait")
            await silenced(testbed, loadgen, call, time.time(), call.parties)

            call = await place("eve", "bob")
            await deny(fleet, "--user", "eve", "--wait")
            await silenced(testbed, loadgen, call, time.time(), [call.a])

            call = await place("bob", "eve")
            reasons = [event["reason"] for event in call.b.saw("refused")]
            await dismiss(testbed, loadgen, call)
            testbed.verdicts.expect("P79: a denied user gets no new call", not call.since and reasons == ["denied"], f"{call.name}: {reasons}")
            await deny(fleet, "--undo", "--user", "eve", "--wait")
            testbed.verdicts.expect("P79: a denial can be undone", (await place("bob", "eve")).since, "eve")

        # The party sleeps through the denial and the death of its edge, and so brings its ticket to the standby.
        call = await place("ada", "bob")
        call.a.process.send_signal(signal.SIGSTOP)
        await fleet.stop(call.a.route()["edge"])
        await deny(fleet, "--user", "ada", "--wait")
        call.a.process.send_signal(signal.SIGCONT)
        await silenced(testbed, loadgen, call, time.time(), [call.a])


async def joining(testbed):
    async with testbed.fleet() as (fleet, loadgen):
        await fleet.start_all()
        listener, token = f"{fleet.network}.1:9401", fleet.folder / "join.key"
        await fleet.run("keygen", "--kind", "shared", token)
        await fleet.run("keygen", "--kind", "shared", wrong := fleet.folder / "wrong.key")

        async def join(name, token, *flags):
            fleet.homes[name] = fleet.folder / "joined" / name.replace("/", "-")
            words = [f"http://{listener}", f"--token={token.read_text().strip()}", "--out", fleet.home(name), *flags, *fleet.hosts[name]]
            return await asyncio.to_thread(subprocess.run, [fleet.program, "join", *words], capture_output=True)

        command = [fleet.program, "enrol", fleet.folder / "hosts", "--out", fleet.fleet, "--listen", listener, "--token-file", token]
        with open(fleet.folder / "enrol.log", "w") as log:
            enrol = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=log)
        try:
            await asyncio.to_thread(enrol.stdout.readline)
            async with unheard(testbed, loadgen, "P89: joining harms no call") as calls:
                fleet.enlist(name := "amsterdam/0", "amsterdam")
                before, stranger = directory(fleet), await join(name, wrong)
                shut_out = stranger.returncode and directory(fleet) == before and not (fleet.home(name) / "fleet.key").exists()
                testbed.verdicts.expect("P89: a host without the token can't join", shut_out, stranger)

                (await join(name, token)).check_returncode()
                await fleet.start_all()
                call = await loadgen.place("joined", "amsterdam", "paris")
                testbed.verdicts.expect("P89: a host that has joined takes calls", call.since and call.a.route()["edge"] == name, call.a.events[:1])
                key = (fleet.home(name) / "relay.key").read_bytes().strip()
                copies = [file for file in fleet.fleet.rglob("*") if file.is_file() and key in file.read_bytes()]
                testbed.verdicts.hold("P89: a host that joins keeps its private key to itself", copies)

                await fleet.stop(name := calls[0].b.route()["edge"], signal.SIGTERM)
                (await join(name, token, "--replace")).check_returncode()
                fleet.start(name)
                testbed.verdicts.expect("P89: a host that has lost its keys can join in its old place", await fleet.serving([name], 10), name)
        finally:
            enrol.kill()


async def admin_tokens(testbed):
    async with testbed.fleet("--open-admin") as (fleet, _):
        await fleet.start_all()
        tokens = {relay: (fleet.home(relay) / "admin.key").read_text().strip() for relay in fleet.relays()}
        tokens |= {"metrics": (fleet.fleet / "metrics.key").read_text().strip(), "nobody": None}
        for relay in fleet.relays():
            for path, due in (("/v1/notices", {relay}), ("/metrics", {relay, "metrics"}), ("/v1/directory", set(tokens))):
                let_in = {whose for whose, token in tokens.items() if await fleet.admin(relay, path, token) is not None}
                testbed.verdicts.expect("P81: a token opens only its own relay, and the metrics token only /metrics", let_in == due, f"{relay}{path}: {let_in}")


async def near_cells(testbed):
    async with testbed.fleet(sites=["london", "paris", "sydney", "melbourne"], relays_per_site=1) as (fleet, _):
        replace(fleet.backend, directory(fleet) + '\n[[cell]]\nid = 1\nproxies = ["sydney/0"]\n')
        files = [fleet.folder / "a.json", fleet.folder / "b.json"]
        for source, target, cell in [("paris", "sydney", 0), ("melbourne", "london", 1)] * 5:
            await fleet.mint("--from", source, "--to", target, *files)
            claims = [json.loads(file.read_text())["token"].split(".")[1] for file in files]
            cells = [json.loads(base64.urlsafe_b64decode(part + "=="))["cell"] for part in claims]
            testbed.verdicts.expect("P70: both tokens name the cell nearest to party A", cells == [cell] * 2, f"{source}: {cells}")
        replace(fleet.backend, directory(fleet) + "retiring = true\n")
        await fleet.mint("--from", "sydney", "--to", "london", *files)
        cell = json.loads(base64.urlsafe_b64decode(json.loads(files[0].read_text())["token"].split(".")[1] + "=="))["cell"]
        testbed.verdicts.expect("P128: a retiring cell gets no new call", cell == 0, cell)


async def recorded_join(testbed):
    """We record a host's join. It is then removed, as the runbook says, and we send the same requests again."""
    async with testbed.fleet() as (fleet, _):
        await fleet.start_all()
        host, token, recorded = f"{fleet.network}.1", fleet.folder / "join.key", []
        await fleet.run("keygen", "--kind", "shared", token)

        async def copy(reader, writer, into):
            with contextlib.suppress(OSError), contextlib.closing(writer):
                while data := await reader.read(65536):
                    into.append(data), writer.write(data)

        async def tap(reader, writer):
            far_reader, far_writer = await asyncio.open_connection(host, 9401)
            recorded.append(parts := [])
            await asyncio.gather(copy(reader, far_writer, parts), copy(far_reader, writer, []))

        command = [fleet.program, "enrol", fleet.folder / "hosts", "--out", fleet.fleet, "--listen", f"{host}:9401", "--token-file", token]
        enrol = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
        try:
            await asyncio.to_thread(enrol.stdout.readline)
            async with await asyncio.start_server(tap, "127.0.0.1", 9402):
                address = f"{fleet.network}.99"
                await fleet.run("join", "http://127.0.0.1:9402", f"--token={token.read_text().strip()}", "--out", fleet.folder / "joined", address, "amsterdam")
            await fleet.write()
            await fleet.run("publish", "--directory", fleet.backend, "--wait")
            for parts in recorded:
                reader, writer = await asyncio.open_connection(host, 9401)
                for data in parts:
                    writer.write(data)
                    await asyncio.sleep(0.5)
                await asyncio.sleep(5)
                writer.close()
            testbed.verdicts.expect("P126: a recorded join lists no host", address not in await fleet.admin("london/0", "/v1/directory"), address)
        finally:
            enrol.kill()
