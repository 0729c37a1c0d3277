"""The stores with a clock that jumps, with a snapshot of damage, and with a copy of a log that is cut off."""
from rig.stores import *

def cp(a, b): shutil.rmtree(b, ignore_errors=True); subprocess.run(["cp", "-a", "--sparse=always", a, b], check=True)
def show(f, n=8):
    for name in f.stores: say(name, *[it[11:170] for it in f.log(name).splitlines() if re.match(r"\d{4}-.*(WARN|INFO)", it)][-n:], sep="\n    ")
def port_taken(f, name): return socket.create_server((f.address[name], 2380))
def roll(f, names):
    for name in names:
        f.signal(name, signal.SIGTERM); f.running[name].wait(90); f.kill(name); f.start(name)
        need(f.serving(), f"{name} did not return"); time.sleep(1.5)
def dates(f): return {key: f.keys(f.stores[0], key.encode()).get(key.encode()) for key in "h"}

def clocks(f):
    import struct
    library = f.folder / "clock.so"
    subprocess.run(["cc", "-O2", "-shared", "-fPIC", "tests/rig/clock.c", "-o", library, "-ldl"], check=True)
    file = lambda name: f.folder / f"{name}.clock"
    def clock(name, offset_s):
        with open(file(name), "r+b" if file(name).exists() else "wb") as it: it.write(struct.pack("qq", offset_s * 10**9, 0))
    for name in f.address: clock(name, 0)
    return clock, lambda name: ["env", f"LD_PRELOAD={library}", f"CLOCK_OFFSETS={file(name)}"]

def one_clock():
    """The first proxy's clock is an hour ahead at the founding, and is set right. All is well again. Later one store's clock is an hour ahead for 3 s. No disk is touched. Control: no second step."""
    with Fleet() as f:
        clock, wrapper = clocks(f); clock("london-0", 3600)
        for name in [*f.stores, "london-0"]: f.start(name, wrapper=wrapper(name))
        need(f.serving(f.stores), "no start"); time.sleep(3); say(dates(f), time.time())
        f.kill("london-0"); f.start(*f.relays); need(f.serving(), "no start"); time.sleep(10)
        mail, other = leave_mail(f), leave_mail(f); need(collect(f, *other) == (3, [], True), "not well"); say(dates(f))
        if not CONTROL: clock(f.stores[2], 3600); time.sleep(3); say(dates(f)); clock(f.stores[2], 0)
        time.sleep(8); say(dates(f)); got = collect(f, *mail)
        return got != (3, [], True), f"messages, errors, settled: {got}"

class Forward:
    """In front of a gate port. While `cuts` is set, a connection is reset when a borrower asks for entries. Reports pass."""
    def __init__(self, address, port, to):
        self.cuts, self.count, self.server = False, 0, socket.create_server((address, port))
        threading.Thread(target=self.run, args=((address, to),), daemon=True).start()
    def run(self, to):
        while True:
            near = self.server.accept()[0]
            try: far = socket.create_connection(to)
            except OSError: near.close(); continue
            threading.Thread(target=self.pipe, args=(near, far), daemon=True).start()
    def pipe(self, near, far):
        import select, struct
        with near, far, contextlib.suppress(OSError):
            while True:
                for it in select.select([near, far], [], [])[0]:
                    if not (data := it.recv(65536)): return
                    if it is near and self.cuts and self.cuts():
                        self.count += 1; return near.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
                    (far if it is near else near).sendall(data)

def salvage_fails():
    """As `gate.py silent-loss`, and each of the other two stores has one connection to the unfit one reset, as it asks for the rest of the log. Control: no reset."""
    with Fleet() as f:
        holder, empty, behind = f.stores; text = f.file(holder).read_text(); at = f.address[holder]
        head, _, rest = text.partition("[listen]"); need(rest, text)
        f.file(holder).write_text(head + "[listen]" + rest.replace(":2381", ":2391", 1)); forward = Forward(at, 2381, 2391)
        f.start_all(); f.kill(behind); time.sleep(4)
        a, b = f.mint(); sender = f.join(a); sender.send(["first"])
        need(until(lambda: sender.told() == 1, 20), "not acknowledged"); time.sleep(5); sender.send(["last"])
        need(until(lambda: sender.told() == 2, 20, 0.001), "not acknowledged")
        f.kill(*f.address); sender.kill(); shutil.rmtree(f.data(empty))
        if not CONTROL: forward.cuts = lambda: forward.count < 2 and "etcd can't start from this disk" in f.log(holder)
        with port_taken(f, holder): f.start(*f.address); time.sleep(12)
        need(f.serving(None, 90), "the cell did not return"); time.sleep(5); show(f, 14)
        got = collect(f, ["first", "last"], b, 10)
        return got[0] != 2, f"2 were acknowledged; messages, errors, settled: {got}; resets: {forward.count}; disks aside: {len(list(f.out.glob('*/data/aside/*')))}"

def snapshot_of(kind):
    with Fleet(store_keys={"election_ms": 500}) as f:
        f.start_all(); mail = leave_mail(f); time.sleep(3); bad = f.leader(); away, sound = [it for it in f.stores if it != bad]
        date, stamp = f.keys(bad, b"h")[b"h"], b"w" + f.keys(bad, b"w")[b"w"][:8]
        f.kill(bad); db = f.data(bad) / "member/snap/db"; data = bytearray(db.read_bytes())
        pattern, offset = (rb"\n\x01h\x10.{5,9}" + date, -8) if kind == "date" else (re.escape(b"\n\x09" + stamp + b"\x10"), -4)
        for it in [] if CONTROL else need(list(re.finditer(pattern, bytes(data), re.S)), "not in the file"): data[it.end() + offset] ^= 1
        with open(db, "r+b") as it: it.write(data)
        f.start(bad); need(f.serving(), "no cell")
        if (leader := f.leader()) != bad: f.etcd(leader, "maintenance/transfer-leadership", targetID=f.etcd(bad, "maintenance/status")["header"]["member_id"])
        f.signal(away, signal.SIGSTOP); fill(f, bad, 11000); time.sleep(2); need(f.leader() == bad, "another leader"); f.signal(away, signal.SIGCONT)
        time.sleep(25); got = collect(f, *mail)
        for role, name in [("damaged", bad), ("copy", away), ("sound", sound), *zip(f.relays, f.relays)]:
            say(role, *[it[11:150] for it in f.log(name).splitlines() if " WARN " in it and "stall" not in it][:5], sep="\n    ")
        return bool(got[1]), f"messages, errors, settled: {got}; the sound store was replaced: {'so it is replaced' in f.log(sound)}"
def flipped_date():
    """One bit of the value of `h` flips at the leader, and a paused follower gets its snapshot. Control: no flip."""
    return snapshot_of("date")
def flipped_stamp():
    """The same with the key of the last writer's stamp."""
    return snapshot_of("stamp")

if __name__ == "__main__":
    main({name.replace("_", "-"): it for name, it in list(globals().items()) if callable(it) and getattr(it, "__module__", "") == "__main__" and it.__doc__})
