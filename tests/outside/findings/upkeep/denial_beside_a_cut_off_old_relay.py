"""Three relays of five have been upgraded from 84367a9. The other two are cut off, from them and from the operator, who denies a user.

rolled-back: all five had been upgraded, and had voted, before those two went back to 84367a9.
With --control all five have been upgraded.
"""

from rig import *


def story(folder):
    fleet = Fleet(folder, need(OLD, "set $EARLIER"))
    for name in ("london/0", "london/1", "amsterdam/0", "paris/0", "paris/1"):
        fleet.add(name)
    fleet.write()
    fleet.up()
    for name in fleet.relays()[: 5 if CONTROL or CASE else 3]:
        fleet.stop(name)
        fleet.up(name, program=NEW)
    if CASE:
        fleet.run("publish", "--wait", program=NEW)
        for name in [] if CONTROL else fleet.relays()[3:]:
            fleet.stop(name)
            fleet.up(name)
    files = fleet.mint("new", "paris", "paris", "--users", "mallory", "bob")
    near, far = (", ".join(fleet.hosts[name][0] for name in names) for names in (fleet.relays()[:3], fleet.relays()[3:]))
    rules = f"ip saddr {{ {near} }} ip daddr {{ {far} }} drop; ip saddr {{ {far} }} ip daddr {{ {near} }} drop; ip daddr {{ {far} }} meta l4proto tcp drop;"
    nft(f"table ip cut {{ chain input {{ type filter hook input priority 0; {rules} }}; }}")
    denied = fleet.run("deny", "--user", "mallory", program=NEW, check=False)
    say(f"deny exits with {denied.returncode}: {denied.said}")
    a, _ = (Party(file, OLD) for file in files)
    until(lambda: a.saw("admitted", "refused"), 15)
    vouches, is_admitted = "start no calls" in denied.said, bool(a.saw("admitted"))
    return vouches and is_admitted, f"`deny` {'says' if vouches else 'does not say'} that they start no calls, and the user is {'admitted' if is_admitted else 'not admitted'}"


main(story)
