#!/usr/bin/env python3
"""The runbook's upgrade from 84367a9 ($EARLIER): stores one at a time, then relays, then apps. No fault, one clock.
Calls then have the new library at both ends, and must not be told of a loss. --control upgrades the stores a second time
before the relays, which stops the count of the history's age."""
import asyncio, os, random, shutil, signal, sys, tempfile
from pathlib import Path
sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from check import own_network
from conversation import A, B, Conversation
from judge import Verdicts
from testbed import Testbed
NEW, OLD, bad = str(Path(os.environ.get("MESHLINE", "target/release/meshline")).resolve()), os.environ["EARLIER"], []

async def story(tb):
    async with tb.fleet(stores=3) as (fleet, lg):
        await fleet.start_all()
        async def book(name, program):
            fleet.program = program
            return await Conversation.book(tb, lg, name, "P174")
        calls = [await book("minted-before-by-the-earlier-backend", OLD), await book("minted-before-with-since", NEW)]
        await asyncio.sleep(3)
        for name in fleet.stores * (1 + ("--control" in sys.argv)) + fleet.relays():
            await fleet.stop(name, signal.SIGTERM)
            fleet.program = NEW
            fleet.start(name)
            assert await fleet.serving([name])
            await asyncio.sleep(2)
        calls += [await book("minted-after-by-the-earlier-backend", OLD), await book("minted-after-with-since", NEW)]
        async def talk(it):
            it.call.program = NEW
            a, b = await it.join(A, True), await it.join(B, True)
            await it.talk(a, 3, due=False)
            await asyncio.gather(it.leave(a), it.leave(b))
            errors = {e["message"] for l in (a, b) for e in l.saw("error")}
            print(it.name, "acked", len(it.acked(A)), "settled", [e["settled"] for l in (a, b) for e in l.saw("ended")], "exits", a.exits + b.exits, errors)
            bad.append(any("may have lost" in e for e in errors))
        await asyncio.gather(*map(talk, calls))
        print(*(l for f in fleet.folder.glob("*.log") for l in f.read_text().splitlines() if "clocks are behind" in l))

own_network()
out = Path(f"/tmp/meshline-upgrade-{os.getpid()}")
asyncio.run(story(Testbed(Path(OLD), out, random.Random(1), Verdicts())))
print(f'{sum(bad)} of {len(bad)} calls were told of a loss')
shutil.rmtree(out); sys.exit(int(any(bad)))
