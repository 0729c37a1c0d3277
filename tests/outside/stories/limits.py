"""Promise 3 at the mailbox's limits: its quota, its retention, and a disk that is full."""

import asyncio
import contextlib

from calls import until
from judge import judge_control
from smalldisk import SmallDisk
from stories.messages import collect, leave_messages

QUOTA, RETENTION_S, TOKEN_S = 20, 8, 4
OVERSTAY_S = RETENTION_S / 16 + 4 + 1  # By how much a fragment may be kept too long, and a second for etcd to notice.


async def ring(loadgen, story, sizes):
    """A call whose party A talks before B has joined."""
    call = await loadgen.book(story, "london", "paris", says_per_s=0)
    call.a.start()
    for size in sizes:
        call.a.say(size)
    return call


async def over_quota(testbed, loadgen):
    call = await ring(loadgen, "quota", [0] * (QUOTA + 10))
    await asyncio.sleep(3)
    right = (0 < call.a.acked() <= QUOTA if call.world.stores else not call.a.acked()) and call.a.saw("error")
    testbed.verdicts.expect("P69: a full mailbox gives an error, and no acknowledgement", right, f"{call.name}: {call.a.acked()} acknowledged")
    call.b.start()
    passed = await until(lambda: call.a.acked() == len(call.a.said), 5)
    testbed.verdicts.expect("P69: what the mailbox rejected is still tried directly", passed, call.name)


async def stored(call):
    """One file acknowledges nothing, so we can only give it time."""
    await until(lambda: call.a.acked() == len(call.a.said), 5 if call.world.stores else 2)


async def collected_after(testbed, loadgen, wait_s, is_expired=False, is_brief=False):
    """A's first messages are `wait_s` old when B comes for them, and its last are fresh. A is dead by then.

    Mail outlives its token, so it can expire only for a party that had joined, and comes back with its state.
    """
    call = await loadgen.book("retention", "london", "paris", says_per_s=0, minting=("--valid-s", str(TOKEN_S)) * is_brief)
    call.a.start()
    if is_brief:
        call.b.start(state=True)
        await until(lambda: call.since, 5)
        await asyncio.sleep(0.5)
        await call.b.kill()
    for _ in range(3):
        call.a.say()
    await asyncio.gather(stored(call), asyncio.sleep(wait_s))
    call.a.say(), call.a.say()
    await stored(call)
    await call.a.kill()
    call.b.start(state=is_brief)
    await until(lambda: len(call.b.saw("control")) == 5 or call.b.saw("error"), 5)
    await asyncio.sleep(2)
    await call.b.kill()
    await loadgen.withdraw(call)
    if not is_expired:
        testbed.verdicts.expect("P18 P68: a fragment is kept for its retention, and while its token is good", len(call.b.saw("control")) == 5, f"{call.name}: {call.b.events}")
        judge_control(call.a, call.b, testbed.verdicts)
    else:
        right = call.b.saw("error") and not call.b.saw("control")
        testbed.verdicts.expect("P68: an expired fragment is reported, and none after it is delivered", right, f"{call.name}: {call.b.events}")


async def limits(testbed, stores):
    async with testbed.fleet(stores=stores) as (fleet, loadgen):
        fleet.configure(fleet.hosts, quota=QUOTA, retention_s=RETENTION_S)
        await fleet.start_all()
        waits = [(RETENTION_S - 1, False), (RETENTION_S + OVERSTAY_S, False), (RETENTION_S + TOKEN_S + OVERSTAY_S + 1, True, True),
                 (RETENTION_S + TOKEN_S - 1, False, True)]
        await asyncio.gather(over_quota(testbed, loadgen), *(collected_after(testbed, loadgen, *wait) for wait in waits))


async def limits_of_redb(testbed):
    await limits(testbed, stores=0)


async def limits_of_etcd(testbed):
    await limits(testbed, stores=3)


async def overfill(loadgen):
    """Parties leave 3 MB of fragments, and die unheard. So the store has the only copy of what it took."""
    calls = [await ring(loadgen, "full", [16384] * 12) for _ in range(16)]
    await asyncio.sleep(9)
    await asyncio.gather(*(call.a.kill() for call in calls))
    return calls


async def says_so(testbed, calls, earlier):
    stopped = [call for call in calls if call.a.acked() < len(call.a.said)]
    testbed.verdicts.expect("P69: a full store gives the sender an error", any(call.a.saw("error") for call in stopped), testbed.folder.name)
    earlier.b.start()
    testbed.verdicts.expect("P69: fragments can be fetched from a full store", await until(lambda: earlier.b.saw("peer_hung_up"), 5) and len(earlier.b.saw("control")) == len(earlier.a.said), testbed.folder.name)


async def lost_nothing(testbed, loadgen, calls):
    testbed.verdicts.expect("P69: a full store stops acknowledging", any(call.a.acked() < len(call.a.said) - 2 for call in calls), testbed.folder.name)
    testbed.verdicts.hold("P20 P118: one file acknowledges nothing", [call.name for call in calls if call.a.acked() and not call.world.stores], len(calls))
    for call in calls:
        call.b.start()
    await until(lambda: all(len(call.b.saw("control")) >= call.a.acked() for call in calls), 20)
    await asyncio.gather(*(call.b.kill() for call in calls))
    for call in calls:
        await loadgen.withdraw(call)
        judge_control(call.a, call.b, testbed.verdicts)


async def full_disks(testbed, stores):
    async with testbed.fleet(stores=stores) as (fleet, loadgen):
        keepers = fleet.stores or ["london/0"]
        with contextlib.ExitStack() as stack:
            disks = [stack.enter_context(SmallDisk(fleet.home(name), 200 if stores else 16)) for name in keepers]
            for name, disk in zip(keepers, disks):
                fleet.start(name, *disk.enter)
            await fleet.start_all()
            earlier = await leave_messages(testbed, loadgen, is_replicated=bool(stores))
            for disk in disks:
                disk.fill()
            calls = await overfill(loadgen)
            await says_so(testbed, calls, earlier)
            for disk in disks:
                disk.free()
            await collect(later := await leave_messages(testbed, loadgen, 30, bool(stores)))
            testbed.verdicts.expect("P69: a store takes mail again when it has space", len(later.b.saw("control")) == len(later.a.said), testbed.folder.name)
            await until(earlier.b.life.done, 20)
            await lost_nothing(testbed, loadgen, calls)


async def redb_on_a_full_disk(testbed):
    await full_disks(testbed, stores=0)


async def etcd_on_full_disks(testbed):
    await full_disks(testbed, stores=3)


async def etcd_quota(testbed, **limits):
    async with testbed.fleet(stores=3) as (fleet, loadgen):
        fleet.configure(fleet.hosts, quota_mib=1, **limits)
        await fleet.start_all()
        earlier = await leave_messages(testbed, loadgen)
        calls = await overfill(loadgen)
        await says_so(testbed, calls, earlier)
        await lost_nothing(testbed, loadgen, calls)


async def etcd_at_its_quota(testbed):
    await etcd_quota(testbed)


async def etcd_at_its_quota_with_short_leases(testbed):
    """etcd seems to notice its quota only when it grants a lease, which a short retention makes it do sooner."""
    await etcd_quota(testbed, retention_s=32)
