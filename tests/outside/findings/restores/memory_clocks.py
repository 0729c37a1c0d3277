"""A raise of `memory_s`, after a proxy's clock was wrong."""
from two_versions import *
def stop(f, it): f.signal(it, signal.SIGTERM); f.running[it].wait(90); f.kill(it)
def mint_again(f, credential, more_s):
    decode, encode = lambda it: base64.urlsafe_b64decode(it + "=="), lambda it: base64.urlsafe_b64encode(it).decode().rstrip("=")
    it, key, text = json.loads(credential.read_text()), f.folder / "issuer.der", f.folder / "claims"
    head, claims, _ = it["token"].split(".")
    key.write_bytes(bytes.fromhex("302e020100300506032b657004220420") + decode((f.out / "issuer.key").read_text().strip()))
    text.write_text(head + "." + encode(json.dumps(json.loads(decode(claims)) | {"exp": int(time.time()) + more_s}).encode()))
    signature = subprocess.check_output(["openssl", "pkeyutl", "-sign", "-rawin", "-keyform", "DER", "-inkey", key, "-in", text])
    credential.write_text(json.dumps(it | {"token": text.read_text() + "." + encode(signature)}))
def ahead():
    """The proxies once started with clocks an hour ahead, which were set right at once. Later `memory_s` is raised from 4 s to a day. A NEW call outlives its token by 10 s. Control: right clocks."""
    with Fleet(limits={"retention_s": 2, "memory_s": 4}) as f:
        clock, wrapper = clocks(f); f.start_all()
        for it in f.relays:
            stop(f, it); clock(it, 0 if CONTROL else 3600); f.start(it, wrapper=wrapper(it)); time.sleep(1); clock(it, 0); need(f.serving(), "no return")
        time.sleep(3); leave_mail(f)
        for it in f.relays: f.configure(it, memory_s=86400); stop(f, it); f.start(it); need(f.serving(), "no return")
        time.sleep(5); say({int.from_bytes(k[-8:], "big"): int.from_bytes(v, "big") - int(time.time()) for k, v in f.keys(f.leader(), b"e memory").items()})
        a, b = f.mint("--valid-s", "4"); sender = f.join(a); sender.send(["one"]); need(until(sender.told, 10), "no ack"); time.sleep(15)
        mint_again(f, b, 600); sender.send(["two"]); acked = until(lambda: sender.told() == 2, 6); say("second acknowledged:", acked, sender.errors())
        return not acked or bool(sender.errors()), f"second message acknowledged: {acked}; sender's errors: {sender.errors()}"
def behind():
    """As limits/memory.py memory-raised-and-forgotten. But before the raise, a proxy runs for a moment with a clock 60 s behind, and stores one put of another call. Control: its clock is right."""
    with Fleet(limits={"retention_s": 2, "memory_s": 4}) as f:
        clock, wrapper = clocks(f); f.start_all(); other = f.mint()[0]; time.sleep(1)
        a, b = f.mint("--valid-s", "4"); sender = f.join(a); sender.send(["hello"]); need(until(sender.told, 10), "no ack"); sender.kill()
        need(until(lambda: not f.keys(f.leader()), 60, 1), "it did not expire")
        for it in f.relays: stop(f, it); clock(it, 0 if CONTROL else -60); f.start(it, wrapper=wrapper(it)); need(f.serving(), "no return")
        sender = f.join(other); sender.send(["x"]); time.sleep(3); sender.kill()
        say({int.from_bytes(k[-8:], "big"): int.from_bytes(v, "big") - int(time.time()) for k, v in f.keys(f.leader(), b"e memory").items()})
        for it in f.relays:
            f.configure(it, memory_s=86400); stop(f, it); [note.unlink() for note in f.home(it).rglob("cell-*.memory")]; f.start(it); need(f.serving(), "no return"); time.sleep(2.5)
        mint_again(f, b, 600); got = collect(f, ["hello"], b, 6)
        return got[0] == 0 and (got[2] or not got[1]), f"1 was acknowledged and expired; messages, errors, settled: {got}"
main({"ahead": ahead, "behind": behind})
