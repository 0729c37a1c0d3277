#!/usr/bin/env python3
"""Checks Meshline's promises from outside, in up to half an hour on six cores. Exits with 1 if any was broken, or a story was skipped."""

import argparse
import asyncio
import collections
import ctypes
import multiprocessing
import multiprocessing.connection
import os
import random
import resource
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

from judge import Verdicts
from saboteur import blind_spots, sabotage
from testbed import Testbed, with_one_file
from stories import abuse, ages, admission, choices, commands, details, disks, failures, floods, hostile, lanes, last_release, library, limits, mayhem, memory, messages, networks, operators
from stories import overload, pages, partial, power, publishing, quorums, rates, readers, records, replacing, runbook, shedding, starving, states, stock, storms, strangers, tls, turn, upgrade
from world import Skipped, clock

# By the cores that each keeps busy at its peaks, and then the longest first. Those that need none wait for over ten minutes.
BY_CORES = {
    0: [details.patience, memory.kept_while_the_token_is_good, records.alerts],
    4: [storms.link_state_storm],
    2.1: [failures.one_at_a_time, overload.full_links, overload.full_relays, mayhem.mayhem, messages.parties, readers.slow_readers, messages.stores],
    1.3: [last_release.there_and_back, upgrade.whole_upgrade, failures.late_or_twice, stock.stock_one_at_a_time, starving.starved, pages.pages, states.state_files, failures.edge_gone, readers.cut_lines, shedding.way_round],
    0.9: [
        networks.real_queues, shedding.only_link, failures.stopped_while_writing,
        admission.full_fleet_restarts, admission.leaders_cut_off, admission.full_site_splits, strangers.strangers, abuse.turn_churn, shedding.one_gateway,
        abuse.turn_on_four_lanes, readers.stuck_and_orphaned, power.power_cuts, commands.simulator, abuse.turn_backlog,
        power.blackouts, disks.damaged_disks, partial.cut_in_a_large_site, partial.private_network, floods.page_floods, floods.tcp_floods,
        *map(with_one_file, (power.power_cuts, readers.stuck_and_orphaned, readers.cut_lines)),
    ],
    0.5: [
        operators.returning_alone, lanes.mixed_lanes, failures.thin_and_far,
        records.records, ages.slow_and_jittery, operators.two_operators, networks.shared_cable,
        disks.another_history, disks.restored, memory.lost_state, floods.admin_floods, hostile.forged_tickets, choices.bad_last_miles, library.c_library,
    ],
    0.3: [
        publishing.publishing, memory.histories, admission.away_for_a_while, partial.deep_queues,
        runbook.rotating_keys, publishing.denials, runbook.changing_the_fleet, stock.stock_failures, stock.paused_edges,
        partial.cut_from_relays, operators.wrong_clocks, operators.confirmed_denials, turn.turn, rates.changing_rates, ages.uneven_last_miles,
        limits.etcd_on_full_disks, strangers.roaming, networks.bad_routes, admission.asking_together, limits.etcd_at_its_quota,
        limits.etcd_at_its_quota_with_short_leases, publishing.joining, operators.publisher_missed, networks.behind_a_firewall, tls.store_with_tls, sabotage,
        runbook.rolling_upgrade, runbook.mixed_libraries, runbook.upgraded_parties, starving.stuck_threads, replacing.replaced_unawares, hostile.hostile_party, choices.prices,
    ],
    0.15: [
        memory.all_goes_back, operators.secret_then_upgrade, memory.lone_mailbox, partial.cut_for_good, memory.sites_come_and_go, stock.stale_standby, partial.unstarted_relays,
        memory.stores_out_of_reach, states.not_let_in, details.details, ages.told_of_loss, ages.told_of_lateness, memory.lost_disks, details.only_just, operators.bad_disks,
        limits.limits_of_redb, limits.limits_of_etcd, limits.redb_on_a_full_disk, stock.address_reused, operators.unfit_directory, overload.ring_and_refuse,
        commands.tokens, turn.turn_video, commands.no_state, stock.turn_burst, stock.own_turn_server, disks.silent_rot, shedding.no_backup, commands.commands,
        quorums.leases, quorums.starting_together, replacing.minted_again, replacing.unheard_state, quorums.two_remove, quorums.two_deny, records.blame, hostile.empty_packet,
        stock.replayed_check, ages.too_far, stock.turn_drain, choices.nearer_site, floods.dashboard, stock.denied_webrtc_user, publishing.recorded_join, publishing.admin_tokens, publishing.near_cells, blind_spots,
    ],
}
STORIES = {story.__name__: story for stories in BY_CORES.values() for story in stories}
CORES = {story.__name__: cores for cores, stories in BY_CORES.items() for story in stories}
STAGGER_S = 1  # Starting a world is the busiest moment of most stories.
CLONE_NEWUSER, CLONE_NEWNET = 0x10000000, 0x40000000


