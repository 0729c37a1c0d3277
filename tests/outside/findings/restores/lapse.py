"""As `two_versions.py mixed-last-write --before`: the last write is only on a store of $BEFORE, whose etcd can't start for a while. The store that does not hide its log
is about 100 ms further away (DELAY). Case blip: while that one is the guest, its gate's port resets connections for 0.25 s, up to TIMES times. --control: it is left alone.
The cases restart (of that store) and pause (of the hiding one) have not shown it. Case forget restarts the hiding one. Run it only under clients/js/test/isolated: it uses nft."""
from rig import *
from hidden_and_paused import far
def lapse(how):
    with Fleet() as f:
        holder, empty, behind = f.stores
        start = lambda: [f.start(it, program=os.environ["BEFORE"] if it == holder else None) for it in f.address]
        start(); need(f.serving(), "no start"); time.sleep(2.1); f.kill(behind); time.sleep(4)
        a, b = f.mint(); sender = f.join(a); sender.send(["first"])
        need(until(lambda: sender.told() == 1, 20), "not acknowledged"); time.sleep(5); sender.send(["last"])
        need(until(lambda: sender.told() == 2, 20, 0.001), "not acknowledged")
        f.kill(*f.address); sender.kill(); shutil.rmtree(f.data(empty))
        hides = lambda name: "last write may be" in f.log(name)
        delays = {it: [0] for it in (empty, behind)}
        for it in delays: far(f, it, delays[it])
        stood, times = lambda: "start without it" in f.log(holder), 0
        with socket.create_server((f.address[holder], 2380)):
            start(); time.sleep(8); hider = need([it for it in delays if hides(it)], "no log is hidden"); say("hides:", hider)
            third = empty if hider[-1] == behind else behind
            delays[third][0] = float(os.environ.get("DELAY", .1)); time.sleep(2); need(not stood(), "it stood down before the trigger")
            while times < int(os.environ.get("TIMES", 14)) and not stood():
                times += 1
                f.logs(third, 'role="guest"', f.mark(third), 4); delays[third][0] = float(os.environ.get("DELAY", .1)) * random.uniform(.7, 1.3)
                if CONTROL: time.sleep(1.5)
                elif how == "restart": f.kill(third); f.start(third)
                elif how == "forget": f.kill(hider[-1]); time.sleep(1); f.start(hider[-1]); time.sleep(1)
                elif how == "blip":
                    nft = lambda text: subprocess.run(["nft", text], check=True)
                    nft(f"table ip off {{ chain c {{ type filter hook input priority 0; ip daddr {f.address[third]} tcp dport 2381 reject with tcp reset; }}; }}"); time.sleep(.25); nft("delete table ip off")
                else: f.signal(hider[-1], signal.SIGSTOP); time.sleep(1.5); f.signal(hider[-1], signal.SIGCONT)
                time.sleep(.3)
            if stood(): f.serving([empty, behind], 15)
        up = f.serving(None, 50); time.sleep(2); got = collect(f, ["first", "last"], b, 6)
        if got != (2, [], True):
            for name in f.stores: say(name, *[it[11:200] for it in f.log(name).splitlines() if re.match(r"\d{4}-.*(WARN|INFO)", it)][-24:], sep="\n    ")
        return got != (2, [], True), f"2 were acknowledged; faults: {times}; stood down: {stood()}; serves: {bool(up)}; messages, errors, settled: {got}"
main({how: lambda how=how: lapse(how) for how in ("pause", "restart", "blip", "forget")})
