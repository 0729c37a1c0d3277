#!/usr/bin/env python3
"""Usage, from the root of a checkout: python3 PATH/leases.py CASE [--control]."""
import random, subprocess, time
from rig.relays import *


def ready(fleet, names):
    return [name for name in names if fleet.get(name, "/readyz") is not None]


def answers(fleet, a, b, count=3, mint=()):
    calls = [fleet.call(a, b, mint) for _ in range(count)]
    until(lambda: all(it.got("admitted", "refused") for it, _ in calls), 30)
    said = [([event.get("reason") or event["edge"] for event in it.got("admitted", "refused")] or ["nothing"])[0] for it, _ in calls]
    [party.kill() for call in calls for party in call]
    return said


def cuts():
    """Random parts are cut off. A minority must fail /readyz; the majority is only listed."""
    fleet, dice, bad = Fleet(["london"] * 7 + ["paris"] * 5 + ["berlin"]), random.Random(int(WORDS[1])), []
    for _ in range(9):
        few = dice.sample(list(fleet.ip) if dice.random() < 0.6 else fleet.at("london"), dice.randint(2, 6))
        rest = [it for it in fleet.ip if it not in few]
        heal = fleet.cut(few, rest)
        time.sleep(4.5)
        kept = ready(fleet, few)
        time.sleep(3)
        say(sorted(few), "still ready:", kept, "majority not ready:", sorted(set(rest) - set(ready(fleet, rest))))
        bad += kept
        heal(), fleet.wait(), time.sleep(1)
    return bad, str(bad)


def gateways():
    """London has 10 relays and Paris 10. Four at each die: the link's gateways, or in the control four others."""
    sizes = [int(it) for it in WORDS[1:3]]
    fleet = Fleet(["london"] * sizes[0] + ["paris"] * sizes[1])
    time.sleep(2)
    far = lambda name: len(fleet.ask(name)["trunks"]) >= len(fleet.at(name.split("/")[0]))
    dead = [it for site in ("london", "paris") if len(fleet.at(site)) > 4 for it in [name for name in fleet.at(site) if far(name) != CONTROL][:4]]
    say("killing", dead)
    [fleet.kill(it) for it in dead]
    time.sleep(12)
    alive = [it for it in fleet.ip if it not in dead]
    good = ready(fleet, alive)
    said = answers(fleet, "london", "paris", 4)
    local = answers(fleet, "london", "london", 4)
    return not any("/" in it for it in said), f"{len(alive)} of {len(fleet.ip)} relays run; ready: {good}; london-paris: {said}; london-london: {local}"


def hub():
    """Four sites of three are joined only through London, which has eight. The four with the fewest trunks die (in the control, three)."""
    spokes = ["paris", "berlin", "dublin", "madrid"]
    links = "".join(f'\n[[link]]\nbetween = ["{a}", "{b}"]\nmbps = 0\n' for a in spokes for b in spokes if a < b)
    fleet = Fleet(["london"] * 8 + spokes * 3, edit=lambda text: text + links)
    dead = sorted(fleet.at("london"), key=lambda it: len(fleet.ask(it)["trunks"]))[: 4 - CONTROL]
    [fleet.kill(it) for it in dead]
    time.sleep(8)
    good = ready(fleet, [it for it in fleet.ip if it not in dead])
    return len(good) < 20 - len(dead), f"{20 - len(dead)} of 20 run; ready: {good}; paris-berlin: {answers(fleet, 'paris', 'berlin')}; paris-paris: {answers(fleet, 'paris', 'paris')}"


main(globals()[WORDS[0]])
