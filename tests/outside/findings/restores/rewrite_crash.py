"""A store is killed (by strace) between the two renames of its log's rewriting, and is started again. Its backup is the only one: the other two disks are empty. Control: no kill.
torn: the backup's database is torn (its second half is missing), so the log is rewound. misplaced: the backup is put at another store.
--all: all three have a backup, and each is killed so. rejoin: an ordinary restart of one store, in a cell that serves."""
from two_versions import *
def crash(f, it):
    new = f.data(it) / "member/wal.new"
    f.start(it, wrapper=["strace", "-f", "-o", "/dev/null", "-P", new, "-e", "trace=rename,renameat,renameat2", "-e", "inject=rename,renameat,renameat2:error=EIO:signal=KILL"])
    need(until(lambda: f.running[it].poll() is not None, 40), "it rewrote no log"); f.kill(it)
    left = sorted(p.name for p in new.parent.iterdir()); say(it, left); need("wal" not in left and "wal.old" in left, "the kill missed")
def run(how):
    with Fleet() as f:
        f.start_all(); bodies, b = leave_mail(f); fill(f, f.leader(), 200); time.sleep(4)
        if how == "rejoin":
            it = f.stores[0]; f.kill(it); time.sleep(3); CONTROL or crash(f, it); f.start(it); up = f.serving(None, 60); got = collect(f, bodies, b, 8); show(f)
            aside = list(f.out.glob("*/data/aside/*")); return got != (3, [], True) or not up or aside, f"serves: {up}; {got}; aside: {len(aside)}"
        f.kill(*f.stores); targets = f.stores if "--all" in sys.argv else f.stores[:1]
        for it in f.stores: cp(f.data(it), f.folder / f"{it}.backup"); shutil.rmtree(f.data(it))
        for n, it in enumerate(targets):
            cp(f.folder / f"{f.stores[(n + (how == 'misplaced')) % 3]}.backup", f.data(it))
            if how == "torn": os.truncate(f.data(it) / "member/snap/db", 3 * 4096)
            CONTROL or crash(f, it)
        f.start(*f.stores); up = f.serving(None, 45); show(f); got = collect(f, bodies, b, 8)
        if not up and "--again" in sys.argv: f.kill(*f.stores); f.start(*f.stores); say("after another restart, it serves:", f.serving(None, 25))
        return got[0] != 3, f"3 were acknowledged; serves: {bool(up)}; messages, errors, settled: {got}; {sorted(p.name for p in f.data(f.stores[0]).glob('member/*'))}"
main({how: lambda how=how: run(how) for how in ("torn", "misplaced", "rejoin")})
