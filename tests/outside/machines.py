#!/usr/bin/env python3
"""Checks Meshline's promises on separate machines, in under eight minutes. README.md says how."""

import argparse
import asyncio
import multiprocessing
import random
import sys
import time
from pathlib import Path

import callers
import host
import merge
import plan
from timetable import timetable


def prepare(args):
    ours = plan.prepare(args.program, args.hosts, args.plan, seed=args.seed, calls=args.calls, start=time.time() + args.in_s)
    print(f"seed {ours.seed}; the start is at {ours.start:.0f}")
    for step in timetable(ours):
        if step.kind == "power":
            print(f"cut the power {step.at} s later, of hosts", *map(ours.hosts.index, step.targets))


def play(args):
    ours, places = plan.Plan(args.plan), [path.resolve() for path in (args.program, args.data, args.out)]
    me, stories = ours.hosts[args.index], []
    args.out.mkdir(parents=True, exist_ok=True)
    (args.out / "index").write_text(str(args.index))
    for story in callers.STORIES * (me.role == "callers"):
        stories.append(multiprocessing.Process(target=callers.run, args=(ours, args.index, *places, story)))
        stories[-1].start()
    asyncio.run(host.play(ours, me, *places))
    for story in stories:
        story.join()


def judge(args):
    sys.exit(merge.merge(plan.Plan(args.plan), args.records))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", type=Path, default=Path(__file__).resolve().parents[2] / "target/release/meshline")
    verbs = parser.add_subparsers(required=True)

    def verb(action, help):
        sub = verbs.add_parser(action.__name__, help=help)
        sub.add_argument("plan", type=Path, help="the folder of the plan")
        sub.set_defaults(action=action)
        return sub.add_argument

    add = verb(prepare, "write the fleet and the plan, to be copied to every host")
    add("hosts", type=Path, help="one a line: ADDRESS SITE relay|store|callers")
    add("--in-s", type=float, default=60, help="how long from now the start is")
    add("--calls", type=int, default=48, help="at once, on each machine of callers")
    add("--seed", type=int, default=random.randrange(10**6))
    add = verb(play, "play one host's part, as root; the same command again after a power cut")
    add("index", type=int, help="its line in the list of hosts, from 0")
    add("--data", type=Path, required=True, help="an empty folder on the disk that is under test")
    add("--out", type=Path, required=True, help="an empty folder for its records")
    add = verb(judge, "hold all the hosts' records against the promises")
    add("records", type=Path, help="a folder with every host's --out in it")
    args = parser.parse_args()
    args.action(args)
