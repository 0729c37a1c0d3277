#!/usr/bin/env python3
"""london/0 crashes. Calls' A parties hang up while their B parties are stopped. london/0 comes back, and crashes again 13 s later. The B parties then end.
Every call should have a whole record. Control: london/0 stays down."""
from rig.relays import *
from rig import call_records
def story():
    f = Fleet(["london", "london", "paris", "paris"]); time.sleep(6)
    calls = [f.call("london", "paris") for n in range(12)]
    until(lambda: all(a.hears(0) > 50 and b.hears(0) > 50 for a, b in calls), 30, "media")
    f.kill("london/0"); time.sleep(3)
    for a, b in calls: b.process.send_signal(19); a.tell(hangup=True)
    time.sleep(2)
    CONTROL or f.start("london/0"); time.sleep(16)
    CONTROL or f.kill("london/0"); time.sleep(2)
    [b.process.send_signal(18) for _, b in calls]
    lines = lambda: call_records.ended(f.dir)
    until(lambda: len(lines()) >= 12, 115); time.sleep(2)
    return len(lines()) != 12, f"12 calls, {len(lines())} records; calls_ended_total {[l for r in f.ip for l in (f.get(r, '/metrics') or '').splitlines() if l.startswith('meshline_calls_ended_total')]}"
main(story)
