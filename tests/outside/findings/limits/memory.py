"""A change of `memory_s`."""
from rig.stores import *

def stop(f, *names):
    for it in names: f.signal(it, signal.SIGTERM)
    for it in names: f.running[it].wait(90); f.kill(it)
def up(f, *names): f.start(*names); need(f.serving(None, 90), "the cell did not return"); time.sleep(2.5)

def mint_again(f, credential, more_s):
    """Signs the same claims with a later `exp`, as a backend would."""
    decode, encode = lambda it: base64.urlsafe_b64decode(it + "=="), lambda it: base64.urlsafe_b64encode(it).decode().rstrip("=")
    it, key, text = json.loads(credential.read_text()), f.folder / "issuer.der", f.folder / "claims"
    head, claims, _ = it["token"].split(".")
    key.write_bytes(bytes.fromhex("302e020100300506032b657004220420") + decode((f.out / "issuer.key").read_text().strip()))
    text.write_text(head + "." + encode(json.dumps(json.loads(decode(claims)) | {"exp": int(time.time()) + more_s}).encode()))
    signature = subprocess.check_output(["openssl", "pkeyutl", "-sign", "-rawin", "-keyform", "DER", "-inkey", key, "-in", text])
    credential.write_text(json.dumps(it | {"token": text.read_text() + "." + encode(signature)}))

def memory_raised_and_forgotten():
    """The same as below, but the proxies lose their notes."""
    return memory_raised(forgets=True)

def memory_raised(forgets=False):
    """Acknowledged mail and its ledger expire. `memory_s` is then raised at both proxies, and the receiver's token is minted again. Control: it is not raised."""
    with Fleet(limits={"retention_s": 2, "memory_s": 4}) as f:
        f.start(*f.stores); f.start(*f.relays); need(f.serving(), "no start"); time.sleep(3)
        a, b = f.mint("--valid-s", "4"); sender = f.join(a); sender.send(["hello"]); need(until(sender.told, 10), "no ack"); sender.kill()
        need(until(lambda: not f.keys(f.leader()), 60, 1), "it did not expire")
        for it in f.relays:
            if not CONTROL: f.configure(it, memory_s=86400)
            stop(f, it)
            if forgets: [note.unlink() for note in f.home(it).rglob("cell-*.memory")]
            up(f, it)
        mint_again(f, b, 600); got = collect(f, ["hello"], b, 6)
        return got[0] == 0 and (got[2] or not got[1]), f"messages, errors, settled: {got}"

if __name__ == "__main__":
    main({name.replace("_", "-"): it for name, it in list(globals().items()) if callable(it) and getattr(it, "__module__", "") == "__main__" and name.startswith("memory")})
