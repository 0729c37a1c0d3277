"""Promise 3 when a party's own memory fails it: state files that are old, damaged, full or missing, and tokens that have expired."""

import asyncio
import socket
import subprocess
from pathlib import Path

from calls import WINDOW, until
from judge import judge_control
from media import AUDIO, Stream
from smalldisk import OnDisk, SmallDisk, move_in

SITES = "london", "paris"


def bodies(party):
    return [event["body"] for event in party.saw("control")]


def state_of(party):
    return Path(f"{party.path}.state")


async def exchange(call, count=5):
    """Each says a few things. Gives whether all were acknowledged."""
    await until(lambda: call.a.listening and call.b.listening, 5)
    for party in call.parties * count:
        party.say()
    return await until(lambda: all(party.acked() == len(party.said) for party in call.parties), 5)


async def old_copy(testbed, loadgen):
    """A is put back to an earlier state, and says new things under numbers that it has used."""
    call = await loadgen.place("old-state", *SITES, state=True, says_per_s=0)
    a, files = call.a, [state_of(call.a), Path(f"{call.a.path}.state.printed")]
    await exchange(call)
    await a.kill()
    old = [file.read_bytes() for file in files]
    a.revive()
    await exchange(call)
    await a.kill()
    for file, content in zip(files, old):
        file.write_bytes(content)
    first_story, a.said = a.said, a.said[:5]
    a.revive()
    await until(lambda: a.listening, 5)
    for _ in range(10):
        a.say(100, "y")
    await asyncio.sleep(3)
    await loadgen.withdraw(call)
    last = [event for event in a.events if event["life"] == 2]
    testbed.verdicts.expect("P57: an old state file gets an error", any(event["event"] == "error" for event in last), f"{call.name}: {last}")
    acked, new = max([event["seq"] - 5 for event in last if event["event"] == "acked"], default=0), bodies(call.b)[10:]
    right = bodies(call.b)[:10] == first_story and new == a.said[5 : 5 + len(new)] and len(new) >= acked
    right &= not (any("join without it" in event.get("message", "") for event in last) and (acked or new))
    testbed.verdicts.expect("P57: an old state file gets no acknowledgement", acked <= 0, f"{call.name}: {last}")
    numbers = [event["seq"] for event in call.b.saw("control")]
    testbed.verdicts.expect("P57: an old state file makes the other party repeat no number", numbers == list(range(1, len(numbers) + 1)), f"{call.name}: {numbers}")
    ids = [(event["stream"], event["seq"]) for event in call.b.saw("control")]
    right &= len(set(ids)) == len(ids)
    testbed.verdicts.expect("P5 P57: what is said from an old state file comes in order, with no hole, or is not acknowledged", right, f"{call.name}: {acked} acknowledged; {bodies(call.b)}")


