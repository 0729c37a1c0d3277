"""One app serves two calls: `{ meshline connect b1 --state 1 & meshline connect b2 --state 2; } | app`. Each gets a message while the app is busy. It reads the first, and dies 0.4 s later.
The same commands are run again. In the control each has a pipe of its own. With `last`, the receivers are $LAST."""
from rig.clocks import *
import random
def story():
    f = Fleet(cell=True); program = os.environ["LAST"] if "last" in WORDS else None
    def run(calls):
        pipes = [os.pipe() for _ in range(2 if CONTROL else 1)]
        runs = [spawn("connect", b, "--audio-in", next(ports), "--audio-out", next(ports), "--state", b + ".state", program=program,
                      stdin=subprocess.PIPE, stdout=pipes[n % len(pipes)][1], stderr=subprocess.DEVNULL) for n, (_, b) in enumerate(calls)]
        [(os.close(w), os.set_blocking(r, False)) for r, w in pipes]
        return runs, [r for r, _ in pipes]
    def read(fds, seconds):
        text, end = b"", time.time() + seconds
        while time.time() < end:
            for fd in fds:
                with contextlib.suppress(BlockingIOError): text += os.read(fd, 65536)
            time.sleep(.01)
        return [json.loads(line) for line in text.splitlines()]
    def one(k):
        calls = [f.mint() for _ in range(2)]; senders = [Party(a) for a, _ in calls]; runs, fds = run(calls)
        events = read(fds, 3); until(lambda: all(a.saw("admitted") for a in senders), 20, "admission")
        # Just after a `quality` line, so that the next is 2 s away.
        until(lambda: any(e["event"] == "quality" for e in read(fds, .05)), 5); events += read(fds, .3)
        [a.say(f"order {n}") for n, a in enumerate(senders)]; time.sleep(.6)
        events += [json.loads(line) for line in os.read(fds[0], 65536).splitlines()]; time.sleep(.4)
        [os.close(fd) for fd in fds]  # The app dies as it works on the one message that it has read.
        time.sleep(3); [(it.terminate(), it.wait()) for it in runs]; early = [a.last("delivered") for a in senders]
        runs, fds = run(calls); events += read(fds, 5); [a.tell(hangup=True) for a in senders]; events += read(fds, 4)
        got = [e["body"] for e in events if e["event"] == "control"]; lost = [n for n, a in enumerate(senders) if a.last("acked") and f"order {n}" not in got]
        say(k, "app got", got, "| `delivered` before the restart:", early, "| acked:", [a.last("acked") for a in senders], "| settled:", [e["settled"] for e in events if e["event"] == "ended"])
        return len(lost)
    out = together(one, range(16)); return sum(out), f"{sum(out)} of 32 acknowledged messages never reached the app"
main(story)
