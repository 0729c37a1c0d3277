"""The three stores are restored from a recent backup. Every proxy keeps running, and keeps its disk.

Other calls, as many as the case says, have messages waiting to be stored when the cell comes back. With --control they have none.
It tries the restore several times, since it is a race.
"""

from rig.upkeep import *

TALKERS, ROUNDS = int(CASE or 16), 5


def story(folder):
    fleet = Fleet(folder)
    for name in ("london/0", "london/1", "paris/0", "paris/1"):
        fleet.add(name)
    fleet.add_cell(0, "london")
    fleet.write()
    fleet.up()
    seen, stores = [], fleet.stores()
    for round in range(ROUNDS):
        time.sleep(3)
        talkers = [Party(fleet.mint(f"ringing-{round}-{number}")[0]) for number in range(TALKERS)]
        for talker in talkers:
            talker.write(send="ring")
        need(until(lambda: all(talker.acked() for talker in talkers), 20), "the other calls were not acknowledged")
        time.sleep(1)

        fleet.stop(*stores)
        for name in stores:
            shutil.copytree(fleet.home(name), fleet.folder / "backup" / name)
        fleet.up(*stores)

        file_a, file_b = fleet.mint(f"lost-{round}")
        a = Party(file_a)
        a.write(send="hello")
        need(until(a.acked, 20), f"not acknowledged: {a.events}")
        a.kill()
        time.sleep(2)

        fleet.kill(*stores)
        for name in stores:
            home = fleet.home(name)
            shutil.rmtree(home)
            shutil.move(fleet.folder / "backup" / name, home)
        for talker in talkers * (not CONTROL):
            talker.write(send="are you there?")
        warnings = lambda: sum(fleet.log(name).count("may have lost mail") for name in fleet.hosts)
        before = warnings()
        time.sleep(2)
        fleet.up(*stores)
        time.sleep(3)

        b = Party(file_b)
        until(b.got, 3)
        ended = need(b.hang_up(), "the receiver did not end")
        say(f"warnings in the logs: {warnings() - before}; the receiver got {b.got()} and {len(b.saw('error'))} errors; settled={ended['settled']}")
        seen.append(ended["settled"] and not b.got())
        for talker in talkers:
            talker.kill()
        fleet.renew()
    return any(seen), f"in {sum(seen)} of {len(seen)} restores the receiver ended settled without its acknowledged message"


main(story)