async def damaged(testbed, loadgen, suffix):
    """A party whose file is spoilt must either refuse to start, or be right. The sound file is then put back."""
    call, dice = await loadgen.place("bad-state", *SITES, state=True, says_per_s=0), testbed.dice
    a, file = call.a, Path(f"{call.a.path}.state{suffix}")

    def flip(sound):
        at = dice.choice([at for at, byte in enumerate(sound) if byte])
        return sound[:at] + bytes([sound[at] ^ 1 << dice.randrange(8)]) + sound[at + 1 :]

    spoilers = [flip] * 8 + [lambda sound: sound[: len(sound) // 2], lambda sound: dice.randbytes(len(sound))]
    for spoil in spoilers + [lambda _: Path(f"{call.b.path}.state{suffix}").read_bytes()]:
        await exchange(call, 2)
        await asyncio.sleep(0.2)
        await a.kill()
        sound = file.read_bytes()
        file.write_bytes(spoil(sound))
        a.revive()
        await until(lambda: a.listening or a.life.done(), 3)
        if a.life.done():
            testbed.verdicts.expect("P56: a bad state file gives status 2", a.exits[-1] == 2, f"{a.name}: {a.exits}")
            file.write_bytes(sound)
            a.revive()
    testbed.verdicts.expect("P56: a call goes on after damage to a state file", await exchange(call), call.name)
    await loadgen.withdraw(call)
    for party in call.parties:
        judge_control(party, party.peer, testbed.verdicts, "P56")


async def full_disk(testbed, loadgen):
    """A's disk fills while both talk. It may stop or wait, but it must skip and repeat nothing."""
    call = await loadgen.book("full-state", *SITES, says_per_s=10)
    a = call.a
    with SmallDisk(move_in(a), 4) as disk:
        a.reader = OnDisk(disk)
        a.flags = call.b.flags = WINDOW
        a.start(state=True), call.b.start()
        for kill in (False, True) * 2:
            await asyncio.sleep(1.5)
            disk.fill()
            a.say(16384), call.b.say(16384)
            await asyncio.sleep(1.5)
            if kill or a.life.done():
                await a.kill()
            disk.free()
            if a.life.done():
                a.switch_window()
                a.revive()
        call.says_per_s = 0
        testbed.verdicts.expect("P56: a call goes on after its state's disk was full", await exchange(call), call.name)
        await loadgen.withdraw(call)
    for party in call.parties:
        judge_control(party, party.peer, testbed.verdicts, "P56")


async def twins(testbed, loadgen):
    """The same command is started again while the first still runs, as a confused supervisor might."""
    call = await loadgen.place("twins", *SITES, state=True, says_per_s=10)
    ports = [str(Stream(0, 0, AUDIO).inlet[1]) for _ in range(2)]
    command = [call.program, "connect", f"{call.a.path}.json", "--audio-in", ports[0], "--audio-out", ports[1], "--state", state_of(call.a)]
    twin = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    await asyncio.sleep(3)
    twin.kill()
    testbed.verdicts.expect("P56: a state file that is in use gives status 2", twin.wait() == 2, twin.returncode)


async def after_the_end(testbed, loadgen):
    """The command is run again when the call is over, and the mailbox still holds its fragments."""
    call = await loadgen.book("over", *SITES, says_per_s=0)
    call.a.start(state=True)
    for _ in range(5):
        call.a.say()
    await until(lambda: call.a.acked() == 5, 5)
    call.a.hang_up()
    for _ in range(2):
        call.b.start(state=True)
        await until(call.b.life.done, 10)
        await call.b.kill()
    await loadgen.withdraw(call)
    judge_control(call.a, call.b, testbed.verdicts)


async def new_lines(testbed, loadgen, presence, goodbye):
    """A runs three times without state, saying more each time. B keeps state, and is there when `presence` says so.

    With `goodbye`, the last incarnation hangs up. Else it is killed like the others.
    """
    call, lives = await loadgen.book(f"lines-{presence}", *SITES, says_per_s=0), []
    a, b = call.parties

    async def bring(wanted):
        there = b.process and not b.life.done()
        if there and not wanted:
            await b.kill()
        elif wanted and not there:
            b.start(state=True)

    for life, wanted in enumerate(presence):
        await bring(wanted == "1")
        a.start()
        a.said = []
        for _ in range(5 + 2 * life):
            a.say(30, "abc"[life])
        await asyncio.sleep(3)
        if goodbye and life == 2:
            a.hang_up()
            await until(a.life.done, 30)
        await a.kill()
        lives.append((a.said, max((event["seq"] for event in a.saw("acked") if event["life"] == life), default=0)))
    await bring(not b.saw("ended"))
    await asyncio.sleep(5)
    b.hang_up()
    await until(b.life.done, 30)
    await loadgen.withdraw(call)
    for life, (said, acked) in enumerate(lives):
        got = [body for body in bodies(b) if body in said]
        right = got == said[: len(got)] and len(got) >= acked
        testbed.verdicts.expect("P58: a life without state has its acknowledged messages delivered", right, f"{call.name}, life {life}: {acked} acknowledged, {got}")
        testbed.verdicts.expect("P58: a party that restarts without state starts a new line", acked == len(said), f"{call.name}, life {life}: {acked}")
    in_order = bodies(b) == [body for said, _ in lives for body in said]
    testbed.verdicts.expect("P58: an earlier line is delivered first", in_order, f"{call.name}: {[body.split()[1] + body[-1] for body in bodies(b)]}")


async def state_files(testbed):
    async with testbed.world(sites=list(SITES), relays_per_site=2) as (_, loadgen):
        stories = [story(testbed, loadgen) for story in (old_copy, full_disk, twins, after_the_end)]
        stories += [new_lines(testbed, loadgen, f"{presence:03b}", goodbye) for presence in range(8) for goodbye in (False, True)]
        await asyncio.gather(*stories, *(damaged(testbed, loadgen, suffix) for suffix in ("", ".printed")))


async def turned_away(testbed, loadgen, reason, state):
    """A leaves messages. B is not let in at first, and collects them when it comes again with a better credential."""
    name = f"call-{testbed.dice.random()}"
    call = await loadgen.book(reason, *SITES, says_per_s=0, minting=["--call", name])
    good, late = call.b.credential(), await loadgen.book("late", *SITES, minting=["--call", name, "--valid-s", "1"])
    await loadgen.withdraw(late)
    call.a.start()
    for size in (0, 16384, 0):
        call.a.say(size)
    await asyncio.gather(until(lambda: call.a.acked() == 3, 10), asyncio.sleep(2.5))
    with socket.socket(type=socket.SOCK_DGRAM) as void:
        void.bind(("127.0.0.1", 0))
        nowhere = [edge | {"address": "%s:%d" % void.getsockname()} for edge in good["edges"]]
        call.b.credential(**{"expired": {"token": late.b.credential()["token"]}, "unreachable": {"edges": nowhere}}[reason])
        call.b.start(state)
        await until(call.b.life.done, 40)
    told = [event["reason"] for event in call.b.saw("refused")]
    testbed.verdicts.expect("P59: a party that no edge lets in is told why", (told, call.b.exits) == ([reason], [1]), f"{call.name}: {call.b.events}")
    call.b.credential(**good)
    call.b.start(state)
    waited = await until(lambda: bodies(call.b) == call.a.said and call.since, 10)
    testbed.verdicts.expect("P59: the messages of a party that no edge let in wait for it", waited, f"{call.name}: {call.b.events}")
    await loadgen.withdraw(call)
    judge_control(call.a, call.b, testbed.verdicts)


async def not_let_in(testbed):
    async with testbed.fleet(stores=3) as (fleet, loadgen):
        await fleet.start_all()
        await asyncio.gather(*(turned_away(testbed, loadgen, why, state) for why in ("expired", "unreachable") for state in (False, True)))
