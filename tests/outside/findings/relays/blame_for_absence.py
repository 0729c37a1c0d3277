#!/usr/bin/env python3
"""The overlay is sound throughout. What does the record say?
offline: A is offline for SECONDS (40), comes back, and later hangs up. Control: for 5 s.
moved:   A carries the call over to another process after 5 s; the first ends `superseded`. The call goes on for 15 s more. Control: the first is killed.
restart: A is killed, and resumes from its state 3 s later. """
from rig.relays import *
from rig import call_records
CASE = WORDS[0]; E = lambda k, d: type(d)(os.environ.get(k, d))
def story():
    f = Fleet(["london", "london", "paris", "paris"], has_cell=bool(E("CELL", 0))); time.sleep(6)
    calls = []
    for n in range(E("CALLS", 6)): calls.append(f.call("london", "london" if CASE == "pause" else "paris", mint=["--call", f"c{n}"], state=CASE in ("restart", "term")))
    until(lambda: all(a.hears(0) > 250 and b.hears(0) > 250 for a, b in calls), 30, "media"); t0 = calls[0][0].got("admitted")[0]["at"]
    if CASE in ("offline", "uplink", "downlink"):
        ports = "{%s}" % ",".join(str(a.port()) for a, _ in calls)
        heal = drop(*[f"udp sport {ports}"] * (CASE != "downlink"), *[f"udp dport {ports}"] * (CASE != "uplink")); time.sleep(5 if CONTROL else E("SECONDS_", 40.0)); heal()
    elif CASE == "lossy":
        heal = drop("udp dport {%s} numgen random mod 100 < 50" % ",".join(str(a.port()) for a, _ in calls)); time.sleep(12); heal()
    elif CASE == "pause":
        r = calls[0][0].edge(); f.signal(r, 19); time.sleep(5 if CONTROL else 36); f.signal(r, 18); time.sleep(20)
        say("complete records while the calls go on:", early := len(call_records.ended(f.dir)), "of", [a.got("admitted")[0]["edge"] for a, _ in calls])
    elif CASE == "stop":
        [a.process.send_signal(signal.SIGSTOP) for a, _ in calls]; time.sleep(E("SECONDS_", 5.0)); [a.process.send_signal(signal.SIGCONT) for a, _ in calls]
    elif CASE in ("restart", "term", "stateless"):
        [a.process.terminate() if CASE == "term" else a.kill() for a, _ in calls]; time.sleep(E("SECONDS_", 3.0)); [a.start() for a, _ in calls]
    elif CASE == "moved":
        for c in calls:
            if CONTROL: c[0].kill()
            c[0] = Party(c[0].credential); c[0].other, c[1].other = c[1], c[0]
    elif CASE == "deny":
        [f.run("deny", "--call", f"c{n}") for n in range(len(calls))]
    time.sleep(15)
    say("hear", [(a.hears(time.time() - 1), b.hears(time.time() - 1)) for a, b in calls])
    length = time.time() - t0
    if CASE != "deny": [a.tell(hangup=True) for a, _ in calls]
    until(lambda: all(b.got("ended") for _, b in calls), 30); time.sleep(2)
    rs = [json.loads(f.run("trace", f"c{n}", "--json")) for n in range(len(calls))]
    print(json.dumps(rs[0]))
    lines = len(call_records.ended(f.dir))
    bad = [r for r in rs if r["blame"] == "overlay"]
    if CASE == "pause": bad = early or lines != len(calls)
    return bad, f"{CASE}: calls of {length:.0f} s, {lines} records; (blame, is_hit, seconds): {[(r['blame'], r['is_hit'], r['seconds']) for r in rs]}"
main(story)
