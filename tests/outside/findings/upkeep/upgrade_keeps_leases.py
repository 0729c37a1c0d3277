"""A fleet of $V0_2_0 is upgraded one relay at a time, under a call. After each, both programs deny a user.

No relay may lose its lease, and each denial must be in force at every relay. With --control no relay is upgraded.
In the case `large` most relays are not neighbours, and only the new program denies.
At the end the fleet restarts from its disks, and a denial from before the upgrade must hold.
"""

import json
import os
import time

from rig.upkeep import CASE, CONTROL, NEW, Fleet, Party, main, until

NAMES = "london/0", "paris/0", "london/1", "rome/0", "paris/1"
if CASE == "large":
    NAMES = [f"{site}/{number}" for site in ("london", "paris") for number in range(6)]


def lacks_lease(fleet, name):
    """`/readyz` would not do: it also fails while a relay that has returned takes its site's lead back."""
    return json.loads(fleet.get(name, "/v1/status")[1])["directory"]["is_waiting"]


def story(folder):
    released = os.environ["V0_2_0"]
    fleet, wrong = Fleet(folder, released), []
    for name in NAMES:
        fleet.add(name)
    fleet.write()
    fleet.up()
    fleet.run("deny", "--user", "trudy")
    time.sleep(7)
    a, _ = fleet.call("long")
    began = time.time()
    for step, name in enumerate(NAMES):
        fleet.stop(name)
        fleet.up(name, program=released if CONTROL else NEW)
        if unready := until(lambda: [it for it in NAMES if lacks_lease(fleet, it)], 8):
            wrong.append(f"{unready} had no lease after the upgrade of {name}")
        for user, program in ((f"eve-{step}", NEW), (f"mallory-{step}", released))[: 1 if CASE else 2]:
            said = fleet.run("deny", "--user", user, "--wait", program=program).said
            parties = [Party(it) for it in fleet.mint(user, name.split("/")[0], "paris", "--users", user, "bob")]
            until(lambda party=parties[0]: party.saw("admitted", "refused"), 15)
            if f"at {len(NAMES)} of {len(NAMES)}" not in said or not parties[0].saw("refused"):
                wrong.append(f"{user} got {parties[0].events} after: {said}")
            for party in parties:
                party.kill()
    gap = a.gap(began)
    fleet.kill(*NAMES)
    fleet.up(program=released if CONTROL else NEW)
    trudy = Party(fleet.mint("last", "london", "paris", "--users", "trudy", "bob")[0])
    if not until(lambda: "denied" in str(trudy.saw("refused")), 15):
        wrong.append(f"a user who was denied before the upgrade got {trudy.events}")
    return wrong or gap > 1, f"{wrong}; the call's longest gap was {gap} s"


main(story)
