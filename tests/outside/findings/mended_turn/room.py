"""Honest clients of TURN where room is short.

    lanes        Relays of $MBPS Mbit/s (100) with $LANES lanes (8), two at each site. Calls with $VIDEO kbit/s (5000) are placed one
                 at a time. All but the first $HELD (0) end at once. None may be refused.               Control: one lane.
    first-refusal  The same at the default of 1,000 Mbit/s, with 16 lanes. 60 calls of 5 Mbit/s must fit.  Control: one lane.
    cameras      The first fleet, with three calls by ICE whose names state no video. They send 1.4 Mbit/s. Control: one lane.
    late-bind    An admitted call without ICE talks by Send indications for 20 s, with its camera off. The link fills, and
                 then one party binds a channel. Its audio must go on.                                  Control: it binds none.
    restart      An admitted call restarts ICE at a sibling of its server, with the same names and streams. That sibling is full.
                 With --drain its old server has been drained.                                          Control: it has room.
    busy-block   Another program has 200 consecutive ports of the 1,000. 200 clients must get the others.  Control: it has none.
    files        A relay may open 1,500 files, and allocations use all that they get. It must still serve its admin port and
                 take a change of the directory.                                                        Control: 100 allocations.
"""
import collections
import os
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "floating"))
from floats import Client, Fleet, Party, allocated, for_all, wait_for
from rig.base import CONTROL, named_case, need, play, say, start_process
from rig.stock import loop, now


def setting(name, default):
    return os.environ.get(name, str(default))


def dial(fleet, terms, ice=False, places=("london/0", "paris/0")):
    a, b = two = [Party(it, ice) for it in allocated([Client(fleet, fleet[it].ip, terms=terms) for it in places])]
    codes = []
    a.aim(b, codes.append), b.aim(a, codes.append)
    loop.run(3, lambda: len(codes) == 2)
    [it.talk() for it in two]
    return two, codes == [0, 0] and bool(loop.run(1, lambda: a.ages and b.ages))


def end(two):
    for it in two:
        it.is_open = False
        it.client.refresh(seconds=0)


def lanes():
    flags, video = ["--relay-mbps", setting("MBPS", 100)], setting("VIDEO", 5000)
    fleet = Fleet({"london": 2, "paris": 2}, lanes=1 if CONTROL else int(setting("LANES", 8)), addresses=0, flags=flags)
    loop.run(4)
    held, results = int(setting("HELD", 0)), []
    for _ in range(int(setting("CALLS", 10))):
        two, is_heard = dial(fleet, f"v{video}f", bool(setting("ICE", "")))
        results.append(is_heard)
        if not is_heard or sum(results) > held:
            end(two)
            loop.run(0.3)
    say(results, fleet.metrics(fleet["london/0"], "refused|reserved"))
    return not all(results), f"{results.count(False)} of {len(results)} calls were refused"


def first_refusal():
    fleet = Fleet({"london": 2, "paris": 2}, lanes=1 if CONTROL else int(setting("LANES", 16)), addresses=0, flags=["--link-mbps", "10000"])
    loop.run(4)
    count = 0
    while count < 60 and (placed := dial(fleet, "v5000f"))[1]:
        count += 1
        for it in placed[0]:
            it.is_open = False
    share = fleet.metrics(fleet["london/0"], "reserved_ratio").get('reserved_ratio{to=""}', 0)
    return count < 60, f"{count} calls of 60 were admitted before a refusal, with {share:.0%} of the site reserved"


def cameras():
    flags = ["--relay-mbps", setting("MBPS", 100)]
    fleet = Fleet({"london": 2, "paris": 2}, lanes=1 if CONTROL else int(setting("LANES", 8)), addresses=0, flags=flags)
    loop.run(4)
    placed = [dial(fleet, "f", True) for _ in range(int(setting("CALLS", 3)))]
    need(all(it[1] for it in placed), "a call of audio was refused")
    parties = [party for two, _ in placed for party in two]
    [it.talk(150, audio=False) for it in parties]
    began = now()
    loop.run(8)
    shares = [round((it.heard(began) - sum(at >= began for at in it.audio)) / (150 * (now() - began)), 2) for it in parties]
    return min(shares) < 0.9, f"in the first 8 s the parties got these shares of their video: {shares}"


