"""Both parties of a call are killed, and start again from their state files after 305 s. Their tokens have expired, and both must be told so.
Control: they start again without their states."""
from rig.relays import *


def story():
    fleet = Fleet(["london", "london", "paris", "paris"])
    pair = fleet.call("london", "paris", mint=["--valid-s", 30], state=True)
    until(lambda: all(party.hears(0) > 100 for party in pair), 20, "media")
    [party.kill() for party in pair]
    if CONTROL:
        [os.remove(party.credential + ".state") for party in pair]
    time.sleep(305)
    since = time.time()
    [party.start() for party in pair]
    until(lambda: all(party.got("admitted", "refused", since=since) for party in pair), 75)
    time.sleep(2)
    answers = [[event.get("reason", "admitted") for event in party.got("admitted", "refused", since=since)] for party in pair]
    return any(it != ["expired"] for it in answers), f"the parties were told {answers}, and heard {[party.hears(since) for party in pair]} packets"


main(story)
