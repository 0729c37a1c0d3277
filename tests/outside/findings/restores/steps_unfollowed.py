"""Three slow clocks date a loss, and ARE set right while all three stores run. The stores are then restarted in turn, and a new proxy comes (as `steps.py rolling --control`, which passes).
unequal: the clocks were 3600, 3600 and 3590 s behind. Control: all 3600.
young: backups are restored, and the clocks were further behind (an hour) than the cell's history is old. Control: 20 s behind, with a history of 40 s."""
from two_versions import *
def stop(f, it): f.signal(it, signal.SIGTERM); f.running[it].wait(90); f.kill(it)
def run(how):
    with Fleet() as f:
        clock, wrapper = clocks(f); f.start_all()
        if how == "young":
            f.kill(*f.stores); [cp(f.data(it), f.folder / f"{it}.backup") for it in f.stores]; f.start(*f.stores); need(f.serving(), "no return"); time.sleep(30)
        mail = leave_mail(f); time.sleep(2); f.kill(*f.address)
        for it in f.stores:
            if how == "young": cp(f.folder / f"{it}.backup", f.data(it)); clock(it, -20 if CONTROL else -3600)
            else: shutil.rmtree(f.data(it)); (f.home(it) / "served").unlink(); clock(it, -3590 if it == f.stores[2] and not CONTROL else -3600)
        for it in f.relays: [note.unlink() for note in f.home(it).rglob("cell-*")]
        for it in f.stores: f.start(it, wrapper=wrapper(it))
        need(f.serving(f.stores), "no start"); time.sleep(3); [clock(it, 0) for it in f.stores]; time.sleep(4)
        say(dates(f), f.keys(f.stores[0], b"e step"), int(time.time()))
        for it in f.stores: stop(f, it); f.start(it, wrapper=wrapper(it)); need(f.serving(f.stores), "no return"); time.sleep(2)
        f.start(*f.relays); need(f.serving(), "no relays"); time.sleep(4); say(dates(f)); got = collect(f, *mail, 5)
        return got[2] or not got[1], f"3 were acknowledged and lost; messages, errors, settled: {got}"
main({how: lambda how=how: run(how) for how in ("unequal", "young")})
