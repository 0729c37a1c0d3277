"""Clocks of stores, and the date of a history. Run under clients/js/test/isolated."""
from two_versions import *
def stop(f, it): f.signal(it, signal.SIGTERM); f.running[it].wait(90); f.kill(it)
def rolling():
    """All disks are lost, and three clocks an hour behind date that. Each store in turn is stopped, set right, and started: the cell serves throughout. Then a new proxy comes. Control: each is set right 2 s before it is stopped."""
    with Fleet() as f:
        clock, wrapper = clocks(f); f.start_all(); mail = leave_mail(f); time.sleep(2); f.kill(*f.address)
        for it in f.stores: shutil.rmtree(f.data(it)); (f.home(it) / "served").unlink(); clock(it, -3600)
        for it in f.relays: [note.unlink() for note in f.home(it).rglob("cell-*")]
        for it in f.stores: f.start(it, wrapper=wrapper(it))
        need(f.serving(f.stores), "no founding"); time.sleep(3); say(dates(f), time.time())
        for it in f.stores:
            if CONTROL: clock(it, 0); time.sleep(2)
            stop(f, it); clock(it, 0); f.start(it, wrapper=wrapper(it)); need(f.serving(f.stores), "no return"); time.sleep(2)
        f.start(*f.relays); need(f.serving(), "no relays"); time.sleep(4); say(dates(f)); got = collect(f, *mail, 5)
        return got[2] or not got[1], f"3 were acknowledged and lost; messages, errors, settled: {got}"
main({"rolling": rolling})
