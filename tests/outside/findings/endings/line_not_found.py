"""As endings/killed_in_a_write.py: `connect --state > events` is killed as its write of a message returns late. Nothing touches the file after the kill.
unreadable:   it may write the file but not read it, as when a supervisor opens the log for a service's user
copytruncate: the log was emptied a moment BEFORE the message, as logrotate's copytruncate does
Control: neither."""
from rig.clocks import *
def one(f, k):
    ca, cb = f.mint(); a = Party(ca); path = cb + ".events"; out = open(path, "w")
    if "unreadable" in WORDS and not CONTROL: os.chmod(path, 0o200)
    connect = lambda: spawn("--bounding-set=-all", "--inh-caps=-all", MESHLINE, "connect", cb, "--audio-in", next(ports), "--audio-out", next(ports), "--state", cb + ".state", program="setpriv", stdin=subprocess.PIPE, stdout=out, stderr=subprocess.DEVNULL)
    got = lambda: open(path).read().count('"order"')
    run = connect(); until(lambda: a.saw("admitted"), 20, "admission")
    spawn("-f", "-qq", "-o", "/dev/null", "-p", run.pid, "-P", path, "-e", "trace=write,sendfile", "-e", "inject=write,sendfile:delay_exit=500000", program="strace"); time.sleep(2)
    size = os.path.getsize(path); until(lambda: os.path.getsize(path) > size, 5); time.sleep(.6)
    if "copytruncate" in WORDS and not CONTROL: os.truncate(path, 0)
    a.say("order"); until(got, 10, "the message"); run.kill(); run.wait(); time.sleep(1.5)
    connect(); time.sleep(5); return got() != 1
def story():
    f = Fleet(cell=True); out = together(lambda k: one(f, k), range(4)); return sum(out), f"{sum(out)} of 4 messages were printed twice"
main(story)
