"""The three stores and one of the two proxies are restored from a recent backup. The other proxy keeps its disk, and starts a little later.

Meanwhile new calls use the cell. With --control none does.
"""

from rig.upkeep import *


def story(folder):
    fleet = Fleet(folder)
    for name in ("london/0", "london/1", "paris/0", "paris/1"):
        fleet.add(name)
    fleet.add_cell(0, "london")
    fleet.write()
    fleet.up()

    def leave_mail(call):
        file_a, file_b = fleet.mint(call)
        a = Party(file_a)
        a.write(send="hello")
        need(until(a.acked, 20), f"not acknowledged: {a.events}")
        a.kill()
        return file_b

    leave_mail("first")
    restored = [*fleet.stores(), "london/0"]
    fleet.stop(*restored)
    for name in restored:
        shutil.copytree(fleet.home(name), fleet.folder / "backup" / name)
    fleet.up(*restored), fleet.renew()
    file_b = leave_mail("lost")
    time.sleep(2)

    fleet.kill(*restored, "london/1")
    for name in restored:
        shutil.rmtree(home := fleet.home(name))
        shutil.move(fleet.folder / "backup" / name, home)
    fleet.up(*restored), fleet.renew()
    for number in range(3 * (not CONTROL)):
        leave_mail(f"new-{number}")
    fleet.up("london/1")
    time.sleep(3)

    b = Party(file_b)
    until(b.got, 3)
    ended = need(b.hang_up(), "the receiver did not end")
    warnings = sum(fleet.log(name).count("may have lost mail") for name in fleet.hosts)
    seen = f"{warnings} warnings in the logs; the receiver got {len(b.got())} of 1 acknowledged messages and {len(b.saw('error'))} errors, and ended with settled={ended['settled']}"
    return ended["settled"] and not b.got(), seen


main(story)
