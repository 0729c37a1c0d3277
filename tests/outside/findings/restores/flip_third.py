"""As restores/flip_unfit.py, but the third store's etcd STAYS unable to start (its database is garbled; with --port its peer port stays taken), and all three logs end alike.
The case names the places of the flipped, the unfit and the sound store. Control: no flip."""
from two_versions import *
def flip_index(f, it):
    with open(f.data(it) / "member/snap/db", "r+b", buffering=0) as file:
        for found in list(re.finditer(b"consistent_index", file.read())):
            at = found.end() + 5; os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, at)[0] ^ 1]), at)
def run(order):
    with Fleet() as f:
        forwards = {}
        for it in f.stores * ("--reset" in sys.argv):
            head, _, rest = f.file(it).read_text().partition("[listen]")
            f.file(it).write_text(head + "[listen]" + rest.replace(":2381", ":2391", 1)); forwards[it] = Forward(f.address[it], 2381, 2391)
        f.start_all(); it, bad, sound = (f.stores[int(n)] for n in order)
        if "--lag" in sys.argv: f.kill(sound); time.sleep(3)
        bodies, b = leave_mail(f); time.sleep(4); f.kill(*f.stores)
        if not CONTROL: flip_index(f, it)
        if "--port" in sys.argv: port = port_taken(f, bad)
        else: (f.data(bad) / "member/snap/db").write_bytes(b"\7" * 65536)
        f.start(*f.stores); began = time.time(); up = f.serving([it, sound], 70); took = time.time() - began; show(f, 14); got = collect(f, bodies, b, 8)
        return got != (3, [], True), f"two serve: {bool(up)} after {took:.0f} s; padded: {'ahead of every log' in f.log(it)}; messages, errors, settled: {got}"
if __name__ == "__main__": main({"".join(it): lambda it=it: run(it) for it in itertools.permutations("012")})
