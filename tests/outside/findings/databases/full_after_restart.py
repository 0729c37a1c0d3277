"""Each store has been restarted once, one at a time. Then another program keeps their file systems full, as a runaway log would.
Mail that was acknowledged before must still be collected. Control: no store is restarted. The disks are tmpfs: 1.2 GB of memory."""
import time

from cells import keep_full, small_disk, stop
from rig.base import CONTROL, need, say
from rig.stores import Fleet, collect, leave_mail, main, until


def restarted():
    with Fleet() as fleet:
        disks = {name: small_disk(fleet.data(name)) for name in fleet.stores}
        fleet.start(*fleet.relays)
        for name in fleet.stores:
            fleet.start(name, wrapper=disks[name][0])
        need(fleet.serving(), "the fleet did not start")
        time.sleep(2.1)
        for name in [] if CONTROL else fleet.stores:
            stop(fleet, name)
            fleet.start(name, wrapper=disks[name][0])
            need(fleet.serving(), "a store did not return")
        mail = leave_mail(fleet)
        time.sleep(2)
        say("kB allocated to each log:", [sum(it.stat().st_blocks // 2 for it in path.glob("member/wal/*.wal")) for _, path in disks.values()])
        for _, path in disks.values():
            keep_full(path)
        time.sleep(3)
        sender = fleet.join(fleet.mint()[0])
        sender.send(["hello"])
        time.sleep(15)
        got, errors, settled = collect(fleet, *mail, 30)
        later = fleet.join(fleet.mint()[0])
        later.send(["hello"])
        until(later.errors, 8)
        serving = sum(map(fleet.serves, fleet.stores))
        return got < 3, f"{got} of 3 acknowledged messages were collected; {serving} stores serve; a new sender was told {later.errors()}"


main({"restarted": restarted})
