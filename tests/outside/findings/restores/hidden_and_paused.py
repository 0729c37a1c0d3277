"""As hidden.py, but the hiding store A is paused while H is replaced, and H's gate is 100 ms further away than the others (a proxy).
Cases: host-emptied, third-emptied. --control: A is not paused. Needs $BEFORE. Run it under clients/js/test/isolated."""
from rig import *
def far(f, name, delay):
    text = f.file(name).read_text(); head, listen = text.split("[listen]")
    f.file(name).write_text(head + "[listen]" + listen.replace(":2381", ":2391", 1))
    front = socket.create_server((f.address[name], 2381))
    def pump(a, b):
        with contextlib.suppress(OSError):
            while data := a.recv(65536): b.sendall(data)
        with contextlib.suppress(OSError): b.shutdown(socket.SHUT_WR)
    def serve(client):
        time.sleep(delay[0] / 2)
        with contextlib.suppress(OSError), client, socket.create_connection((f.address[name], 2391)) as back:
            time.sleep(delay[0] / 2); threading.Thread(target=pump, args=(client, back), daemon=True).start(); pump(back, client)
    def accept():
        while True: threading.Thread(target=serve, args=(front.accept()[0],), daemon=True).start()
    threading.Thread(target=accept, daemon=True).start()
def hidden(is_host_emptied):
    old = os.environ["BEFORE"]
    with Fleet(store_keys={"election_ms": 500}) as f:
        f.start_all(); h = f.leader(); a, b = sorted(set(f.stores) - {h}, reverse=True)
        if is_host_emptied: f.kill(b); time.sleep(1)  # So it lacks the mail, which is on the other two.
        mail = leave_mail(f); f.kill(a, b)
        with contextlib.suppress(Exception): urllib.request.urlopen(f"http://{f.address[h]}:2379/v3/kv/put", b'{"key":"cQ=="}', timeout=.4)
        f.kill(h); delay = [0]; far(f, h, delay); m = f.mark(h); f.start(h, program=old); f.start(a, b)
        need(f.logs(h, 'role="host"', m, 20), "no host"); time.sleep(.25); f.kill(h); ma = f.mark(a); f.start(h, program=old)
        say("hides:", bool(f.logs(a, "last write may be", ma, 6))); time.sleep(.003)
        CONTROL or f.signal(a, signal.SIGSTOP)
        delay[0] = float(os.environ.get("DELAY", .1))
        f.kill(b, h); shutil.rmtree(f.data(h if is_host_emptied else b)); time.sleep(3)
        f.start(b); f.start(h, program=None if is_host_emptied else old); time.sleep(1.5); f.signal(a, signal.SIGCONT)
        up = f.serving(None, 40); got = collect(f, *mail, 6)
        if not up or got != (3, [], True) or os.environ.get("SHOW"):
            for name in (h, a, b): say(name, *[it[11:200] for it in f.log(name).splitlines() if re.match(r"\d{4}-.*(WARN|INFO)", it)][-9:], sep="\n    ")
        return not up or got != (3, [], True), f"serves {bool(up)}: {got}; aside {[str(it.relative_to(f.out)) for it in f.out.glob('*/data/aside/*')]}"
if __name__ == "__main__": main({"third-emptied": lambda: hidden(False), "host-emptied": lambda: hidden(True)})
