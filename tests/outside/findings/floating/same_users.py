"""On a full link, a new call takes the reservation of another between the same two user names, whose speaker is pausing.

    pauses    two gateways have a user name each, and no ICE. The parties of a call speak by turns, and send nothing in a pause

With --control the new calls are of other users, and must be refused.
"""
from floats import Client, Fleet, Party, allocated, for_all
from rig.base import CONTROL, named_case, need, play, say
from rig.stock import loop, now


def story():
    named_case({"pauses": 0})
    fleet = Fleet({"london": 1, "paris": 1}, lanes=1, addresses=0, flags=["--link-mbps", "1"])
    def reserved():
        return [round(max(fleet.metrics(it, "reserved_ratio").values(), default=0), 2) for it in fleet.relays]

    def place(users):
        two = [Party(it) for it in allocated([Client(fleet, it.ip, user) for it, user in zip(fleet.relays, users, strict=False)])]
        codes = for_all([0, 1], lambda it, then: two[it].aim(two[1 - it], then))
        [it.talk() for it in two]
        if set(codes.values()) == {0} and loop.run(2, lambda: all(it.ages for it in two)):
            return two
        for it in two:
            it.is_open = False
            it.client.refresh(seconds=0)

    calls = list(iter(lambda: place(("east", "west")), None))
    need(5 < len(calls) < 20, f"{len(calls)} calls fit")
    say(f"the link is full with {len(calls)} calls", reserved())
    loop.run(4)
    # Each 8 s: the first speaks for 2.5 s, nobody for 1.5, the second for 2.5, and nobody for 1.5.
    for number, two in enumerate(calls):
        for side, party in enumerate(two):
            party.is_ready = lambda shift=number * 0.7 + side * 4: (now() + shift) % 8 < 2.5
    loop.run(9)
    new = list(filter(None, [(place((None, None) if CONTROL else ("east", "west")), loop.run(0.5))[0] for _ in range(8)]))
    loop.run(10)
    parties = sum(calls, [])
    before = [(len(it.peer.sent), len(it.seen)) for it in parties]
    loop.run(16)
    shares = [round((len(it.seen) - seen) / (len(it.peer.sent) - sent), 2) for it, (sent, seen) in zip(parties, before, strict=False)]
    say(f"{len(new)} of 8 new calls were admitted", reserved(), "the old ones then got", shares, "and the new ones", [it.heard(now() - 1) for it in sum(new, [])])
    harmed = sum(min(two) < 0.9 for two in zip(shares[::2], shares[1::2], strict=False))
    return harmed, f"{len(new)} new calls were admitted on a full link, and 10 s later {harmed} of {len(calls)} admitted calls were getting under 90% of their audio"


play(story)
