"""One store's etcd can't start for a while (its peer port is taken). The other two lose power just after an acknowledgement, and one bit of the leader's consistent_index flips (+65,536).
The third disk is sound, and has every write. The port is freed as they return. Control: that store was merely off."""
from two_versions import *
def run():
    with Fleet() as f:
        f.start_all(); it, busy, third = f.stores
        if (leader := f.leader()) != it: f.etcd(leader, "maintenance/transfer-leadership", targetID=f.etcd(it, "maintenance/status")["header"]["member_id"]); time.sleep(2)
        f.kill(busy); port = port_taken(f, busy)
        if not CONTROL: f.start(busy); need(f.logs(busy, "etcd can't start from this disk", 0, 40), "it is not unfit")
        time.sleep(2); a, b = f.mint(); sender = f.join(a); sender.send(["first"]); need(until(sender.told, 20), "no ack"); time.sleep(4); sender.send(["last"])
        need(until(lambda: sender.told() == 2, 20, .0002), "no ack"); f.kill(it, third); sender.kill()
        with open(f.data(it) / "member/snap/db", "r+b", buffering=0) as file:
            for found in list(re.finditer(b"consistent_index", file.read())):
                at = found.end() + 5; os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, at)[0] ^ 1]), at)
        time.sleep(3); port.close(); f.start(it, third, *[busy] * CONTROL)
        up = f.serving(None, 60); show(f, 16); got = collect(f, ["first", "last"], b, 8)
        return got != (2, [], True), f"2 were acknowledged; serves: {bool(up)}; padded: {'ahead of every log' in f.log(it)}; messages, errors, settled: {got}"
main({"unfit": run})
