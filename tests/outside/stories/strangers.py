"""What someone outside can do to a fleet and its calls: move, listen, replay, forge and flood."""

import asyncio
import base64
import collections
import json
import multiprocessing
import random
import re
import socket
import time
import tomllib

from calls import until
from judge import AFTERMATH_S, harm
from nat import Nat, close, listen

SITES = "london", "paris"
FLOOD_S, FLOOD_PER_S, FLOOD_MB = 4, 50_000, 100  # The worst that SECURITY.md gives for memory is 67 MB.


async def behind_nats(loadgen, story, **options):
    call = await loadgen.book(story, *SITES, **options)
    nats = [Nat(party) for party in call.parties]
    call.a.start(), call.b.start()
    await until(lambda: call.since, 10)
    return call, nats


async def roaming(testbed):
    """Parties change address, one or both at once, and at times just as their edge dies. The judge allows no gap of 1 s."""
    async with testbed.fleet("--lanes", "2", relays_per_site=3) as (fleet, loadgen):
        await fleet.start_all()
        calls = [await behind_nats(loadgen, "roaming", video=n == 0, says_per_s=10) for n in range(4)]
        for turn in range(12):
            await asyncio.sleep(1.2)
            for _, nats in calls:
                for nat in testbed.dice.sample(nats, 1 + turn % 2):
                    nat.move(f"127.99.{turn}.1" if turn % 3 else "127.0.0.1")
            if turn % 4 == 3:
                await fleet.stop(edge := calls[0][0].b.route()["edge"])
                fleet.start(edge)
        await asyncio.sleep(AFTERMATH_S)
        for call, nats in calls:
            kept = not call.a.saw("ended") and not call.b.saw("ended")
            testbed.verdicts.expect("P30: a party keeps its call when it changes address", kept, call.name)
            await call.end()
            nats[0].close(), nats[1].close()


def forgeries(token, other):
    """Tokens that nobody signed, made from a good one and another call's."""

    def encode(value):
        return base64.urlsafe_b64encode(json.dumps(value).encode()).decode().rstrip("=")

    header, body, signature = token.split(".")
    claims = json.loads(base64.urlsafe_b64decode(body + "=="))
    yield f"{header}.{encode(claims | {'exp': claims['exp'] + 1})}.{signature}"
    yield f"{header}.{encode(claims | {'class': 'video'})}.{signature}"
    yield f"{header}.{body}.{other.split('.')[2]}"
    yield f"{encode({'typ': 'JWT', 'alg': 'none'})}.{body}."


def apart_from_pings(nat):
    """What went up and what came down, less each ping and its one exact echo. A ping has no token, and anyone may send one (docs/design/trunk.md)."""
    pings = [data for data, _ in nat.up if data[5:] == b"ping"]
    echoes = collections.Counter(ping[1:5] + b"pong" for ping in pings)
    answers = collections.Counter(data[1:] for data in nat.down) - echoes
    return [data for data, _ in nat.up if data not in pings], list(answers.elements())


async def forge(testbed, fleet, loadgen):
    rogue = await loadgen.book("forged", *SITES)
    calls = [await loadgen.book("forged", *SITES) for _ in range(4)]
    for number, call in enumerate(calls):
        call.a.credential(token=list(forgeries(call.a.credential()["token"], rogue.a.credential()["token"]))[number])
    # A stranger's own directory, which honours its own key.
    issuer = await new_issuer(fleet, fleet.folder / "rogue.key")
    (fleet.folder / "rogue.toml").write_text(with_issuers((fleet.fleet / "directory.toml").read_text(), [issuer]))
    await fleet.run("mint", "--directory", fleet.folder / "rogue.toml", "--issuer", fleet.folder / "rogue.key",
                    "--from", SITES[0], "--to", SITES[1], f"{rogue.a.path}.json", f"{rogue.b.path}.json")
    nats = [Nat(call.a) for call in [*calls, rogue]]
    for call in [*calls, rogue]:
        call.a.start()
    await asyncio.sleep(2)
    for call, nat in zip([*calls, rogue], nats):
        await call.a.kill()  # Unless `connect` has itself rejected the token.
        await loadgen.withdraw(call)
        nat.close()
        hellos, answers = apart_from_pings(nat)
        testbed.verdicts.expect("P72: a forged token gets no answer", not answers and (hellos or call.a.exits == [2]), f"{call.name}: {len(hellos)} sent, {len(answers)} answers")
    testbed.verdicts.expect("P72: forgeries are counted", await fleet.count("relay_bad_tokens") >= sum(bool(nat.up) for nat in nats), "bad_tokens")


async def new_issuer(fleet, file):
    return tomllib.loads(await fleet.run("keygen", "--kind", "issuer", file))["issuers"][0]


def with_issuers(directory, keys):
    return re.sub(r"(?m)^issuers = .*", f"issuers = {json.dumps(keys)}", directory)


