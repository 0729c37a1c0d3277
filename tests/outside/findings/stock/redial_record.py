#!/usr/bin/env python3
"""Six WebRTC calls end, and are dialled again under their names WAIT seconds later, with new credentials, sockets and streams.
Nothing fails, so no record may be hit or have a blame. Control: the second calls have other names.

denial: instead, the user of a TURN call is denied, so its record must say `denied`. Control: a WebRTC call's user is."""
import os

from rig.stock import CONTROL, Fleet, Ice, Turn, connected, loop, main, pair

from rig import call_records

CALLS, WAIT = 6, float(os.environ.get("WAIT", "2"))


def talk(fleet, prefix):
    """Returns the most packets that any party missed, once it had begun to hear."""
    calls = [fleet.call("london", "paris", "--call", f"{prefix}-{number}") for number in range(CALLS)]
    parties = connected([party for call in calls for party in pair(*map(Ice, call))])
    loop.run(8)
    for party in parties:
        party.close()
    return max(max(it.seen) - min(it.seen) + 1 - len(it.seen) for it in parties)


def redial():
    with Fleet(relays=3) as fleet:
        missed = talk(fleet, "call")
        loop.run(WAIT)
        missed = max(missed, talk(fleet, "other" if CONTROL else "call"))
        loop.run(25)
        verdicts = [(it["is_hit"], it["blame"]) for it in call_records.ended(fleet.folder)]
        assert len(verdicts) >= CALLS, verdicts
        return any(map(any, verdicts)), f"no party missed over {missed} packets; `is_hit` and `blame` are {verdicts}"


def denial():
    with Fleet() as fleet:
        if CONTROL:
            parties = map(Ice, fleet.call("london", "paris", "--users", "eve", "bob"))
        else:
            parties = Turn(fleet, "london/0", user="eve"), Turn(fleet, "paris/0")
        _, bob = connected(pair(*parties))
        loop.run(5)
        fleet.run("deny", "--user", "eve", "--wait")
        loop.run(3)
        bob.close() if CONTROL else bob.release()
        loop.run(25)
        (record,) = call_records.ended(fleet.folder)
        endings = [it["ending"] for it in record["parties"]]
        return "denied" not in endings, f"the endings are {endings}"


main({"redial": redial, "denial": denial})
