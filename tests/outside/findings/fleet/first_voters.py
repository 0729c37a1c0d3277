"""A new fleet has four relays at one site, and one at each of two more. Those two stop, and the first command denies a user."""

import time

from rig.operators import CONTROL, OPTIONS, Fleet, main


def silent_sites(fleet: Fleet) -> tuple[bool, str]:
    fleet.write([*(f"127.0.1.{host} london" for host in range(1, 5)), "127.0.1.20 paris", "127.0.1.21 rome"], *OPTIONS)
    fleet.up()
    time.sleep(2)
    stopped = [] if CONTROL else ["paris/0", "rome/0"]
    fleet.stop(*stopped)
    exits = [fleet.run("deny", "--user", user, must=False).returncode for user in ("eve", "trudy")]
    if stopped:
        fleet.up(*stopped)
    exits.append(fleet.run("deny", "--user", "mallory", must=False).returncode)
    voters = sum("voter" in line.replace(",", " ").split() for line in fleet.run("status").stdout.splitlines())
    reason = (fleet.call("paris", "london", users=("trudy", "bob"), seconds=8) or {}).get("reason")
    return any(exits) or voters != 4 or reason != "denied", f"the denials exit with {exits}; then {voters} vote, and a user's refusal is {reason}"


main(silent_sites)
