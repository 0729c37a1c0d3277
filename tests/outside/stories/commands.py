"""The smaller things that the documents say of the commands."""

import asyncio
import json
import os
import re
import subprocess
from pathlib import Path

from calls import until
from judge import AFTERMATH_S, harm
from world import alive, with_children


async def commands(testbed):
    expect = testbed.verdicts.expect
    async with testbed.world("--redb", sites=["london", "paris", "new-york"], relays_per_site=2) as (world, loadgen):
        call = await loadgen.place("steady", "london", "new-york")
        route, relays = call.a.route(), world.relays()
        apart = route["edge"] != route["standby"] and not set(route["path"][1:-1]) & set(route["backup"][1:-1])
        expect("P26: a call has a standby edge and a disjoint backup", apart and route["path"] != route["backup"], route)

        traced = await world.run("trace", "--dir", world.folder, call.a.credential()["call"])
        hops = json.loads(await world.run("route", "--dir", world.folder, "--json", "london", "new-york"))["primary"]
        agree = route["edge"] in traced and ["london", *(hop["to"] for hop in hops)] == route["path"]
        expect("P96: `trace` and `route` agree with what a party is told", agree, f"{route}, {hops}, {traced}")

        command = [world.program, "connect", world.folder / "cluster.json", "--audio-in", "1", "--audio-out", "2"]
        done = await asyncio.to_thread(subprocess.run, command, capture_output=True, stdin=subprocess.DEVNULL)
        expect("P62: a bad credential gives status 2, and says why", done.returncode == 2 and done.stderr, done)

        secret, spare = world.folder / "hosts/fleet.key", world.folder / "spare.key"
        for text, rejected in (("nonsense", 1), (secret.read_text(), 0)):
            spare.write_text(text)
            spare.rename(secret)
            await asyncio.sleep(1.5)
            wrong = [relay for relay in relays if (await world.metrics(relay))["meshline_reload_rejected"] != rejected]
            testbed.verdicts.hold("P93: a bad file is rejected, and a mended one taken", wrong, len(relays))
        directory, url = world.folder / "directory.toml", world.processes()[relays[0]]["admin"]
        first = directory.read_text()
        directory.write_text(first + "# changed\n")
        await world.run("publish", "--dir", world.folder, "--wait")
        serial = int(re.search(r"serial=(\d+)", directory.read_text())[1])  # A change of voters takes more than one.
        expect("P92: a bad directory is rejected, and a mended one taken", serial > 1, serial)
        for text in ("nonsense", first, first.replace("serial=1 ", f"serial={serial + 7} ")):
            command = ["curl", "-fs", "--noproxy", "*", "-X", "PUT", "--data-binary", "@-", f"{url}/v1/directory"]
            done = await asyncio.to_thread(subprocess.run, command, input=text.encode(), capture_output=True)
            wrong = [relay for relay in relays if (await world.metrics(relay))["meshline_directory_serial"] != serial]
            testbed.verdicts.hold("P92: a bad directory is rejected, and a mended one taken", wrong + [text[:40]] * (done.returncode != 22), len(relays))
        await call.end()
        why = harm(call, call.since, call.until, loadgen.stalls)
        expect("P92: a bad directory harms no call", not why, why)

        pids = await with_children([entry["pid"] for entry in world.processes().values()])
        await world.fault("pause", 60, target=relays[0])
        world.lab.kill()
        expect("P98: kill -9 of a lab ends all that it started", await until(lambda: not any(map(alive, pids)), 2), pids)


async def tokens(testbed):
    """A token's expiry is the last moment to join, and nothing to a call that has been admitted."""
    async with testbed.world("--redb", sites=["london", "paris", "new-york"], relays_per_site=2) as (world, loadgen):
        prompt, tardy = calls = [await loadgen.book("token", "london", "new-york") for _ in range(2)]
        for call in calls:
            command = [world.program, "mint", "--directory", world.folder / "directory.toml", "--valid-s", "3"]
            command += ["--issuer", world.folder / "hosts/issuer.key"]
            command += ["--from", "london", "--to", "new-york", *(f"{party.path}.json" for party in call.parties)]
            await asyncio.to_thread(subprocess.run, command, capture_output=True, check=True)
        prompt.a.start(state=True), prompt.b.start()
        await asyncio.sleep(5)
        tardy.a.start(), tardy.b.start()
        await until(lambda: tardy.a.saw("ended") and tardy.b.saw("ended"), 5)
        reasons = [refusal["reason"] for party in tardy.parties for refusal in party.saw("refused")]
        testbed.verdicts.expect("P73: an expired token is refused as `expired`", reasons == ["expired"] * 2, reasons)
        mode = os.stat(f"{prompt.a.path}.state").st_mode & 0o777
        testbed.verdicts.expect("P62: a state file is readable only by its owner", not mode & 0o077, oct(mode))
        await world.fault("crash", 1, target=prompt.b.route()["edge"], disk="empty")
        await asyncio.sleep(1 + AFTERMATH_S)
        await prompt.a.kill()
        prompt.a.revive()
        await asyncio.sleep(2)


async def no_state(testbed):
    """A party changes edge, and then restarts with no memory of that."""
    async with testbed.world("--redb", sites=["london", "paris", "new-york"], relays_per_site=2) as (world, loadgen):
        call = await loadgen.place("moved", "london", "new-york", says_per_s=0)
        await asyncio.sleep(1)
        await world.fault("pause", 1, target=call.a.route()["edge"])
        await asyncio.sleep(2.5)
        await call.a.kill()
        call.a.revive(state=False)
        await asyncio.sleep(5)


async def simulator(testbed):
    """The README's first scenario. A seed must fix everything that the callers felt."""
    scenario, felt = Path(__file__).parents[3] / "scenarios/first-failures.toml", []
    for run, seed in enumerate("112"):
        out = testbed.folder / str(run)
        subprocess.run([testbed.program, "sim", "run", scenario, "--out", out, "--seed", seed], capture_output=True, check=True)
        report = json.loads((out / "report.json").read_text())
        felt.append([report[key] for key in ("calls", "media", "control", "gap_ms", "delay_ms", "faults")])
    testbed.verdicts.expect("P98: a seed fixes a simulated run", felt[0] == felt[1] != felt[2], felt)
