"""A fleet of $RELEASED is upgraded one relay at a time, under a call. After each, both programs deny a user.

No relay may lose its lease, and each denial must be in force at every relay. With --control no relay is upgraded.
"""

import json
import os
import time

from rig.upkeep import CONTROL, NEW, Fleet, Party, main, until

NAMES = "london/0", "paris/0", "london/1", "rome/0", "paris/1"


def lacks_lease(fleet, name):
    """`/readyz` would not do: it also fails while a relay that has returned takes its site's lead back."""
    return json.loads(fleet.get(name, "/v1/status")[1])["directory"]["is_waiting"]


def story(folder):
    released = os.environ["RELEASED"]
    fleet, wrong = Fleet(folder, released), []
    for name in NAMES:
        fleet.add(name)
    fleet.write()
    fleet.up()
    time.sleep(7)
    a, _ = fleet.call("long")
    began = time.time()
    for step, name in enumerate(NAMES):
        fleet.stop(name)
        fleet.up(name, program=released if CONTROL else NEW)
        if unready := until(lambda: [it for it in NAMES if lacks_lease(fleet, it)], 8):
            wrong.append(f"{unready} had no lease after the upgrade of {name}")
        for user, program in ((f"eve-{step}", NEW), (f"mallory-{step}", released)):
            said = fleet.run("deny", "--user", user, "--wait", program=program).said
            parties = [Party(it) for it in fleet.mint(user, name.split("/")[0], "paris", "--users", user, "bob")]
            until(lambda party=parties[0]: party.saw("admitted", "refused"), 15)
            if "at 5 of 5" not in said or not parties[0].saw("refused"):
                wrong.append(f"{user} got {parties[0].events} after: {said}")
            for party in parties:
                party.kill()
    return wrong or a.gap(began) > 1, f"{wrong}; the call's longest gap was {a.gap(began)} s"


main(story)
