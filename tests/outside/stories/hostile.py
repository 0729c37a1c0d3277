"""What a party with a good token can do, if it does not use the library. A relay could do the same to its call."""

import asyncio
import dataclasses
import re
import time

from judge import harm, judge_media
from loopback import Loopback
from rogue import AUDIO, CONTROL, REFUSED, SIGNAL, VIDEO, Rogue, mint_again, needs_cryptography
from stock_clients import Ice, StockCall
from stories.memory import background


def memory_mb(pid):
    with open(f"/proc/{pid}/status") as status:
        return int(re.search(r"VmHWM:\s*(\d+)", status.read())[1]) / 1e3


def unharmed(testbed, loadgen, claim, calls):
    testbed.verdicts.hold(claim, [why for call in calls if (why := harm(call, call.since, call.until, loadgen.stalls))], len(calls))


async def empty_packet(testbed):
    """A burst that the reservation allows ends with a packet of no bytes. The party that it is for leaves while it is queued.

    A WebRTC party can't be admitted with a library's. So one call is refused, and its burst is sent all the same. In the others
    that party is admitted as a library's, and then joins again by ICE.
    """
    needs_cryptography()
    async with testbed.fleet("--link-mbps", "100") as (fleet, loadgen):
        await fleet.start_all()
        calls = await background(loadgen, 2)
        for is_disguised in (False, True, True, True):
            call = await loadgen.book("empty", "london", "paris", video=True, says_per_s=0)
            loadgen.forget(call)
            sender = Rogue(call.a.credential())
            if is_disguised:
                disguise = Rogue(call.b.credential(), sender.edge["name"])
                testbed.verdicts.expect("own: our own caller is admitted", all(await asyncio.gather(sender.join(8), disguise.join(8))), call.name)
                disguise.close()
            browser = Ice(call.b.credential(), only=sender.edge["name"])
            stock = StockCall(loadgen, "empty", [browser, Ice(call.b.credential(), only="nobody")], False, "")
            stock.is_judged, stock.sends[0][0].client.hears = False, []
            if not is_disguised:
                await sender.join(8)
                testbed.verdicts.expect("P76: a library's call to a WebRTC party is refused", sender.state == REFUSED, call.name)
            for _ in range(20):
                sender.attach()
                await asyncio.sleep(0.1)
            second = Rogue(call.b.credential(), sender.edge["name"])
            testbed.verdicts.expect("own: our own caller is welcomed", is_welcome := await second.welcomed(), call.name)
            if is_welcome:
                for number in range(110):
                    sender.send(bytes([VIDEO]) + bytes([number]) * 1000)
                sender.send(bytes([VIDEO]), bytes([AUDIO]), bytes([CONTROL]), bytes([SIGNAL]), b"")
                second.send()
            await stock.end()
            await asyncio.sleep(1)
            sender.close(), second.close()
    unharmed(testbed, loadgen, "P76 P101: an empty packet harms no other call", calls)


async def junk_at_the_other(testbed, loadgen):
    """It has no secret. It sends junk of each kind, and gives the other party its own packets back."""
    call, dice = await loadgen.book("junk", "london", "paris", video=True, says_per_s=5), testbed.dice
    call.b.start()
    testbed.verdicts.expect("own: our own caller is admitted", await (rogue := Rogue(call.a.credential())).join(), call.name)
    call.since, before = time.time(), memory_mb(call.b.process.pid)
    for turn in range(800):
        rogue.send(bytes([dice.choice([AUDIO, VIDEO, VIDEO, CONTROL])]) + dice.randbytes(dice.choice([0, 1, 3, 17, 20, 100, 1200])))
        if rogue.heard:
            rogue.send(dice.choice(rogue.heard[-10:]))
        if turn % 10 == 0:
            rogue.attach()
        await asyncio.sleep(0.01)
    is_alive = not call.b.life.done()
    added_mb = is_alive and memory_mb(call.b.process.pid) - before
    testbed.verdicts.expect("P76: a party can't crash the other, or fill its memory", is_alive and added_mb < 50, f"{call.b.exits}, {added_mb} MB")
    for _ in range(2000):  # And then at the edge itself.
        rogue.send(bytes([SIGNAL, 1, dice.randrange(6)]) + bytes(dice.choice([0, 0, 1, 1, 2, 8, 127, 255]) for _ in range(dice.randrange(40))))
        await asyncio.sleep(0.001)
    await call.b.kill()
    await loadgen.withdraw(call)
    rogue.close()
    taken = [*call.b.saw("control", "delivered"), *(item for stream in call.a.streams for item in [*stream.numbers, *stream.strange])]
    testbed.verdicts.hold("P76: junk, and a party's own packets, are not taken for the other's", taken[:3], len(rogue.heard))
    seen, audio = b"".join(payload for payload in rogue.heard if payload[0] != VIDEO), call.b.streams[0]
    secrets = [audio.packet(number)[-16:] for number in range(len(audio.sent))] + [call.name.encode()]
    testbed.verdicts.hold("P76: what an edge passes on can't be read", [secret for secret in secrets if secret in seen], len(secrets) * bool(seen))


class Elsewhere(Loopback):
    network = "127.95.0"


