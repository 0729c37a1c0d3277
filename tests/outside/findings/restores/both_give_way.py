"""A cell with a log of over 10,000 entries. Two databases are ahead of their logs, which have all of their mail. The third is garbled, which nobody knows until its etcd is started.
flips: a power cut, long after the mail, and a flipped consistent_index at two stores. backups: no flip; all three are restored from copies of running stores (wal, then snap), and the third copy's database is garbled.
Control: the third database is sound."""
from flip_third import *
def run(how):
    with Fleet() as f:
        f.start_all(); fill(f, f.leader(), 11000); bodies, b = leave_mail(f); time.sleep(5); *ahead, bad = f.stores
        if how == "backups":
            for it in f.stores: cp(f.data(it), f.folder / it)
            fill(f, f.leader(), 24); time.sleep(4)  # Writes that are no mail.
            for it in ahead: cp(f.data(it) / "member/snap", f.folder / it / "member/snap")
        f.kill(*f.stores)
        if how == "backups": [cp(f.folder / it, f.data(it)) for it in f.stores]
        else: [flip_index(f, it) for it in ahead]
        if not CONTROL: (f.data(bad) / "member/snap/db").write_bytes(b"\7" * 65536)
        f.start(*f.stores); up = f.serving(ahead, 45); got = collect(f, bodies, b, 8); show(f, 6)
        aside = [it[-1] for it in f.stores if "keeps what it had aside" in f.log(it)]
        if not up and "--advice" in sys.argv:
            f.kill(bad); shutil.rmtree(f.data(bad)); f.start(bad); again = f.serving(None, 20); show(f, 2); say("with the garbled disk emptied, it serves:", again)
        return got[0] != 3, f"3 were acknowledged; serves: {bool(up)}; set aside: {aside}; messages, errors, settled: {got}"
main({how: lambda how=how: run(how) for how in ("flips", "backups")})
