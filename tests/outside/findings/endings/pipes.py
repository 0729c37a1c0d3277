"""Runs of `connect` that share an output. Cases:
fifo:   one run with --state prints to a named pipe that a wrapper holds open and also writes one line to. The reader dies before it has read a message. Control: the wrapper writes nothing.
killed: two runs share a pipe. The first is killed (-9) while its message waits. The app, which reads a line at a time, reads it, and dies later. Control: a pipe for each."""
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
def fifo(f, k):
    ca, cb = f.mint(); a = Party(ca); os.mkfifo(path := cb + ".fifo")
    r = os.open(path, os.O_RDONLY | os.O_NONBLOCK); w = os.open(path, os.O_WRONLY); run = connect(cb, w)
    read(r, 3); after_quality(r); a.say("order"); time.sleep(.6)
    if not CONTROL: os.write(w, b'{"event":"tick"}\n')
    time.sleep(.2); os.close(r); run.wait(20); time.sleep(.5)
    r = os.open(path, os.O_RDONLY | os.O_NONBLOCK); run = connect(cb, w)
    events = read(r, 5); got = [e["body"] for e in events if e["event"] == "control"]
    say(k, [e["event"] for e in events if e["event"]], got); return got != ["order"]
def killed(f, k):
    calls = [f.mint() for _ in range(2)]; senders = [Party(a) for a, _ in calls]; r, w = os.pipe(); os.set_blocking(r, False)
    runs = [connect(calls[0][1], w), connect(calls[1][1], subprocess.DEVNULL if CONTROL else w)]; os.close(w)
    read(r, 3); after_quality(r); senders[0].say("order"); time.sleep(.6); runs[0].kill(); time.sleep(3)
    got = []
    while not got and (e := line(r, 2))["event"]: got += [e["body"]] if e["event"] == "control" else []
    time.sleep(1)
    if "alive" not in WORDS: os.close(r)
    time.sleep(1); r, w = os.pipe(); os.set_blocking(r, False); connect(calls[0][1], w)
    got += [e["body"] for e in read(r, 5) if e["event"] == "control"]; say(k, got); return got != ["order"]
def story():
    f = Fleet(cell=True); out = together(lambda k: globals()[WORDS[0]](f, k), range(6)); return sum(out), f"{sum(out)} of 6 apps did not get their message exactly once"
main(story)
