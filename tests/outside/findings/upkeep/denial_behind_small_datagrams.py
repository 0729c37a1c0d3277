"""Only datagrams of up to 100 bytes pass between one relay of three and the others, and its admin port is out of reach. A user is denied.

With --control nothing passes.
"""

from rig.upkeep import *


def story(folder):
    fleet = Fleet(folder)
    for name in ("london/0", "amsterdam/0", "paris/0"):
        fleet.add(name)
    fleet.write()
    config = fleet.config("paris/0")
    config.write_text("".join(line for line in config.read_text().splitlines(True) if not line.startswith("seeds")))
    fleet.up()
    files = fleet.mint("new", "paris", "paris", "--users", "mallory", "bob")
    near, far = ", ".join(fleet.hosts[name][0] for name in fleet.relays()[:2]), fleet.hosts["paris/0"][0]
    drop = "drop" if CONTROL else "udp length > 108 drop"
    rules = f"ip saddr {{ {near} }} ip daddr {far} {drop}; ip saddr {far} ip daddr {{ {near} }} {drop}; ip daddr {far} meta l4proto tcp drop;"
    nft(f"table ip cut {{ chain input {{ type filter hook input priority 0; {rules} }}; }}")
    denied = fleet.run("deny", "--user", "mallory")
    need("start no calls" in denied.said, denied.said)
    a, _ = map(Party, files)
    answers = until(lambda: a.saw("admitted", "refused"), 15)
    return a.saw("admitted"), f"`deny` says that it starts no calls, and the user gets {answers}"


main(story)