async def steal_token(testbed, loadgen):
    """The thief has a good token, but not the call's secret."""
    call = await loadgen.book("thief", *SITES, says_per_s=10)
    call.b.credential(secret="A" * 43)
    call.a.start(), call.b.start()
    await asyncio.sleep(3)
    await asyncio.gather(call.a.kill(), call.b.kill())
    await loadgen.withdraw(call)
    heard = [party.name for party in call.parties if party.saw("control", "delivered") or party.streams[0].numbers or party.streams[0].strange]
    testbed.verdicts.hold("P72: a token without the call's secret neither hears nor is heard", heard, len(call.a.said))


async def eavesdrop_and_replay(testbed, call, nat):
    """All that the party ever sent is sent again from a victim's address, and all that it got is given to it again."""
    seen, audio = b"".join([data for data, _ in nat.up] + nat.down), call.a.streams[0]
    secrets = [audio.packet(number)[-16:] for number in range(len(audio.sent))] + [call.name.encode()]
    secrets += [call.a.credential()[part][-20:].encode() for part in ("token", "secret")]
    testbed.verdicts.hold("P74: neither media, messages nor tokens can be read on the wire", [x for x in secrets if x in seen], len(secrets))
    answers, recorded = [], list(nat.up)
    victim = listen("127.99.99.1", lambda data, _: answers.append(data))
    for (data, edge), back in zip(recorded, nat.down * 9):
        victim.sendto(data, edge)
        nat.inner[edge].sendto(back, nat.party)
        await asyncio.sleep(0.001)
    await asyncio.sleep(1)
    close(victim)
    sent, got = sum(len(data) for data, _ in recorded), sum(map(len, answers))
    handshakes = sum(len(data) for data, _ in recorded[:2])
    testbed.verdicts.expect("P74: a replay draws no more bytes than its handshakes had", got <= handshakes, f"{got} for {handshakes} of {sent}")


def flood(target, datagrams):
    sock, start = socket.socket(type=socket.SOCK_DGRAM), time.time()
    sock.bind(("127.98.0.1", 0))
    for count in range(FLOOD_S * FLOOD_PER_S):
        sock.sendto(datagrams[count % len(datagrams)], target)
        if count % 100 == 0:
            time.sleep(max(0, start + count / FLOOD_PER_S - time.time()))


async def withstand(testbed, fleet, loadgen, what, datagrams):
    """London has one relay, so no call can avoid the flood."""
    before = (await fleet.metrics("london/0"))["process_resident_memory_bytes"]
    sender = multiprocessing.get_context("spawn").Process(target=flood, args=((fleet.hosts["london/0"][0], 7400), datagrams))
    await asyncio.to_thread(sender.start)
    await asyncio.sleep(FLOOD_S / 2)
    call = await loadgen.place("flooded", *SITES)
    prompt = call.since and call.since < call.joined + 1 and call.a.route()["edge"] == "london/0"
    testbed.verdicts.expect("P75: a new call gets in within 1 s during a flood", prompt, f"{what}: {call.a.events[:2]}")
    await asyncio.to_thread(sender.join)
    added_mb = ((await fleet.metrics("london/0"))["process_resident_memory_bytes"] - before) / 1e6
    testbed.verdicts.expect("P75: a flood leaves memory bounded", added_mb < FLOOD_MB, f"{what}: {added_mb} MB")


async def strangers(testbed):
    async with testbed.fleet(relays_per_site=1) as (fleet, loadgen):
        await fleet.start_all()
        call, nats = await behind_nats(loadgen, "watched", says_per_s=10)
        await asyncio.gather(forge(testbed, fleet, loadgen), steal_token(testbed, loadgen))
        await eavesdrop_and_replay(testbed, call, nats[0])
        dice = random.Random(testbed.dice.random())
        recorded = [data for data, (host, _) in nats[0].up if host == fleet.hosts["london/0"][0]]
        await withstand(testbed, fleet, loadgen, "junk", [dice.randbytes(dice.randrange(1400)) for _ in range(1000)])
        await withstand(testbed, fleet, loadgen, "altered recordings", [data[:-4] + dice.randbytes(4) for data in recorded])
        await withstand(testbed, fleet, loadgen, "forged handshakes", [recorded[0][:8] + dice.randbytes(len(recorded[0]) - 8) for _ in range(5000)])
        await withstand(testbed, fleet, loadgen, "a recorded handshake", recorded[:1])
        calls = list(loadgen.calls)
        await call.end()
        nats[0].close(), nats[1].close()
        testbed.verdicts.figures["datagrams that the flooded fleet read"].append(await fleet.count("socket_received"))
    harms = [why for call in calls if call.since and (why := harm(call, call.since, call.until, loadgen.stalls))]
    testbed.verdicts.hold("P74 P75: replays and floods harm no call", harms, len(calls))
