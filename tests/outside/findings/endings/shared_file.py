"""One script serves several calls, and its output is a file: `{ meshline connect 1.json --state 1 & meshline connect 2.json --state 2 & wait; } > events`. No fault.
Usage: shared_file.py [RUNS [MESSAGES]] [last] [--control]. In the control the file is opened as `>>` does."""
from rig.clocks import *
RUNS, N = (int(WORDS[0]) if WORDS else 4), (int(WORDS[1]) if WORDS[1:] else 400)
def story():
    f = Fleet(cell=True); path = f.dir + "/events"; out = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC | os.O_APPEND * CONTROL)
    calls = [f.mint() for _ in range(RUNS)]; senders = [Party(a) for a, _ in calls]
    runs = [spawn("connect", b, "--audio-in", next(ports), "--audio-out", next(ports), "--state", b + ".state", stdin=subprocess.PIPE, stdout=out, stderr=subprocess.DEVNULL,
                  program=os.environ["LAST"] if "last" in WORDS else None) for _, b in calls]
    until(lambda: all(a.saw("admitted") for a in senders), 20, "admission"); time.sleep(1)
    for n in range(N):
        [a.say(f"call {k} message {n + 1}") for k, a in enumerate(senders)]; time.sleep(.04)
    until(lambda: all(a.last("delivered") == N for a in senders), 90, "`delivered`"); [a.tell(hangup=True) for a in senders]; statuses = [it.wait(60) for it in runs]
    got, junk = set(), []
    for line in open(path, "rb"):
        try: got.add(json.loads(line).get("body"))
        except Exception: junk.append(line)
    lost = [it for k in range(RUNS) for n in range(N) if (it := f"call {k} message {n + 1}") not in got]
    return lost or junk, f"{len(lost)} of {RUNS * N} messages that were called delivered are not in the file ({lost[:3]}); {len(junk)} lines are not JSON ({junk[:2]}); exit statuses {statuses}"
main(story)
