#!/usr/bin/env python3
"""16 library calls end around one fault. Each must have one record, which has the hang-up. Control: no fault.

kill: london/0 is killed as they hang up.
pause: it is paused for 3 s as they do.
cut: the sites' link is cut for 8 s, and they hang up 4 s into that.
between: the A parties hang up while the B parties are stopped, and london/0 is killed and started before those wake.
vanished: the B parties die and the A parties hang up. london/0 is killed and started 5 s later.
site: both of london's relays are killed as all hang up, and started 3 s later.
"""

from signal import SIGCONT, SIGKILL, SIGSTOP
from time import sleep

from rig.relays import CONTROL, WORDS, Fleet, main, parties, until

from rig import call_records


def story():
    how, fleet = "none" if CONTROL else WORDS[0], Fleet(["london", "london", "paris", "paris"])
    sleep(6)
    calls = [fleet.call("london", "paris") for _ in range(16)]
    until(lambda: all(party.hears(0) > 100 for party in parties), 40, "media")
    one, site, heal = ["london/0"], fleet.at("london"), []
    steps = {
        "kill": lambda relays: [fleet.kill(it) for it in relays],
        "start": lambda relays: [fleet.start(it) for it in relays],
        "signal": lambda number: fleet.signal("london/0", number),
        "signal b": lambda number: [b.process.send_signal(number) for _, b in calls],
        "hang up": lambda side: [call[side].tell(hangup=True) for call in calls],
        "cut": lambda is_on: heal.append(fleet.cut(site, fleet.at("paris"))) if is_on else heal.pop()(),
        "wait": sleep,
    }
    for step, what in {
        "none": [("hang up", 0)],
        "kill": [("kill", one), ("hang up", 0), ("wait", 3), ("start", one)],
        "pause": [("signal", SIGSTOP), ("hang up", 0), ("wait", 3), ("signal", SIGCONT)],
        "cut": [("cut", True), ("wait", 4), ("hang up", 0), ("wait", 4), ("cut", False)],
        "between": [("signal b", SIGSTOP), ("hang up", 0), ("wait", 3), ("kill", one), ("start", one), ("wait", 5), ("signal b", SIGCONT)],
        "vanished": [("signal b", SIGKILL), ("hang up", 0), ("wait", 5), ("kill", one), ("start", one)],
        "site": [("kill", site), ("hang up", 1), ("hang up", 0), ("wait", 3), ("start", site)],
    }[how]:
        steps[step](what)
    for party in parties:
        party.is_muted = True
    until(lambda: all(party.process.poll() is not None for party in parties), 80)
    sleep(35)  # An edge waits 30 s for a silent party.
    records = call_records.records(fleet.dir)
    whole = sum(it["is_complete"] and it["parties"][0]["ending"] == "hung-up" for it in records)
    blamed = [it["blame"] for it in records if it["blame"]]
    return not len(records) == whole == 16, f"{how}: 16 calls have {len(records)} records, {whole} of them whole; blamed: {blamed}"


main(story)
