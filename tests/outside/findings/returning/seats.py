"""Three permanent hosts and six of `relay --join`. The permanent ones crash in turn, and each is back before the next.

    in-turn   ephemeral hosts must never be most of the voters, and must give their seats back

With --control none crashes.
"""
import json
import time

from autoscaler import SITES, Host, found
from rig.base import CONTROL, say
from rig.operators import main


def in_turn(fleet):
    found(fleet)
    permanent, seen = list(fleet.running), []
    for number, site in enumerate(SITES * 2):
        Host(fleet, f"127.0.2.{number + 1}", site).up()

    def watch(seconds):
        for _ in range(seconds):
            time.sleep(1)
            reports = json.loads(fleet.run("status", "--json", must=False, quiet=True).stdout.split("\nError")[0])
            voters = sorted(it["name"] for it in reports if it.get("directory", {}).get("is_voter"))
            if seen[-1:] != [voters]:
                say(voters)
                seen.append(voters)

    for name in permanent:
        CONTROL or fleet.stop(name)
        watch(22)
        CONTROL or fleet.up(name)
        watch(22)
    most = max(len(set(it) - set(permanent)) for it in seen)
    return most > 1 or seen[-1] != sorted(permanent), f"up to {most} ephemeral voters, and in the end {seen[-1]}"


main(in_turn)
