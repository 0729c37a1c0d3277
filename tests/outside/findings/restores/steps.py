"""Clocks of stores, and the date of a history. Run under clients/js/test/isolated."""
from two_versions import *
def stop(f, it): f.signal(it, signal.SIGTERM); f.running[it].wait(90); f.kill(it)
def set_right():
    """Right clocks date the history, behind proxies of $BEFORE. Later two stores reboot in turn with clocks 20 s behind, which NTP sets RIGHT. Then the proxies are upgraded. Control: they boot with right clocks."""
    with Fleet() as f:
        clock, wrapper = clocks(f)
        for it in f.stores: f.start(it, wrapper=wrapper(it))
        f.start(*f.relays, program=os.environ[os.environ.get("PROXIES", "BEFORE")]); need(f.serving(), "no start"); time.sleep(3); mail = leave_mail(f); say(dates(f))
        for it in f.stores:
            stop(f, it); clock(it, 0 if CONTROL or it == f.stores[2] else -20); f.start(it, wrapper=wrapper(it)); need(f.serving(), "no return"); time.sleep(2); clock(it, 0); time.sleep(2)
        time.sleep(10); late = leave_mail(f); say(dates(f), f.keys(f.stores[0], b"e step")); roll(f, f.relays); say(dates(f)); got = [collect(f, *it) for it in (mail, late)]
        for it in f.relays: say(it, [line[11:] for line in f.log(it).splitlines() if re.search("clocks|restored", line)])
        return got != [(3, [], True)] * 2, f"messages, errors, settled of an early call, and of one just before the upgrade: {got}"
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
main({"set-right": set_right, "rolling": rolling})