def own_network():
    """Moves this process into a network namespace of its own, so that it can drop packets and reaches nothing else."""
    user, group = os.geteuid(), os.getegid()
    if ctypes.CDLL(None).unshare(CLONE_NEWNET | CLONE_NEWUSER * bool(user)):
        return
    for name, text in {"setgroups": "deny", "uid_map": f"0 {user} 1", "gid_map": f"0 {group} 1"}.items() if user else ():
        Path("/proc/self", name).write_text(text)
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    os.environ["OUTSIDE_OWN_NETWORK"] = "1"


def tell(name, args, result):
    own_network()
    verdicts, errors, start = Verdicts(story=name), [], time.time()
    try:
        asyncio.run(STORIES[name](Testbed(args.program, args.out / name, random.Random(f"{args.seed} {name}"), verdicts, args.earlier)))
    except Skipped as why:
        verdicts.skipped.append(f"{name}: {why}")
    except Exception:
        errors.append(traceback.format_exc())
    verdicts.hold("own: each story ran to its end", errors)
    busy_s = sum(sum(resource.getrusage(whose)[:2]) for whose in (resource.RUSAGE_SELF, resource.RUSAGE_CHILDREN))
    outcome = "SKIPPED" if verdicts.skipped else f"{verdicts.failures()} failures"
    print(f"{name}: {outcome}, in {time.time() - start:.0f} s, and {busy_s:.0f} s of processor time", flush=True)
    result.send(verdicts)


class Load:
    """How many of our cores were busy in the last two seconds. A story costs up to twice as much when the rest of the machine is busy."""

    def __init__(self):
        self.cores, self.readings = {f"cpu{core}" for core in os.sched_getaffinity(0)}, collections.deque(maxlen=3)

    def measure(self):
        rows = [list(map(int, row[1:9])) for row in map(str.split, Path("/proc/stat").read_text().splitlines()) if row[0] in self.cores]
        self.readings.append((sum(row[3] + row[4] for row in rows), sum(map(sum, rows))))
        idle, total = (last - first for first, last in zip(self.readings[0], self.readings[-1]))
        return len(self.cores) * (1 - idle / total) if total else 0


def tell_all(args):
    """Each story has a process of its own, and starts as soon as there are cores for it. load.log says how busy they were."""
    verdicts, waiting, running, load = Verdicts(), list(args.stories), {}, Load()
    while waiting or running:
        planned, measured = sum(CORES[name] for name, _ in running.values()), load.measure()
        with open(args.out / "load.log", "a") as log:
            print(clock(time.time()), f"{measured:.1f} of {len(load.cores)}:", *(name for name, _ in running.values()), file=log)
        verdicts.figures["how busy our cores were, %"].append(100 * measured / len(load.cores))
        busy = planned if args.by_plan else max(planned, measured)
        if name := next((name for name in waiting if not planned or busy + CORES[name] <= args.cores + 1e-9), None):
            ours, theirs = multiprocessing.Pipe(duplex=False)
            (process := multiprocessing.Process(target=tell, args=(name, args, theirs))).start()
            theirs.close(), waiting.remove(name)
            running[ours] = name, process
            time.sleep(STAGGER_S)
        for ours in multiprocessing.connection.wait(running, 0 if name else STAGGER_S):
            name, process = running.pop(ours)
            try:
                verdicts.absorb(ours.recv())
            except EOFError:
                verdicts.hold("own: each story ran to its end", [f"{name} died"])
            process.join()
    return verdicts


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("stories", nargs="*", default=list(STORIES), help=f"any of {', '.join(STORIES)}; by default, all")
    parser.add_argument("--program", type=lambda path: Path(path).resolve(), default=Path(__file__).resolve().parents[2] / "target/release/meshline")
    parser.add_argument("--earlier", type=lambda path: Path(path).resolve(), help="an earlier version of the program, from which to upgrade")
    parser.add_argument("--out", type=Path, default=Path(tempfile.gettempdir()) / f"outside-{int(time.time())}")
    parser.add_argument("--seed", type=int, default=random.randrange(10**6))
    parser.add_argument("--cores", type=float, default=len(os.sched_getaffinity(0)) * 0.6, help="how many to keep busy; leave some spare")
    parser.add_argument("--by-plan", action="store_true", help="start stories however busy the cores are, as when other work has idle priority")
    args = parser.parse_args()
    args.out.mkdir(parents=True, exist_ok=True)
    print(f"seed {args.seed}; logs, faults and every party's events are in {args.out}", flush=True)
    sys.exit(tell_all(args).conclude(args.out, whole=args.stories == list(STORIES)))