def late_bind():
    fleet = Fleet({"london": 1, "paris": 1}, lanes=1, addresses=0, flags=["--link-mbps", "6"])
    a, b = two = [Party(it) for it in allocated([Client(fleet, it.ip, terms="v1000f") for it in fleet.relays])]
    for party, peer in (a, b), (b, a):
        party.peer, party.is_ready = peer, lambda: True
        party.client.parties[peer.client.relayed] = party
        need(wait_for(lambda then, party=party, peer=peer: party.client.permit(peer.client.relayed, then)) == 0, "no permission")
    [it.talk() for it in two]
    need(loop.run(5, lambda: len(a.ages) > 25 and len(b.ages) > 25), "the call did not begin")
    loop.run(18)
    others = []
    while others[-2:] != [False] * 2:
        need(len(others) < 60, "the link did not fill")
        parties, is_heard = dial(fleet, "v400f")
        others.append(is_heard)
        is_heard or end(parties)
    began = now()
    code = None if CONTROL else wait_for(lambda then: a.aim(b, then))
    loop.run(9)
    gap = max(it.gap(began) for it in two)
    return gap > 1, f"{sum(others)} other calls filled the link; ChannelBind got {code}, and the admitted call's longest gap was {gap:.2f} s"


def restart():
    fleet = Fleet({"london": 3, "paris": 3}, lanes=1, addresses=0, flags=["--relay-mbps", "20"])
    loop.run(4)

    def connect(place, olds=()):
        two = [Party(it, True) for it in allocated([Client(fleet, fleet[it].ip, it[:5], "v1000f") for it in (place, "paris/0")])]
        for new, old in zip(two, olds, strict=False):
            new.ssrcs, new.sequences, old.is_open = old.ssrcs, old.sequences, False
        for party, peer in two, two[::-1]:
            party.aim(peer, lambda _: 0)
            party.talk(30)
        return two

    first = connect("london/0")
    need(loop.run(5, lambda: all(len(it.ages) > 25 for it in first)), "the call did not begin")
    others = 0
    while others < (2 if CONTROL else 7) and (placed := dial(fleet, "v1000f", True, ("london/1", f"paris/{1 + others % 2}")))[1]:
        others += 1
        [it.talk(90, audio=False) for it in placed[0]]
    need(CONTROL or others >= 5, f"only {others} other calls fit")
    if "--drain" in sys.argv:
        fleet.run("drain", "--relay", "london/0", "--wait")
    second, began = connect("london/1", first), now()
    loop.run(8)
    gap, share = max(it.gap(began) for it in second), fleet.metrics(fleet["london/0"], "reserved_ratio")
    return gap > 2, f"the sibling had {others} other calls; after the restart the longest gap was {gap:.2f} s of 8; {share}"


def busy_block():
    fleet = Fleet({"london": 1}, lanes=1, addresses=0, rules="ports = [20000, 20999]")
    relay, ports = fleet["london/0"], range(20000, 20000 + (0 if CONTROL else 200))
    hold = f"import socket, sys\nheld = [socket.socket(type=2) for _ in {ports}]\n[it.bind(('', port)) for it, port in zip(held, {ports})]\nprint(flush=True)\ninput()"
    start_process([*relay.enter, sys.executable, "-c", hold], stdin=subprocess.PIPE, stdout=subprocess.PIPE).stdout.readline()
    codes = collections.Counter(for_all([Client(fleet, relay.ip) for _ in range(200)], Client.allocate).values())
    return codes[0] < 200, f"with {len(ports)} of 1,000 ports in other use, 200 Allocates got {dict(codes)}"


def files():
    fleet = Fleet({"london": 1, "paris": 1}, lanes=1, addresses=0)
    relay = fleet["london/0"]
    fleet.kill(relay)
    fleet.start(relay, "prlimit", "--nofile=1500:1500")
    need(fleet.settles(), "the relay did not return")
    codes = collections.Counter(for_all([Client(fleet, relay.ip) for _ in range(100 if CONTROL else 1600)], Client.allocate).values())
    is_served, said = fleet.get(relay, "readyz") is not None, fleet.run("drain", "--relay", "paris/0", "--wait", must=False)
    say(said, fleet.log(relay)[-800:])
    return not is_served or "os error 24" in fleet.log(relay), f"Allocate got {dict(codes)}; the admin port {'answers' if is_served else 'is deaf'}"


play(lambda: named_case({"lanes": lanes, "first-refusal": first_refusal, "cameras": cameras, "late-bind": late_bind, "restart": restart, "busy-block": busy_block, "files": files})())
