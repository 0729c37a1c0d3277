"""`connect --state` prints to a Unix socket (as Node's stdout is), to which its wrapper also logs. The app hangs with a message unread, so the socket fills
and the logger blocks. The app is killed. `connect` is started again. Control: the logger writes only a little, and does not block."""
from rig.clocks import *
def connect(b, out): return spawn("connect", b, "--audio-in", next(ports), "--audio-out", next(ports), "--state", b + ".state", stdin=subprocess.PIPE, stdout=out, stderr=subprocess.DEVNULL)
def read(fd, seconds):
    text, end = b"", time.time() + seconds
    while time.time() < end:
        try: text += os.read(fd, 65536) or time.sleep(.01) or b""
        except BlockingIOError: time.sleep(.01)
    return [json.loads(it) for it in text.splitlines()]
def one(f, k):
    ca, cb = f.mint(); a = Party(ca); r, w = [it.detach() for it in socket.socketpair()]; os.set_blocking(r, False); run = connect(cb, w)
    read(r, 3); until(lambda: any(e["event"] == "quality" for e in read(r, .1)), 12, "a quality line"); a.say("order"); time.sleep(.6)
    peek = socket.socket(fileno=os.dup(r)); need(b"order" in peek.recv(9999, socket.MSG_PEEK), "the message is not in the socket"); peek.close()
    spawn("-c", f"for n in $(seq {5 if CONTROL else 1000}); do echo '{{\"event\":\"log\"}}'; done", program="sh", stdout=w, stderr=subprocess.DEVNULL); os.close(w)
    time.sleep(1); os.close(r); until(lambda: run.poll() is not None, 5) or run.terminate(); run.wait(40); time.sleep(1); told = a.last("delivered")
    b = Party(cb, state=True); time.sleep(5); say(k, "never read; sender told delivered:", told, "; the next run printed", b.got(), brief(b)); return b.got() != ["order"]
def story():
    f = Fleet(cell=True); out = together(lambda k: one(f, k), range(4)); return sum(out), f"{sum(out)} of 4 acknowledged messages were never read, and did not come again"
main(story)
