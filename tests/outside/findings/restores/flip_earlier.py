"""One store is still of $LAST (or of the variable that OLDV names). After a power cut of all three, one bit of ITS consistent_index has flipped (+65,536). The case is its role. Control: it has this version."""
from two_versions import *
def run(place):
    with Fleet() as f:
        it = f.stores[place]
        start = lambda *names: [f.start(name, program=os.environ[os.environ.get("OLDV", "LAST")] if name == it and not CONTROL else None) for name in names]
        start(*f.address); need(f.serving(), "no start"); time.sleep(2.1); mail = leave_mail(f); time.sleep(1); f.kill(*f.stores)
        with open(f.data(it) / "member/snap/db", "r+b", buffering=0) as file:
            for found in list(re.finditer(b"consistent_index", file.read())):
                at = found.end() + 5; os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, at)[0] ^ 1]), at)
        start(*f.stores); up = f.serving(None, 60); show(f, 5); serving = [name for name in f.stores if f.serves(name)]; got = collect(f, *mail, 8); after = None
        if not up: f.kill(it); f.start(it); after = bool(f.serving(None, 25)), collect(f, *mail, 5)
        return not up, f"serving after 60 s: {serving}; messages, errors, settled: {got}; once that store is upgraded: {after}"
main({"host": lambda: run(0), "guest": lambda: run(1)})
