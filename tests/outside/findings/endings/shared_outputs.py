"""Outputs of `connect`.
socket: two runs share a Unix socket (as Node's and systemd's stdout is). The first is killed while its message waits. The app reads it, and that run is started again with another output. Control: they share a pipe.
tick:   one run with --state, on a pipe to which its wrapper also writes one line. The app reads the message and exits. The run is started again. Control: the wrapper writes nothing.
fifo:   one run on a named pipe that a wrapper holds open. It is killed while its message waits; 1 s later the reader dies without reading it. Both are started again. Control: it is not killed."""
from rig.clocks import *
def connect(b, out):
    return spawn("connect", b, "--audio-in", next(ports), "--audio-out", next(ports), "--state", b + ".state", program=None, stdin=subprocess.PIPE, stdout=out, stderr=subprocess.DEVNULL)
def line(fd, seconds):
    text, end = b"", time.time() + seconds
    while not text.endswith(b"\n") and time.time() < end:
        try: text += os.read(fd, 1) or time.sleep(.01) or b""
        except BlockingIOError: time.sleep(.01)
    return json.loads(text) if text else {"event": None}
def read(fd, seconds):
    end, out = time.time() + seconds, []
    while time.time() < end: out.append(line(fd, .2))
    return out
def after_quality(fd):
    until(lambda: line(fd, 1)["event"] == "quality", 8, "a quality line"); read(fd, .3)
def first(r):
    got = []
    while not got and (e := line(r, 2))["event"]: got += [e["body"]] if e["event"] == "control" else []
    need(got, "no message"); return got
def again(b):
    r, w = os.pipe(); os.set_blocking(r, False); connect(b, w)
    return [e["body"] for e in read(r, 5) if e["event"] == "control"]
def socket_(f, k):
    calls = [f.mint() for _ in range(2)]; senders = [Party(a) for a, _ in calls]
    r, w = os.pipe() if CONTROL else [it.detach() for it in socket.socketpair()]; os.set_blocking(r, False)
    runs = [connect(b, w) for _, b in calls]; os.close(w)
    read(r, 3); after_quality(r); senders[0].say("order"); time.sleep(.6); runs[0].terminate() if "term" in WORDS else runs[0].kill(); time.sleep(3)
    got = first(r); time.sleep(2); got += again(calls[0][1]); say(k, got); return got != ["order"]
def tick(f, k):
    ca, cb = f.mint(); a = Party(ca); r, w = os.pipe(); os.set_blocking(r, False); run = connect(cb, w)
    read(r, 3); after_quality(r); a.say("order"); time.sleep(.6)
    if not CONTROL: os.write(w, b'{"event":"tick"}\n')
    got = first(r); time.sleep(2); os.close(r); until(lambda: run.poll() is not None, 3) or run.terminate(); run.wait(20); time.sleep(.5)
    got += again(cb); say(k, got); return got != ["order"]
def fifo(f, k):
    ca, cb = f.mint(); a = Party(ca); os.mkfifo(path := cb + ".fifo")
    r = os.open(path, os.O_RDONLY | os.O_NONBLOCK); w = os.open(path, os.O_WRONLY); run = connect(cb, w)
    read(r, 3); after_quality(r); a.say("order"); time.sleep(.6)
    if not CONTROL: run.kill()
    time.sleep(1); os.close(r); run.wait(20); time.sleep(.5)
    r = os.open(path, os.O_RDONLY | os.O_NONBLOCK); connect(cb, w)
    got = [e["body"] for e in read(r, 5) if e["event"] == "control"]; say(k, got); return got != ["order"]
def story():
    case = {"socket": socket_, "tick": tick, "fifo": fifo}[WORDS[0]]
    f = Fleet(cell=True); out = together(lambda k: case(f, k), range(4)); return sum(out), f"{sum(out)} of 4 apps did not get their message exactly once"
main(story)
