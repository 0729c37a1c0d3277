"""`connect --state` has a Unix socket to itself, with the buffer that libuv (Node's spawn) sets. A message of 12,000 zero bytes (control: of letters) is read whole,
and the app then gives its receipt and closes at once. `connect` is started again."""
from rig.clocks import *
def one(f, k):
    ca, cb = f.mint(); a = Party(ca); r, w = socket.socketpair(); w.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 65536)
    run = spawn("connect", cb, "--audio-in", next(ports), "--audio-out", next(ports), "--state", cb + ".state", "--receipts", stdin=subprocess.PIPE, stdout=w, stderr=subprocess.DEVNULL); w.close()
    a.say(("x" if CONTROL else "\0") * 12000); text = b""
    while not (b'"control"' in text and text.endswith(b"\n")): time.sleep(.1); text += r.recv(1 << 20)
    run.stdin.write(b'{"done": 1}\n'); run.stdin.flush(); r.close(); until(lambda: run.poll() is not None, 5) or run.terminate(); run.wait(40); time.sleep(1)
    b = Party(cb, state=True); time.sleep(4); return len(b.got())
def story():
    f = Fleet(cell=True); out = together(lambda k: one(f, k), range(4)); return sum(out), f"{sum(out)} of 4 messages that were read came again"
main(story)
