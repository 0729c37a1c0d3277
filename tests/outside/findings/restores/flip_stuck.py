"""As restores/flip_wins.py emptied: the leader alone has the last entry, one bit of its consistent_index flips, and a second disk is empty.
reset: the lagging store's one request for the rest of that log is cut off (one TCP reset). Control: no reset.
far: no reset, but the lagging store is LAG entries behind. Control: no flip.  --both: no disk is emptied, and each of the two has one reset."""
from two_versions import *
def run(how):
    with Fleet() as f:
        forwards = {}
        for it in f.stores:
            head, _, rest = f.file(it).read_text().partition("[listen]")
            f.file(it).write_text(head + "[listen]" + rest.replace(":2381", ":2391", 1)); forwards[it] = Forward(f.address[it], 2381, 2391)
        f.start_all(); it = f.leader(); late, sound = [name for name in f.stores if name != it]
        if how == "far": fill(f, it, int(os.environ.get("FIRST", 0)))
        f.kill(late); time.sleep(2)
        if how == "far": fill(f, it, int(os.environ.get("LAG", 12000)))
        a, b = f.mint(); sender = f.join(a); sender.send(["first"]); need(until(sender.told, 20), "no ack"); time.sleep(4); sender.send(["last"])
        need(until(lambda: sender.told() == 2, 20, .0002), "no ack"); f.signal(sound, signal.SIGKILL)
        with contextlib.suppress(Exception): urllib.request.urlopen(f"http://{f.address[it]}:2379/v3/kv/put", b'{"key":"cQ=="}', timeout=.05)
        f.kill(it, sound); sender.kill(); both = "--both" in sys.argv
        if not both: shutil.rmtree(f.data(sound))
        with open(f.data(it) / "member/snap/db", "r+b", buffering=0) as file:
            for found in list(re.finditer(b"consistent_index", file.read())) * (how == "reset" or not CONTROL):
                at = found.end() + 5; os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, at)[0] ^ 1]), at)
        forward = forwards[it]
        if how == "reset" and not CONTROL: forward.cuts = lambda: forward.count < 1 + both
        f.start(*f.stores); up = f.serving(None, 45); show(f, 7); got = collect(f, ["first", "last"], b, 5); after = None
        if not up and "--advice" in sys.argv: f.kill(it); shutil.rmtree(f.data(it)); f.start(it); f.serving(None, 40); say("after moving its data_dir away, as its log says:", collect(f, ["first", "last"], b, 5))
        elif not up: f.kill(late); f.start(late); after = bool(f.serving(None, 20))
        return not up, f"serves within 45 s: {bool(up)}; resets: {forward.count}; messages, errors, settled: {got}; serves once the lagging store is restarted: {after}"
main({how: lambda how=how: run(how) for how in ("reset", "far")})
