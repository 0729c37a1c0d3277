"""One store's etcd can't start for a while (its peer port is taken). The other two lose power, and one's database is garbled. The port is freed. The third disk is sound, and has everything.
Control: the first store's process is restarted once its port is free. --garbled-first swaps the places of the other two."""
from two_versions import *
def run():
    with Fleet() as f:
        f.start_all(); sound, busy, bad = f.stores[::-1 if "--garbled-first" in sys.argv else 1]
        f.kill(busy); time.sleep(1); port = port_taken(f, busy); f.start(busy); need(f.logs(busy, "etcd can't start from this disk", 0, 40), "it is not unfit")
        bodies, b = leave_mail(f); time.sleep(3); f.kill(sound, bad); (f.data(bad) / "member/snap/db").write_bytes(b"\7" * 65536); time.sleep(3); port.close()
        if CONTROL: f.kill(busy); f.start(busy)
        f.start(sound, bad); up = f.serving(None, 50); show(f, 6); after = None
        if not up: f.kill(busy); f.start(busy); after = bool(f.serving(None, 40))
        return not up, f"serves within 50 s: {bool(up)}; after a restart of the store whose port was taken: {after}; messages, errors, settled: {collect(f, bodies, b, 8)}"
main({"run": run})
