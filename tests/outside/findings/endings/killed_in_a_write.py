"""`connect --state > events` is killed as it writes a message's line (strace makes that call return late, as a slow disk does). Its wrapper then
rotate:   moves `events` aside, and starts it again with `> events`
truncate: reads `events`, and starts it again with `> events`
Control: it is killed a second after the call has returned."""
from rig.clocks import *
def one(f, k):
    ca, cb = f.mint(); a = Party(ca); path = cb + ".events"
    def connect():
        with open(path, "w") as out: return spawn("connect", cb, "--audio-in", next(ports), "--audio-out", next(ports), "--state", cb + ".state", stdin=subprocess.PIPE, stdout=out, stderr=subprocess.DEVNULL)
    got = lambda: [e["body"] for e in map(json.loads, open(path)) if e["event"] == "control"]
    run = connect(); until(lambda: a.saw("admitted"), 20, "admission")
    spawn("-f", "-qq", "-o", "/dev/null", "-p", run.pid, "-P", path, "-e", "trace=write,sendfile", "-e", "inject=write,sendfile:delay_exit=500000", program="strace"); time.sleep(2)
    a.say("order"); until(got, 10, "the message"); time.sleep(1.5 * CONTROL); run.kill(); run.wait(); time.sleep(1.5)
    first = got()
    if "rotate" in WORDS: os.rename(path, path + ".1")
    connect(); time.sleep(5); say(k, first, got()); return first + got() != ["order"]
def story():
    f = Fleet(cell=True); out = together(lambda k: one(f, k), range(4)); return sum(out), f"{sum(out)} of 4 messages were printed twice"
main(story)
