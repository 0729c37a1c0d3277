"""One store has been off for longer than `longest_outage_s`; its disk is untouched. The other two lose power just after an acknowledgement, the leader a moment later, with one more write in its log.
One bit of `consistent_index` flips in the leader's database (+256). --control: no flip. Case ontime: the third store has been off only briefly.
Case emptied: as that, and the second disk is emptied. Case both-late: the second store has been off for long too, so a loss is rightly suspected."""
from rig.stores import *
def flipped(is_late, second=None):
    with Fleet(store_keys={"longest_outage_s": 12 if is_late else 600}) as f:
        f.start_all(); it = f.leader(); late, sound = [name for name in f.stores if name != it]
        f.kill(late); time.sleep(10)
        a, b = f.mint(); sender = f.join(a); sender.send(["first"]); need(until(lambda: sender.told() == 1, 20), "not acknowledged"); time.sleep(3)
        sender.send(["last"]); need(until(lambda: sender.told() == 2, 20, 0.001), "not acknowledged")
        f.signal(sound, signal.SIGKILL)
        with contextlib.suppress(Exception): urllib.request.urlopen(f"http://{f.address[it]}:2379/v3/kv/put", b'{"key":"cQ=="}', timeout=.012)
        f.kill(it, sound); sender.kill()
        if second == "emptied": shutil.rmtree(f.data(sound))
        if second == "late": time.sleep(14)
        with open(f.data(it) / "member/snap/db", "r+b", buffering=0) as file:
            for found in list(re.finditer(b"consistent_index", file.read())) * (not CONTROL):
                at = found.end() + 6; os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, at)[0] ^ 1]), at)
        f.start(*f.stores); is_up = f.serving(None, 35); got = collect(f, ["first", "last"], b, 8)
        for name in f.stores: say(name, *[it[11:200] for it in f.log(name).splitlines() if re.match(r"\d{4}-.*(WARN|INFO)", it)][-12:], sep="\n    ")
        return got[0] != 2 or second == "emptied" and not got[2], f"2 were acknowledged; serves: {bool(is_up)}; padded: {'ahead of every log' in f.log(it)}; messages, errors, settled: {got}"
main({"late": lambda: flipped(True), "ontime": lambda: flipped(False), "emptied": lambda: flipped(False, "emptied"), "both-late": lambda: flipped(True, "late")})
