"""Two relays of London and one of Rome hear only each other. Callers reach every relay, and each site keeps one that works."""

import time

from rig.operators import CONTROL, OPTIONS, Fleet, main, until
from rig.upkeep import Party


def two_sites(fleet: Fleet) -> tuple[bool, str]:
    sites = ["london", "paris", "rome"]
    fleet.write([f"127.0.1.{10 * at + host} {site}" for at, site in enumerate(sites) for host in (1, 2, 3)], *OPTIONS)
    fleet.up()
    parties: list[Party] = []
    for call in range(8):
        files = [fleet.root / f"{call}-{side}.json" for side in "ab"]
        fleet.run("mint", "--from", "london", "--to", "paris", *files, quiet=True)
        parties += map(Party, files)
    until(lambda: all(party.saw("admitted") for party in parties), 15, "admission")
    for party in parties:
        party.speak()
    time.sleep(3)
    began = time.time()
    if not CONTROL:
        fleet.cut("london/0", "london/2", "rome/1")
    time.sleep(15)
    silent = [(party.edge(), party.gap(began)) for party in parties if party.gap(began) > 3]
    return bool(silent), f"the longest gap was {max(party.gap(began) for party in parties)} s; edges and gaps over 3 s: {silent}"


main(two_sites)
