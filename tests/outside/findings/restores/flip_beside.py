"""One bit of `consistent_index` flips in one database (+256), and the stores are started. Case late: another store had been off for longer than `longest_outage_s`, with its own sound disk.
Case same: the flip is in that store. Case old: the other two run $BEFORE, and the damaged store's log is one unacknowledged entry longer. --control: no flip."""
from rig import *
def flipped(is_late, is_same=False):
    with Fleet(store_keys={"longest_outage_s": 10}) as f:
        f.start_all(); it = f.leader(); others = [name for name in f.stores if name != it]
        if is_late: f.kill(others[0]); time.sleep(9)
        mail = leave_mail(f); time.sleep(3); f.kill(*others)
        if not is_late:
            with contextlib.suppress(Exception): urllib.request.urlopen(f"http://{f.address[it]}:2379/v3/kv/put", b'{"key":"cQ=="}', timeout=.4)
        f.kill(it)
        if is_same: it, others[0] = others[0], it
        with open(f.data(it) / "member/snap/db", "r+b", buffering=0) as file:
            for found in list(re.finditer(b"consistent_index", file.read())) * (not CONTROL):
                at = found.end() + int(os.environ.get("BYTE", 6)); os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, at)[0] ^ 1]), at)
        f.start(it); f.start(*others, program=None if is_late else os.environ["BEFORE"]); is_up = f.serving(None, 35); got = collect(f, *mail, 6)
        for name in f.stores: say(name, *[it[11:200] for it in f.log(name).splitlines() if re.match(r"\d{4}-.*(WARN|INFO)", it)][-6:], sep="\n    ")
        return not is_up or got != (3, [], True), f"serves: {bool(is_up)}; messages, errors, settled: {got}"
main({"same": lambda: flipped(True, True), "late": lambda: flipped(True), "old": lambda: flipped(False)})
