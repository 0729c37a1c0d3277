"""Merges the records of a run on separate machines, and judges them.

Faults are taken at their times in the timetable, on the callers' clock. If another machine's clock is wrong, its fault
falls outside the time that is excused for it, so an offset can make a false failure but can't lengthen an excuse.
"""

import collections
import gzip
import json
import pickle
from concurrent.futures import ProcessPoolExecutor
from itertools import pairwise, repeat
from types import SimpleNamespace

from callers import STORIES
from judge import AFTERMATH_S, Verdicts, harm, judge, longest_gap
from plan import LINK_MBPS
from timetable import MAYHEM_AT, POWER_SLACK_S, SURGE_AT, SURGE_STRUCK_AT, timetable
from world import Fault, clock

RESERVED_MBPS = {1: 0.086, 2: 1.74}  # By the number of a party's streams; from docs/operate/sizing.md.
PUNCTUAL_S = 0.25  # A step that began later than this was not the step of the timetable.
FULL_AT = SURGE_AT + 10


def entries(host_record, did):
    return [entry for entry in host_record if entry["did"] == did]


def outage(plan, step, host_record):
    """From the last thing that a host wrote until it started again, if that was when it should have lost power."""
    for last, entry in zip(host_record, host_record[1:]):
        if entry["did"] == "boot" and abs(last["at"] - plan.start - step.at) < POWER_SLACK_S:
            return last["at"], entry["at"]


def faults_done(plan, host_records, verdicts):
    """Gives each step with its fault, having made sure that every host played its part."""
    for number, step in enumerate(timetable(plan)):
        start, end = plan.start + step.at, plan.start + step.at + step.for_s
        if step.kind == "power":
            spans = [outage(plan, step, host_records[host]) for host in step.targets]
            done = all(spans)
            start, end = spans[0] or (start, end)
        else:
            players = {near for near, _ in step.drops} or step.targets
            notes = [note for host in players for note in entries(host_records[host], "step") if note["number"] == number]
            done = len(notes) == len(players) and all(note["start"] < start + PUNCTUAL_S for note in notes)
            done = done and any(note.get("dropped", 1) for note in notes)
        verdicts.expect("own: every step of the timetable was carried out", done, f"{step} at {step.at:.0f} s")
        if step.kind != "copy":
            yield step, Fault(str(step), start, end, step.single)


def judge_seat(host, changes, verdicts):
    left = None
    for change in changes:
        if change["seat"] not in ("leader", "follower"):
            left = left or change["at"]
        elif left:
            verdicts.figures["time that a store node was without a vote or a leader, ms"].append((change["at"] - left) * 1e3)
            left = None
    verdicts.expect("P67: every store node has its vote again at the end", not left, f"{host.name}: {changes[-1]}")


def judge_hosts(host_records, verdicts):
    for host, host_record in host_records.items():
        alive = not entries(host_record, "found dead") and [end["running"] for end in entries(host_record, "end")] == [True]
        verdicts.expect("P101: no relay or store ends by itself", alive, host.name)
        if host.role == "store":
            judge_seat(host, entries(host_record, "seat"), verdicts)
        for drained in entries(host_record, "drained"):
            verdicts.expect("P88: SIGTERM ends a relay within 5 s", drained["in_time"], host.name)
        verdicts.figures[f"stalls of {host.role} machines, ms"] += [(s["at"] - s["since"]) * 1e3 for s in entries(host_record, "stall")]


def routes(call, moment):
    """Each party's edge and path, if the call was under way."""
    if not call.since or not call.since < moment < call.until:
        return []
    return [[event for event in party.saw("admitted", "route") if event["at"] < moment][-1] for party in call.parties]


def hops(route):
    return list(zip(route["path"], route["path"][1:]))


def is_hit(call, step, moment):
    """As far as its parties can tell: they know their edges, but not the relays in between."""
    if step.link:
        return any(hop in (step.link, step.link[::-1]) for route in routes(call, moment) for hop in hops(route))
    return any(route["edge"] == host.name for route in routes(call, moment) for host in step.targets)


def judge_steady(calls, faults, verdicts):
    """What the documents say of a call while all the stores are dead, and while a whole site is."""
    calls = [call for call in calls if call.since]
    for step, fault in faults:
        roles = [host.role for host in step.targets]
        if step.kind == "kill" and roles == ["store"] * 3:
            heard = [event["at"] for call in calls for party in call.parties for event in party.saw("control")]
            passed = sum(fault.start + 1 < at < fault.end for at in heard)
            verdicts.expect("P60: a call keeps its control channel while the store is down", passed >= len(calls), passed)
        if step.at == MAYHEM_AT:
            for call in calls:
                heard = all(any(fault.start + 3 < at < fault.end for at in stream.arrived) for stream in call.streams())
                verdicts.expect("P29: the callers of a dark site carry on at another", heard, call.name)


