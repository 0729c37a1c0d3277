"""A store of $BEFORE has the longest log, hosts, and is killed as it starts. A newer store then hides its log. One disk is then replaced by an empty one: case third-emptied or host-emptied.
Run it under clients/js/test/isolated only: it uses nft. --control: all three are of this version."""
from rig import *
def hidden(is_host_emptied):
    old = None if CONTROL else os.environ["BEFORE"]
    with Fleet(store_keys={"election_ms": 500}) as f:
        f.start_all(); h = f.leader(); a, b = sorted(set(f.stores) - {h}, reverse=True)
        if is_host_emptied: f.kill(b); time.sleep(1)  # So it lacks the mail, which is on the other two.
        mail = leave_mail(f)
        f.kill(a, b)
        with contextlib.suppress(Exception): urllib.request.urlopen(f"http://{f.address[h]}:2379/v3/kv/put", b'{"key":"cQ=="}', timeout=.4)
        f.kill(h); m = f.mark(h); f.start(h, program=old); f.start(a, b)
        need(f.logs(h, 'role="host"', m, 20), "no host"); time.sleep(.25); f.kill(h); m = f.mark(h); ma = f.mark(a); f.start(h, program=old)
        say("hides:", bool(f.logs(a, "last write may be", ma, 2 if CONTROL else 6)))
        if "--only" not in sys.argv:
            # Two stores go off. One comes back with an empty disk. The other's machine answers nothing for 2 to 3 s, and then it starts.
            last = b if is_host_emptied else h
            nft = lambda text: subprocess.run(["nft", text], check=True)
            nft(f"table ip off {{ chain c {{ type filter hook input priority 0; ip daddr {f.address[last]} drop; }}; }}")
            f.kill(b, h); shutil.rmtree(f.data(h if is_host_emptied else b)); f.start(h if is_host_emptied else b); time.sleep(2 + random.random()); say(f.report(a)["phase"])
            nft("delete table ip off"); f.start(b) if is_host_emptied else f.start(h, program=old)
        up = f.serving(None, 50); got = collect(f, *mail, 8)
        if not up or got != (3, [], True) or os.environ.get("SHOW"):
            for name in (h, a, b): say(name, *[it[11:200] for it in f.log(name).splitlines() if re.match(r"\d{4}-.*(WARN|INFO)", it)][-12:], sep="\n    ")
        return not up or got != (3, [], True), f"serves {bool(up)}: {got}; aside {[str(it.relative_to(f.out)) for it in f.out.glob('*/data/aside/*')]}"
main({"third-emptied": lambda: hidden(False), "host-emptied": lambda: hidden(True)})
