"""Backups that `tar` took of running stores."""
from rig.stores import *

def show(f, n=8, only=""):
    for name in f.stores: say(name, *[it[11:230] for it in f.log(name).splitlines() if re.search(only, it) and re.match(r"\d{4}-.*(WARN|INFO)|panic|.*\"(panic|fatal)\"", it)][-n:], sep="\n    ")
def stop(f, *names):
    for it in names: f.signal(it, signal.SIGTERM)
    for it in names: f.running[it].wait(90); f.kill(it)
def up(f, *names): f.start(*names); need(f.serving(None, 90), "the cell did not return"); time.sleep(2.5)
def asides(f): return sorted(f.out.glob("*/data/aside/*"))

def tar_and_restore(f, pause_s, calls=1):
    """`tar` copies the three running stores at once, while one call chats. The backups are then restored at all three."""
    senders, done = [f.join(f.mint()[0], state=True) for _ in range(calls)], []
    def talk():
        for n in range(5000):
            if done: return
            [it.send([str(n)]) for it in senders]; time.sleep(pause_s)
    threading.Thread(target=talk, daemon=True).start(); time.sleep(2)
    # By itself tar takes them in the order of the directory, which is either.
    parts = ["member/snap", "member/wal"][::1 if CONTROL else -1] + ["history"]
    if "--plain" in sys.argv and not CONTROL: parts = ["."]
    tars = [subprocess.Popen(["tar", "czf", f.folder / f"{it}.tgz", "-C", f.data(it), *parts], stderr=subprocess.DEVNULL) for it in f.stores]
    need(all(it.wait() < 2 for it in tars), "tar failed"); done.append(1); [it.kill() for it in senders]; stop(f, *f.stores)
    for it in f.stores:
        shutil.rmtree(f.data(it)); f.data(it).mkdir(0o700); subprocess.run(["tar", "xzf", f.folder / f"{it}.tgz", "-C", f.data(it)], check=True)
    f.start(*f.stores)
def state(f): return [(len(f.keys(it)), f.etcd(it, "maintenance/status")["header"]["revision"]) for it in f.stores]

def tar_then_replace():
    """After that restore, new calls have mail acknowledged. The stores are then replaced by empty ones, one at a time. Control: tar takes the database first."""
    with Fleet() as f:
        f.start_all(); leave_mail(f)
        if "--long" in sys.argv: fill(f, f.leader(), 11000)
        tar_and_restore(f, float(os.environ.get("PAUSE", 0.1))); need(f.serving(None, 200), "the cell did not return"); time.sleep(4); f.renew()
        say("keys and revisions after the restore:", state(f))
        mails = [leave_mail(f) for _ in range(5)]; first = collect(f, *mails.pop()); say("a new call:", first, state(f)); seen = []
        for it in f.stores:
            stop(f, it); shutil.rmtree(f.data(it)); f.start(it); is_back = f.serving(None, 90)
            if not is_back: show(f, only="WARN"); return True, f"{it} did not return; messages, errors, settled: {collect(f, *mails.pop(), 8)}"
            time.sleep(float(os.environ.get("REST", 5)))
            seen.append(collect(f, *mails.pop(), 8)); say("replaced", it, state(f), seen[-1])
        show(f, only="WARN"); [say(it, re.findall("WARN.*(?:cell|mail).*", f.log(it))[:5]) for it in f.relays]
        return any(it != (3, [], True) for it in seen), f"of calls that began after the restore; messages, errors, settled: {seen}; disks aside: {len(asides(f))}"

def tar_stays_down():
    """The same restore, of a backup that was taken while ten calls chatted. Control: tar takes the database first."""
    with Fleet() as f:
        f.start_all(); mail = leave_mail(f); tar_and_restore(f, 0.03, 10); began = time.time(); is_up = f.serving(None, 60); show(f, 3)
        return not is_up, f"the cell serves after {time.time() - began:.0f} s: {collect(f, *mail)}" if is_up else "no store serves after 60 s"

def tar_then_one():
    """As tar-then-replace, but only one store is replaced, and the cell is then left alone. `election_ms = 100` only hastens the comparison. Control: the database first."""
    with Fleet(store_keys={"election_ms": 100}) as f:
        f.start_all(); leave_mail(f); tar_and_restore(f, 0.06); need(f.serving(None, 200), "the cell did not return"); time.sleep(4); f.renew()
        mails = [leave_mail(f) for _ in range(3)]; need(collect(f, *mails.pop()) == (3, [], True), "a new call is not well"); time.sleep(15); say(state(f))
        it = max(f.stores, key=lambda it: len(f.keys(it)))
        stop(f, it); shutil.rmtree(f.data(it)); f.start(it); need(f.serving(None, 90), f"{it} did not return"); say("replaced", it, state(f))
        sender = f.join(f.mint()[0]); sender.send(["x"]); say("a further call is acknowledged:", bool(until(sender.told, 10)), "serving:", all(map(f.serves, f.address))); sender.kill()
        until(lambda: any("so it is replaced" in f.log(it) for it in f.stores), 70, 1); time.sleep(12); f.serving(None, 30)
        got = collect(f, *mails.pop(), 8); say(state(f)); show(f, only="WARN|deleted")
        return got != (3, [], True), f"a call that began after the restore; messages, errors, settled: {got}; disks aside: {len(asides(f))}"

def tar_no_spare():
    """That restore, in a cell with a long log. Later one store is stopped. Control: the database first."""
    with Fleet() as f:
        f.start_all(); leave_mail(f); fill(f, f.leader(), 11000); tar_and_restore(f, 0.15); need(f.serving(None, 200), "the cell did not return"); time.sleep(4); f.renew()
        mail = leave_mail(f); say(state(f)); stop(f, max(f.stores, key=lambda it: len(f.keys(it)))); time.sleep(3)
        sender = f.join(f.mint()[0]); sender.send(["x"]); is_acked = bool(until(sender.told, 15)); got = collect(f, *mail)
        return got[0] != 3 or not is_acked, f"{sum(map(f.serves, f.stores))} stores serve; a new message is acknowledged: {is_acked}; waiting mail, errors, settled: {got}"

def tar_then_silent():
    """After that restore, one store is replaced, and later one proxy. Control: the database first."""
    with Fleet() as f:
        f.start_all(); leave_mail(f); tar_and_restore(f, 0.08); need(f.serving(None, 200), "the cell did not return"); time.sleep(4); f.renew()
        mails = [leave_mail(f) for _ in range(2)]; say(state(f)); it = max(f.stores, key=lambda it: len(f.keys(it)))
        stop(f, it); shutil.rmtree(f.data(it)); up(f, it); say("replaced", it, state(f))
        it = f.relays[0]; stop(f, it); (f.home(it) / "cell-0.mark").unlink(); up(f, it)
        got = [collect(f, *mail, 8) for mail in mails]; say(state(f))
        return any(it[0] < 3 and it[2] for it in got), f"calls that began after the restore; messages, errors, settled: {got}"

main({it.__name__.replace("_", "-"): it for it in (tar_then_replace, tar_stays_down, tar_then_one, tar_no_spare, tar_then_silent)})