def note_silences(calls, verdicts):
    """Each machine leaves messages every 2 s or so, and so sees every outage of the store that is longer than 4 s."""
    moments = sorted(event["at"] for call in calls for event in call.a.saw("acked"))
    silences = [(after - before) * 1e3 for before, after in pairwise(moments) if after - before > 4]
    verdicts.figures["time for which the store acknowledged nothing, ms"] += silences


def judge_record(path, plan, faults):
    """Gives the verdicts on one story, what each fault did to the calls that it hit, and the links' load when full."""
    with gzip.open(path) as file:
        calls, stalls, verdicts = pickle.load(file)
    verdicts.figures["our own stalls, ms"] += [(end - start) * 1e3 for start, end in stalls]
    world, felt, load = SimpleNamespace(faults=[fault for _, fault in faults]), [], collections.Counter()
    for call in calls:
        call.world = world
        judge(call, stalls, verdicts)
        for route in routes(call, plan.start + FULL_AT):
            load.update(dict.fromkeys(hops(route), RESERVED_MBPS[len(call.a.streams)]))
        if call.away or not call.since:
            continue
        calm = plan.start + SURGE_AT, plan.start + SURGE_STRUCK_AT - PUNCTUAL_S
        if call.since < calm[1] and calm[0] < call.until:
            why = harm(call, *calm, stalls)
            verdicts.expect("P6: admitted calls stay usable beside a surge", not why, why)
        for number, (step, fault) in enumerate(faults):
            if step.single and is_hit(call, step, fault.start - PUNCTUAL_S):
                window = fault.start - PUNCTUAL_S, fault.end + AFTERMATH_S
                felt.append((number, longest_gap(call, *window), harm(call, *window, stalls)))
    if path.stem == "steady":
        judge_steady(calls, faults, verdicts)
    elif path.stem == "fragments":
        note_silences(calls, verdicts)
    return verdicts, felt, load


def judge_surge(load, verdicts):
    overbooked = [f"{hop}: {mbps:.1f} Mbit/s" for hop, mbps in load.items() if mbps > LINK_MBPS]
    verdicts.hold("P6 P43: the calls admitted to a link fit it", overbooked, len(load))
    verdicts.figures["load of a link in the surge, Mbit/s"] += load.values()
    turned_away = [line for line in verdicts.refusals if " surge-" in line]
    verdicts.expect("P6: calls that do not fit are refused", turned_away, "all were admitted")
    vague = [line for line in turned_away if ": capacity" not in line]
    verdicts.hold("P40: a refusal in a surge says `capacity`", vague, len(turned_away))


def tabulate(plan, faults, felt, verdicts):
    print(f"{'at':>5}  {'single fault':40}{'hit':>5}{'usable':>8}{'median gap':>12}{'longest':>9}")
    for number, (step, fault) in enumerate(faults):
        if not step.single or step.targets[0].role != "relay":
            continue
        gaps = sorted(gap * 1e3 for which, gap, _ in felt if which == number) or [0]
        harms = [why for which, _, why in felt if which == number]
        print(f"{fault.start - plan.start:5.0f}  {fault.what:40}{len(harms):5}{harms.count(None):8}"
              f"{gaps[len(gaps) // 2]:12.0f}{gaps[-1]:9.0f}  {next(filter(None, harms), '')}")
        if step.kind == "drain":
            verdicts.hold("P88: SIGTERM harms no call", filter(None, harms), len(harms))
    print(f"{sum(why is None for *_, why in felt)} of {len(felt)} calls hit stayed usable")


def merge(plan, folder):
    """`folder` holds, at any depth, the folder that each host wrote."""
    verdicts, felt, load = Verdicts(), [], collections.Counter()
    written = {plan.hosts[int(path.read_text())]: path.parent for path in folder.rglob("index")}
    host_records = {host: [json.loads(line) for line in open(written[host] / "host_record.jsonl")] for host in plan.hosts}
    print(f"seed {plan.seed}; the start was at {clock(plan.start)}")
    faults = list(faults_done(plan, host_records, verdicts))
    judge_hosts(host_records, verdicts)
    records = [written[host] / f"{story.__name__}.record" for story in STORIES for host in plan.having("callers")]
    verdicts.hold("own: every story left its record", [path for path in records if not path.exists()], len(records))
    with ProcessPoolExecutor(8) as pool:
        found = [path for path in records if path.exists()]
        for told, its_felt, its_load in pool.map(judge_record, found, repeat(plan), repeat(faults)):
            verdicts.absorb(told)
            felt += its_felt
            load += its_load
    judge_surge(load, verdicts)
    tabulate(plan, faults, felt, verdicts)
    return verdicts.conclude(folder)
