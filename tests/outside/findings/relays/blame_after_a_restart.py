#!/usr/bin/env python3
"""moved:  A carries the call over to a device that is nearer another site. The first process ends `superseded`. 20 s later the overlay cuts the call for 4 s, and later A hangs up.
        Control: the first process is killed as the second starts.
forgot: the overlay loses all that goes to A for 4 s. Later A is killed, and resumes from its state. Control: A is not restarted."""
import sys
from rig.wan import *
from rig import call_records
CASE = WORDS[0]
def story():
    f = Wan(["london", "london", "paris", "paris", "berlin", "berlin"], ms=lambda a, b: 40); time.sleep(5)
    calls = [f.call("london", "paris", mint=["--call", f"c{n}"], state=CASE == "forgot", start=(False, False)) for n in range(4)]
    for a, b in calls:
        a.start(), b.start()
    if {answer(it) for it in calls} != {"admitted"}: raise SetUp("not admitted")
    t0 = time.time(); time.sleep(5)
    def outage():
        heal = f.cut([r for r in f.n], [r for r in f.n]) ; time.sleep(4); heal(); time.sleep(8)
    olds = []
    if CASE == "moved":
        for c in calls:
            old = c[0]; olds.append(old); text = open(old.credential).read().replace(f"10.1.{old.host - 55}.", "10.1.0.")
            open(old.credential + "2.json", "w").write(text)
            if CONTROL: old.kill()
            c[0] = f.party(old.credential + "2.json", "paris"); c[0].other, c[1].other = c[1], c[0]
        time.sleep(20); say([(o.edge(), [e["reason"] for e in o.got("ended")], a.edge()) for o, (a, _) in zip(olds, calls)])
        time.sleep(int(os.environ.get("MORE", 0)))
        say("while the calls go on:", len(call_records.ended(f.dir)), "complete records")
    else:
        heal = drop = f.cut(f.at("paris") + f.at("berlin"), f.at("london") + [a for a, _ in calls], both=False); time.sleep(4); heal(); time.sleep(14)
        say("A's gaps", [a.gap(t0) for a, _ in calls], "B's", [b.gap(t0) for _, b in calls])
        if not CONTROL: [(a.kill(), a.start()) for a, _ in calls]
        time.sleep(5)
    say("hear", [(a.hears(time.time() - 1), b.hears(time.time() - 1)) for a, b in calls])
    length = time.time() - t0; [a.tell(hangup=True) for a, _ in calls]
    until(lambda: all(b.got("ended") for _, b in calls), 30); time.sleep(2)
    rs = call_records.records(f.dir); assert len(rs) == len(calls); print(json.dumps(rs[0]))
    if CASE == "forgot": return any(r["parties"][0]["blame"] is None for r in rs), f"blame for A's direction, and the call's: {[(r['parties'][0]['blame'], r['blame']) for r in rs]}"
    return any(r["seconds"] < length - 4 for r in rs), f"calls of {length:.0f} s; (seconds, A's ending, blame): {[(r['seconds'], r['parties'][0]['ending'], r['blame']) for r in rs]}"
main(story)
