"""A restore that is undone."""
from rig.stores import *

def cp(a, b): shutil.rmtree(b, ignore_errors=True); Path(b).parent.mkdir(parents=True, exist_ok=True); subprocess.run(["cp", "-a", "--sparse=always", a, b], check=True)
def show(f, n=8, only=""):
    for name in f.stores: say(name, *[it[11:230] for it in f.log(name).splitlines() if re.search(only, it) and re.match(r"\d{4}-.*(WARN|INFO)|panic|.*\"(panic|fatal)\"", it)][-n:], sep="\n    ")
def stop(f, *names):
    for it in names: f.signal(it, signal.SIGTERM)
    for it in names: f.running[it].wait(90); f.kill(it)
def up(f, *names): f.start(*names); need(f.serving(None, 90), "the cell did not return"); time.sleep(2.5)
def snapshot(f, part, to):
    """As from snapshots of the file systems of running stores."""
    for it in f.stores: f.signal(it, signal.SIGSTOP)
    for it in f.stores: cp(f.home(it) / part, f.folder / f"{it}.{to}")
    for it in f.stores: f.signal(it, signal.SIGCONT)
def fragments(f): return {key: value for key, value in f.keys(f.leader()).items() if len(key) == 18 and any(key[10:])}
def asides(f): return sorted(f.out.glob("*/data/aside/*"))

def aside_deleted():
    """etcd's folder is restored from a backup at all three stores, and the present one is kept. Later it is put back, one store at a time.
    Control: the same with the whole `data_dir`."""
    part = "data" if CONTROL else "data/member"
    with Fleet() as f:
        f.start_all(); leave_mail(f); time.sleep(2); snapshot(f, part, "backup"); before = fragments(f)
        mail = leave_mail(f); body = need([v for k, v in fragments(f).items() if k not in before], "no new fragment")[0]
        stop(f, *f.stores)
        for it in f.stores: (f.home(it) / part).rename(f.folder / f"{it}.kept"); cp(f.folder / f"{it}.backup", f.home(it) / part)
        up(f, *f.stores); time.sleep(3); f.renew(); [leave_mail(f) for _ in range(3)]
        for it in f.stores:
            stop(f, it); shutil.rmtree(f.home(it) / part); (f.folder / f"{it}.kept").rename(f.home(it) / part)
            need(it in f.holders(body), "it is not on that disk"); up(f, it); time.sleep(4)
        show(f, only="aside|lost"); holders = f.holders(body)
        if asides(f):  # mailbox.md, "To get mail back from one".
            disk = asides(f)[0]; stop(f, *f.stores)
            for it in f.stores: f.data(it).rename(f.home(it) / "before")
            (disk.parents[2] / "before/aside" / disk.name).rename(disk.parents[1]); up(f, *f.stores)
        got = collect(f, *mail, 8)
        return got[0] != 3, f"disks that still have the acknowledged mail: {holders}; messages, errors, settled: {got}"

main({"aside-deleted": aside_deleted})
