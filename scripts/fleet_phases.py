#!/usr/bin/env python3
"""Prints where the time went in a run of `meshline lab host`, as Markdown: scripts/fleet_phases.py FIRST_HOSTS_FOLDER

A phase's items are relays or calls. A call has recovered from a fault when its longest gap in that fault's window ends.
The shares are of all hosts' cores, from the phase's start until 90% of its items had finished, in whole seconds.
"""

import csv
import json
import math
import sys
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

STATES = ["user", "kernel", "disk", "withheld", "idle"]
PROGRAMS = ["relays", "lab", "stores"]


@dataclass
class Phase:
    name: str
    began_s: float
    items: list[tuple[float, str]]
    """How many milliseconds each took, and its name, in order."""
    spread_s: float = 0.0
    """The time over which the items began."""

    def after(self, share: float) -> float:
        return self.items[math.ceil(share * len(self.items)) - 1][0]


def table(path: Path) -> list[dict[str, str]]:
    with path.open() as file:
        return list(csv.DictReader(file))


def relays_phases(folder: Path) -> Iterator[Phase]:
    steps: dict[tuple[str, float], list[tuple[float, str]]] = defaultdict(list)
    for row in table(folder / "steps.csv"):
        steps[row["step"], float(row["began_s"])].append((float(row["took_s"] or "inf") * 1e3, row["relay"]))
    for (name, began_s), items in steps.items():
        yield Phase(f"{name}, for each relay", began_s, sorted(items))


def calls_phases(folder: Path) -> Iterator[Phase]:
    report = json.loads((folder / "report.json").read_text())
    calls = [json.loads(line) for line in (folder / "verdicts.jsonl").read_text().splitlines()]
    setups = sorted((call["setup_ms"], f"call {call['call']}") for call in calls)
    yield Phase("set-up, for each call", 0.0, setups, report["duration_ms"] / 1e3)
    # Faults of one kind in the same second count as one, in which each call has its longest gap.
    keys = [(fault["kind"], round(fault["at_ms"] / 1e3)) for fault in report["faults"]]
    gaps: dict[tuple[str, int], dict[int, float]] = defaultdict(dict)
    for call in calls:
        for hit in call["hits"]:
            longest = gaps[keys[hit["fault"]]]
            longest[call["call"]] = max(hit["gap_ms"], longest.get(call["call"], 0.0))
    for (kind, at_s), longest in gaps.items():
        items = sorted((gap, f"call {call}") for call, gap in longest.items())
        fault, count = report["faults"][keys.index((kind, at_s))], keys.count((kind, at_s))
        lasts_s = (fault["window_end_ms"] - fault["at_ms"]) / 1e3 if kind == "rolling-restart" else 0.0
        yield Phase(f"{kind}{f' of {count}' if count > 1 else ''}, for each call hit", at_s, items, lasts_s)
        window = (fault["at_ms"], fault["window_end_ms"])
        moves = (([it for it in call["reroutes_ms"] if window[0] <= it < window[1]], call["call"]) for call in calls)
        moved = sorted((times[0] - window[0], f"call {call}") for times, call in moves if times)
        yield Phase(f"{kind}, until each call that moved had its new path", at_s, moved)


def shares(seconds: list[dict[str, str]], phase: Phase) -> list[float]:
    """Those of the states, those of the programs, and that of all other programs."""
    end = phase.began_s + phase.spread_s + phase.after(0.9) / 1e3
    rows = [row for row in seconds if phase.began_s < float(row["until_s"]) < end + 1.0]
    cores = sum(float(row["cores"]) for row in rows) or math.nan
    share = {key: sum(float(row[key]) for row in rows) / cores for key in STATES + PROGRAMS}
    return [*share.values(), share["user"] + share["kernel"] - sum(share[key] for key in PROGRAMS)]


def main(folder: Path) -> None:
    seconds = table(folder / "seconds.csv")
    heads = ["phase", "items", "half, ms", "90%", "99%", "last", "which", *STATES, *PROGRAMS, "others"]
    print("| " + " | ".join(heads) + " |\n" + "|---" * len(heads) + "|")
    for phase in sorted([*relays_phases(folder), *calls_phases(folder)], key=lambda it: it.began_s):
        if phase.items:
            times = [f"{phase.after(share):,.0f}" for share in (0.5, 0.9, 0.99, 1.0)]
            cells = [phase.name, f"{len(phase.items):,}", *times, phase.items[-1][1]]
            print("| " + " | ".join(cells + [f"{share:.0%}" for share in shares(seconds, phase)]) + " |")


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    main(Path(sys.argv[1]))
