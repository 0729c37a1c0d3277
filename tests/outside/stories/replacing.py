"""Promise 3 when a party is replaced without noticing, or is given another token, or comes back as its mailbox is down."""

import asyncio
import time

from calls import until
from conversation import A, B, Conversation
from nat import Nat, lose
from rogue import mint_again, needs_cryptography
from stories.memory import background

RETENTION_S, MEMORY_S, TOKEN_S = 4, 8, 4  # In place of ten minutes, a day and an hour.
STORED = "replacements that stored a message unheard, %"


async def replaced(testbed, loadgen, for_s, is_paused, is_away):
    """B hears nothing for so long, while A is started again and stores a message. The new A dies, and the old one, which may have been paused meanwhile, talks on.

    If B `is_away`, it has been cut off both ways for 3 s before that.
    """
    it = await Conversation.book(testbed, loadgen, f"replaced-{for_s}-{'paused' if is_paused else 'running'}{'-away' * is_away}", "P7 P121")
    nat = Nat(it.call.b)
    old, b = await it.join_both((False, True))
    await it.talk(old, 2)
    passing = nat.uplink
    nat.uplink, nat.downlink = lose if is_away else passing, lose
    await asyncio.sleep(3 * is_away)
    end = time.time() + for_s
    pausing = asyncio.create_task(old.pause(for_s) if is_paused else asyncio.sleep(for_s))
    it.say(new := await it.join(A))
    await until(lambda: new.saw("acked"), end - 0.05 - time.time())
    testbed.verdicts.figures[STORED].append(100 * bool(new.saw("acked")))
    await new.kill()
    await pausing
    nat.uplink = nat.downlink = passing
    await it.talk(old, 2, due=False)
    await old.kill()
    await it.talk(await it.join(A), 1)
    await it.collect(b)
    nat.close()


async def replaced_unawares(testbed):
    async with testbed.fleet(stores=3) as (fleet, loadgen):
        await fleet.start_all()
        await background(loadgen, 2)

        async def in_turn(*ways):
            for for_s in (0.3, 0.6, 0.9, 1.3, 3):
                await replaced(testbed, loadgen, for_s, *ways)

        await asyncio.gather(*(in_turn(is_paused, is_away) for is_paused in (True, False) for is_away in (True, False)))
        stored = testbed.verdicts.figures[STORED]
        testbed.verdicts.expect("own: a quarter of the replacements stored a message unheard", sum(stored) >= 25 * len(stored), stored)


async def unheard_state(testbed):
    """A saves a message while it is offline, and is killed before it has a record. It talks on without that state, and then goes back to it.

    In the second call nothing comes between, so the state is the latest, and its message must get through.
    So it must in the third, where A had talked before with another state.
    """
    async with testbed.fleet(stores=3) as (fleet, loadgen):
        await fleet.start_all()
        await background(loadgen, 2)
        old, latest, second = both = [await Conversation.book(testbed, loadgen, f"unheard-{age}", "P7 P57") for age in ("old", "latest", "second")]
        await second.talk(a := await second.join(A, True), 2)
        await a.kill()
        second.restore(A)
        nats = [Nat(it.call.a) for it in both]
        for it, nat in zip(both, nats):
            passing, nat.uplink = nat.uplink, lose
            it.say(a := await it.join(A, True))
            await asyncio.sleep(1)
            await a.kill()
            nat.uplink = passing
        backup = old.back_up(A)
        old.restore(A)
        a, b = await old.join_both((True, True))
        await old.talk(a, 3)
        await a.kill()
        old.restore(A, backup)
        await old.talk(await old.join(A, True), 1, due=False)
        await old.collect(b)
        for it in (latest, second):
            a, b = await it.join_both((True, True))
            await it.talk(a, 1)
            await it.collect(b)
        for nat in nats:
            nat.close()


async def again(testbed, loadgen, wait_s):
    """A leaves mail under a short token. B's is minted again to last far longer, with its other claims kept, and B comes so much later."""
    it = await Conversation.book(testbed, loadgen, f"minted-again-{wait_s}", "P68 P120", minting=("--valid-s", str(TOKEN_S)))
    await it.talk(a := await it.join(A, True), 3)
    await a.kill()
    await asyncio.sleep(wait_s)
    mint_again(loadgen.world, it.call.b, exp=int(time.time()) + 3600)
    it.is_recoverable = wait_s < RETENTION_S + TOKEN_S  # No store could know to keep it longer. B must then be told.
    await it.collect(await it.join(B, True), 5)


async def minted_again(testbed):
    needs_cryptography()
    async with testbed.fleet(stores=3) as (fleet, loadgen):
        fleet.configure(fleet.hosts, retention_s=RETENTION_S, memory_s=MEMORY_S)
        await fleet.start_all()
        await background(loadgen, 2)
        await asyncio.gather(*(again(testbed, loadgen, wait_s) for wait_s in (5, 15, 60)))