async def in_the_middle(testbed, loadgen, other):
    """We stand between two real parties, as their relays do: their call has one name in two fleets, and each takes us for the other.
    We repeat, alter, reorder and delay what passes."""
    call, far = [await it.book("middle", "london", "paris", says_per_s=10, minting=("--call", "middle")) for it in (loadgen, other)]
    other.forget(far)
    dice = testbed.dice
    ours = [call.b.credential(), far.a.credential()]
    call.b.credential(**{key: far.b.credential()[key] for key in ("token", "edges")})
    call.a.start(), call.b.start()
    rogues = [Rogue(credential) for credential in ours]
    testbed.verdicts.expect("own: our own caller is admitted", all(await asyncio.gather(*(rogue.join() for rogue in rogues))), call.name)
    later = asyncio.get_running_loop().call_later
    for turn in range(2000):
        for source, target in (rogues, rogues[::-1]):
            if turn % 40 == 0:
                source.attach()
            while source.heard:
                payload = source.heard.pop(0)
                at = dice.randrange(len(payload) - 1) + 1
                target.send(payload[:at] + bytes([payload[at] ^ 1 << dice.randrange(8)]) + payload[at + 1 :])
                for delay_s in (dice.uniform(0, 0.05), dice.uniform(0, 0.1), dice.uniform(0, 1.5)):
                    later(delay_s, target.send, payload)
        await asyncio.sleep(0.005)
    await asyncio.sleep(1.6)
    await asyncio.gather(call.a.kill(), call.b.kill())
    await loadgen.withdraw(call)
    rogues[0].close(), rogues[1].close()
    for party in call.parties:
        party.about = "P15"  # We say of each copy that it is fresh.
        judge_media(party, party.streams[0], testbed.verdicts)
        got = [event["body"] for event in party.peer.saw("control")]
        testbed.verdicts.expect("P5 P76: a relay can't forge, repeat or reorder messages", got == party.said[: len(got)], party.name)
        testbed.verdicts.expect("own: media and messages passed through us", got and party.streams[0].numbers, f"{party.name}: {party.events[-3:]}")


async def hostile_party(testbed):
    needs_cryptography()
    async with testbed.fleet() as (fleet, loadgen):
        await fleet.start_all()
        calls = await background(loadgen)
        await junk_at_the_other(testbed, loadgen)
        async with dataclasses.replace(testbed, folder=testbed.folder / "other").fleet(kind=Elsewhere, relays_per_site=1) as (second, other):
            await second.start_all()
            await in_the_middle(testbed, loadgen, other)
    unharmed(testbed, loadgen, "P42 P76: a hostile party harms no other call", calls)


async def forged_tickets(testbed):
    """The link is full. A newcomer shows tickets that are not its own, and then one token is shown everywhere, again and again."""
    needs_cryptography()
    async with testbed.fleet("--link-mbps", "10", relays_per_site=3) as (fleet, loadgen):
        await fleet.start_all()
        rogues = []

        async def pair(ticket=lambda _: None):
            call = await loadgen.book("rogue", "london", "paris", video=True, says_per_s=0)
            loadgen.forget(call)
            rogues.extend(both := [Rogue(party.credential()) for party in call.parties])
            await asyncio.gather(*(rogue.join(ticket=ticket(side)) for side, rogue in enumerate(both)))
            return call, both

        greedy, admitted = await pair()
        tickets = [rogue.ticket for rogue in admitted]
        testbed.verdicts.expect("own: our own caller is admitted", all(tickets), greedy.name)
        calls = []
        while (call := await loadgen.place("honest", "london", "paris", video=True)).since and len(calls) < 8:
            calls.append(call)
            admitted[0].attach(), admitted[1].attach()
        forgeries = {
            "another call's": lambda side: tickets[side],
            "altered": lambda side: tickets[side][:-1] + bytes([tickets[side][-1] ^ 1]),
            "random": lambda side: testbed.dice.randbytes(len(tickets[side])),
        }
        for what, ticket in forgeries.items():
            _, both = await pair(ticket)
            testbed.verdicts.expect("P77: a ticket that is not a party's own gets it into no full link", {rogue.state for rogue in both} == {REFUSED}, what)
            admitted[0].attach(), admitted[1].attach()

        credential = greedy.a.credential()
        for turn in range(40):
            rogues.extend(everywhere := [Rogue(credential, edge["name"]) for edge in credential["edges"]])
            await asyncio.sleep(0.15)
            admitted[1].attach()
            for number, rogue in enumerate(rogue for rogue in everywhere if rogue.sealer):
                rogue.attach(tickets[0], moves=2 + turn * 8 + number)
                for _ in range(20):
                    rogue.send(bytes([VIDEO]) + testbed.dice.randbytes(1200))

        mint_again(fleet, greedy.a, aud="another-fleet"), mint_again(fleet, greedy.b)
        rogues.extend(both := [Rogue(party.credential()) for party in greedy.parties])
        welcomes = [await rogue.welcomed() for rogue in both]
        testbed.verdicts.expect("P77: a token for another fleet gets no answer", welcomes == [False, True], welcomes)
        for rogue in rogues:
            rogue.close()
    unharmed(testbed, loadgen, "P42 P77: forged tickets and greedy attaching harm no call", calls)
