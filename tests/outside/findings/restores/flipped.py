"""Usage: CASE [--control]"""
from rig.stores import *
import struct
def show(f, n=5):
    for name in f.stores: say(name, *[it[11:200] for it in f.log(name).splitlines() if re.match(r"\d{4}-.*(WARN|INFO)", it)][-n:], sep="\n    ")
def stop(f, *names):
    for it in names: f.signal(it, signal.SIGTERM)
    for it in names: f.running[it].wait(90); f.kill(it)
def asides(f): return [str(it.relative_to(f.out)) for it in f.out.glob("*/data/aside/*")]
def flipped():
    """All three stores are killed. One bit of `consistent_index` flips in one database. Control: no flip."""
    with Fleet() as f:
        f.start_all(); mail = leave_mail(f); time.sleep(3); f.kill(*f.stores); it = f.stores[int(os.environ.get("STORE", 2))]
        with open(f.data(it) / "member/snap/db", "r+b", buffering=0) as file:
            for found in list(re.finditer(b"consistent_index", file.read())) * (not CONTROL):
                at = found.end() + int(os.environ.get("BYTE", 4)); os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, at)[0] ^ 1]), at)
        f.start(*f.stores); is_up = f.serving(None, 40); got = collect(f, *mail, 8); show(f)
        return not is_up or got != (3, [], True), f"serves: {bool(is_up)}; messages, errors, settled: {got}; aside: {asides(f)}"
main({"flipped": flipped})
