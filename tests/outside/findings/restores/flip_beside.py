"""One bit of `consistent_index` flips in one database (+256), and the stores are started. Case late: another store had been off for longer than `longest_outage_s`, with its own sound disk.
Case same: the flip is in that store. --control: no flip."""
from rig.stores import *
def flipped(is_same):
    with Fleet(store_keys={"longest_outage_s": 10}) as f:
        f.start_all(); it = f.leader(); others = [name for name in f.stores if name != it]
        f.kill(others[0]); time.sleep(9)
        mail = leave_mail(f); time.sleep(3); f.kill(*others)
        f.kill(it)
        if is_same: it, others[0] = others[0], it
        with open(f.data(it) / "member/snap/db", "r+b", buffering=0) as file:
            for found in list(re.finditer(b"consistent_index", file.read())) * (not CONTROL):
                at = found.end() + int(os.environ.get("BYTE", 6)); os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, at)[0] ^ 1]), at)
        f.start(it); f.start(*others); is_up = f.serving(None, 35); got = collect(f, *mail, 6)
        for name in f.stores: say(name, *[it[11:200] for it in f.log(name).splitlines() if re.match(r"\d{4}-.*(WARN|INFO)", it)][-6:], sep="\n    ")
        return not is_up or got != (3, [], True), f"serves: {bool(is_up)}; messages, errors, settled: {got}"
main({"same": lambda: flipped(True), "late": lambda: flipped(False)})
