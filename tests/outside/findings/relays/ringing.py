"""ringing.py island|relay|kill: A rings from London, and London is cut off from the other sites (or one relay from all, or it is killed).
B joins 10 s later, from London or Paris. Is each call admitted or refused? With --control the fault comes before A joins.
"""
import os
import time

from rig.base import CONTROL, named_case
from rig.relays import Fleet, main


def story():
    fault = named_case({it: it for it in ("island", "lone", "relay", "kill", "drain", "drain-two")})
    fleet = Fleet([f"{site} at=50,{n}" for n, site in enumerate(("london", "paris", "madrid")) for _ in "01"][fault == "lone" :])
    struck = fleet.at("london")[: 1 if fault == "relay" else 2]
    time.sleep(4)
    calls = {f"{far} {n}": fleet.call("london", far, start=False) for far in ("london", "paris") for n in range(4)}

    def strike():
        if "drain" in fault:
            return [fleet.run("drain", "--site", it) for it in ("london", "paris")[: 1 + ("two" in fault)]]
        if fault == "kill":
            return [fleet.kill(it) for it in struck]
        return fleet.cut(struck, [it for it in fleet.ip if it not in struck])

    CONTROL and (strike(), time.sleep(10))
    for a, b in calls.values():
        a.is_muted = b.is_muted = True
        a.start()
    time.sleep(3), CONTROL or strike(), time.sleep(float(os.environ.get("RINGS", 10)))
    [b.start() for _, b in calls.values()]
    time.sleep(25 if fault in ("island", "lone") else 10)
    stuck = 0
    for name, (a, b) in calls.items():
        answers = [(it["event"], it.get("edge") or it["reason"], round(it["at"] - b.started, 1)) for party in (a, b) for it in party.got("admitted", "refused")]
        legs = [(it["party"], it["stage"], it["edge"], it["far_edge"]) for relay in fleet.ip for it in fleet.ask(relay, f"/v1/calls/{a.call}") or []]
        print(name, answers, legs)
        stuck += not answers
    return stuck, f"{stuck} of {len(calls)} calls were neither admitted nor refused after B joined"


main(story)
