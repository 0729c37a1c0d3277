"""A party rings beyond its token's expiry, as it may for ten minutes. The fleet secret is replaced by the runbook's steps,
and then each relay of its site is restarted in turn.

    ringing   it must go on ringing

With --control the fleet secret stays.
"""

import time

from rig.base import CONTROL, need
from rig.upkeep import Fleet, Party, main
from rotations import replace_the_secret


def story(folder):
    fleet = Fleet(folder)
    for name in ("london/0", "london/1", "paris/0", "dublin/0"):
        fleet.add(name)
    fleet.write()
    fleet.up()
    caller = Party(fleet.mint("ringing", "london", "paris", "--valid-s", 20)[0])
    time.sleep(3)
    time.sleep(70) if CONTROL else replace_the_secret(fleet)
    need(not caller.saw("refused", "ended"), f"it stopped before any restart: {caller.events}")
    for name in ("london/0", "london/1"):
        fleet.stop(name)
        fleet.up(name)
        time.sleep(5)
    time.sleep(15)
    told = [(it["event"], it["reason"]) for it in caller.saw("refused", "ended")]
    return told, f"after the restarts it was told {told or 'nothing'}"


main(story)
