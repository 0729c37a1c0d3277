#!/usr/bin/env python3
"""A hangs up and leaves while B is suspended. B wakes, and takes 2.5 s to close. In that time paris/0 is restarted by SIGTERM. Control: it is not."""
from rig.relays import *
from rig import call_records
def story():
    f = Fleet(["london", "london", "paris", "paris"]); time.sleep(6)
    calls = [f.call("london", "paris") for n in range(24)]
    until(lambda: all(a.hears(0) > 50 and b.hears(0) > 50 for a, b in calls), 30, "media")
    for a, b in calls: b.process.send_signal(19); a.tell(hangup=True)
    until(lambda: all(a.got("ended") for a, _ in calls), 30); time.sleep(1)
    [b.process.send_signal(18) for _, b in calls]; until(lambda: all(b.got("peer_hung_up") for _, b in calls), 10, "word"); time.sleep(0.5)
    if not CONTROL: f.signal("paris/0", 15); f.relays["paris/0"].wait(); f.start("paris/0")
    time.sleep(112)
    endings = [[party["ending"] for party in it["parties"]] for it in call_records.records(f.dir)]
    return endings != [["hung-up"] * 2] * 24, f"24 calls, {len(endings)} records, of which {sum(it == ['hung-up'] * 2 for it in endings)} have both hang-ups"
main(story)
