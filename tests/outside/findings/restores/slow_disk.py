"""One store's disk is slow: each sync takes MS (500) ms, by strace. The other two are healthy. Run it under clients/js/test/isolated.
Case cold: the three stores are killed while idle, and started again; the slow disk is the first store's. Control: it is the third's.
Case leader: nothing is restarted; the slow disk is the leader's. Control: it is a follower's."""
from rig.stores import *
MS, WAIT = int(os.environ.get("MS", 500)), int(os.environ.get("WAIT", 90))
SLOW = ["-f", "-o", "/dev/null", "-e", "trace=fsync,fdatasync", "-e", f"inject=fsync,fdatasync:delay_enter={MS}ms"]
def watch(f):
    """One call says one thing after another. Returns when each was acknowledged."""
    sender, began, sent = f.join(f.mint()[0]), time.time(), 0
    while time.time() < began + WAIT:
        if sender.told() == sent: sent += 1; sender.send(["x"])
        time.sleep(.3)
    for name in f.stores: say(name, *[it[11:200] for it in f.log(name).splitlines() if re.match(r"\d{4}-.*(WARN|INFO)", it)][-5:], sep="\n    ")
    acks = [round(it["at"] - began) for it in sender.saw("acked")]
    return len(acks), f"{MS} ms: {len(acks)} acknowledged in {WAIT} s, the first at {acks[:6]}; serving: {[it for it in f.stores if f.serves(it)]}"
def cold():
    with Fleet() as f:
        f.start_all(); mail = leave_mail(f); time.sleep(5); f.kill(*f.stores); slow = f.stores[2 if CONTROL else 0]
        f.start(*[it for it in f.stores if it != slow]); f.start(slow, wrapper=["strace", "--seccomp-bpf", *SLOW])
        count, seen = watch(f)
        return count < WAIT / 10, f"{seen}; waiting mail, errors, settled: {collect(f, *mail)}"
def leader():
    with Fleet() as f:
        f.start_all(); lead = f.leader(); others = [it for it in f.stores if it != lead]; slow = others[0] if CONTROL else lead; gate = f.running[slow].pid
        ringing = [f.join(f.mint()[0]) for _ in range(int(os.environ.get("CALLS", 3)))]
        def talk():
            for _ in range(2 * WAIT + 20): [it.send(["y"]) for it in ringing]; time.sleep(.5)
        threading.Thread(target=talk, daemon=True).start()
        tracer = subprocess.Popen(["strace", *SLOW, "-p", str(gate), "-p", Path(f"/proc/{gate}/task/{gate}/children").read_text().split()[0]], stderr=subprocess.DEVNULL)
        try: time.sleep(6); count, seen = watch(f); return count < WAIT, f"{seen}; slow: {slow}; leader before and after: {lead}, {f.leader()}"
        finally: tracer.kill()
main({"cold": cold, "leader": leader})
