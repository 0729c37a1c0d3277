#!/usr/bin/env python3
"""Checks the promises at the load where calls are refused, while relays and stores fail: ten minutes on seven cores.

It exits with 1 if a promise was broken, a world was not full, or a doctored record passed. See peak/README.md.
"""

import argparse
import asyncio
import multiprocessing
import os
import random
import sys
import tempfile
import time
from pathlib import Path

from check import own_network
from judge import Verdicts
from peak.doctor import judge_doctored
from peak.evidence import evidence
from peak.play import play
from peak.record import Run
from peak.rigs import FullCores, FullLinks, FullRelays
from peak.segment import Floating
from peak.verdict import judge_run, list_gaps, summary

RIGS = {"cores": FullCores, "floating": Floating, "links": FullLinks, "relays": FullRelays}
CORES, ROOMY = 5, 7  # With fewer than seven, the load and our own parties take time from each other.


def record(name: str, cores: list[int], args: argparse.Namespace) -> None:
    own_network()
    if not os.environ.get("OUTSIDE_OWN_NETWORK"):
        sys.exit("it needs a network namespace of its own")
    os.sched_setaffinity(0, cores)
    rig = RIGS[name](args.program, args.out / name, cores)
    if args.fault or args.store_fault:
        rig.troubles, rig.store_troubles = args.fault, args.store_fault
    asyncio.run(play(rig, args.seed))


def record_all(args: argparse.Namespace) -> None:
    if len(cores := sorted(os.sched_getaffinity(0))) < CORES:
        sys.exit(f"it needs {CORES} cores, and has {len(cores)}")
    print(f"seed {args.seed}; the records and logs are in {args.out}", flush=True)
    cores = cores[:ROOMY]
    labs = {"links": cores[:4], "relays": cores[4:]} if len(cores) == ROOMY else {"links": cores, "relays": cores}
    for turn in {"cores": cores}, {"floating": cores}, labs:  # Worlds that run together, and their cores.
        names = [name for name in turn if name in args.worlds]
        players = [multiprocessing.Process(target=record, args=(name, turn[name], args)) for name in names]
        for player in players:
            player.start()
        for player in players:
            player.join()


def judge_folder(folder: Path) -> Verdicts:
    verdicts = Verdicts(loud=False, story=folder.name)
    is_there = (folder / "record.json.gz").exists()
    verdicts.expect("own: each world ran to its end", is_there, f"{folder} has no record")
    if is_there:
        run = Run.load(folder)
        judge_run(run, verdicts)
        judge_doctored(run, verdicts)
        (folder / "gaps.txt").write_text("".join(f"{line}\n" for line in list_gaps(run)))
        failures = [(claim, it, place) for claim, all in verdicts.broken.items() for place, it in enumerate(all)]
        (folder / "broken.txt").write_text("".join(f"{claim}: {it}\n    {evidence(run, it)}\n" for claim, it, _ in failures))
        print("\n".join([*summary(run), *(f"BROKEN {claim}: {it}" for claim, it, place in failures if place < 3)]), flush=True)
    return verdicts


def main() -> int:
    def path(text: str) -> Path:
        return Path(text).resolve()

    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("worlds", nargs="*", default=list(RIGS), help=f"any of {', '.join(RIGS)}; by default, all")
    parser.add_argument("--program", type=path, default=path(__file__).parents[2] / "target/release/meshline")
    parser.add_argument("--seed", type=int, default=random.randrange(10**6))
    parser.add_argument("--out", type=path, default=Path(tempfile.gettempdir()) / f"at-peak-{int(time.time())}")
    for option, choices in (("--fault", FullCores.troubles + FullRelays.troubles), ("--store-fault", FullCores.store_troubles)):
        parser.add_argument(
            option, action="append", default=[], choices=sorted(set(choices)), help="only these, to trace a failure"
        )
    parser.add_argument("--judge", action="store_true", help="run nothing, and judge the records that are in --out")
    args = parser.parse_args()
    if unknown := set(args.worlds) - set(RIGS):
        parser.error(f"there is no world {min(unknown)}")
    for name in args.worlds:
        if lacking := set(args.fault) - set(RIGS[name].troubles) | set(args.store_fault) - set(RIGS[name].store_troubles):
            parser.error(f"the world `{name}` has no fault `{min(lacking)}`")
        if (args.out / name).exists() and not args.judge:
            parser.error(f"{args.out / name} is there already")
    args.out.mkdir(parents=True, exist_ok=True)
    if not args.judge:
        record_all(args)
    verdicts = Verdicts()
    with multiprocessing.Pool(len(args.worlds)) as pool:
        for part in pool.map(judge_folder, [args.out / name for name in args.worlds]):
            verdicts.absorb(part)
    return int(verdicts.conclude(args.out, whole=args.worlds == list(RIGS) and not args.fault + args.store_fault))


if __name__ == "__main__":
    sys.exit(main())
