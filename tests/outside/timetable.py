"""Every fault of a run on separate machines. Each machine works out the same list from the seed, and plays its part."""

import itertools
import random
from dataclasses import dataclass

# Seconds from the start. Single faults come first, and the stores are struck all the while.
SURGE_AT, SURGE_STRUCK_AT, SURGE_ENDS_AT, MAYHEM_AT, POWER_AT, END_AT = 155, 171, 195, 215, 295, 380
APART_S = 8  # Between single faults: the longest lasts 5 s, and its aftermath 3.
POWER_SLACK_S = 9  # How far from its moment the power may be cut. No machine can do that to itself.


@dataclass(frozen=True)
class Step:
    at: float
    for_s: float
    kind: str  # "kill", "drain", "pause", "copy" (of the disk, to be the old one), "power", or a cut of some kind.
    targets: tuple  # The hosts that are struck; for a cut between groups, those of the first.
    disk: str = "kept"
    drops: tuple = ()  # Pairs of hosts: nothing from the first reaches the second.
    link: tuple = ()  # The two sites, if it is a link that is cut.
    single: bool = True  # At most one relay or link is out, so the promise of recovery stands.

    def __str__(self):
        whom = self.link or [host.name for host in self.targets]
        return f"{self.kind} {' '.join(whom)}" + f" ({self.disk} disk)" * (self.disk != "kept")


def cut_off(plan, kind, at, for_s, host, **keys):
    """A host that is mute hears and is not heard. One that is deaf is the reverse."""
    others = [other for other in plan.hosts if other != host]
    drops = [(host, other) for other in others] * (kind != "deafen") + [(other, host) for other in others] * (kind != "mute")
    return Step(at, for_s, kind, (host,), drops=tuple(drops), **keys)


def between(near, far, both_ways=True):
    return tuple(itertools.product(near, far)) + tuple(itertools.product(far, near)) * both_ways


def cut_link(plan, kind, at, for_s, link, **keys):
    near, far = (plan.having("relay", site) for site in link)
    return Step(at, for_s, kind, tuple(near), drops=between(near, far, kind == "cut"), link=tuple(link), **keys)


def strike(plan, kind, at, for_s, relay, link, **keys):
    if kind.startswith("cut"):
        return cut_link(plan, kind, at, for_s, link, **keys)
    if kind in ("isolate", "mute", "deafen"):
        return cut_off(plan, kind, at, for_s, relay, **keys)
    kind, _, disk = kind.partition(" ")
    return Step(at, 5 if kind == "drain" else for_s, kind, (relay,), disk or "kept", **keys)


KINDS = ["kill", "kill old", "kill empty", "pause", "isolate", "mute", "deafen", "cut", "cut one way"]


def one_at_a_time(plan, dice):
    """Relays and links take turns, so that each has had time to fill with calls again."""
    kinds = KINDS + ["drain", "kill", "pause", "mute", "deafen", "cut", "cut one way", "cut one way"]
    relays, links = plan.having("relay"), list(itertools.combinations(plan.sites, 2))
    for deck in (kinds, relays, links):
        dice.shuffle(deck)
    relays, links = itertools.cycle(relays), itertools.cycle(links)
    for turn, kind in enumerate(kinds):
        relay, link = (None, dice.sample(next(links), 2)) if kind.startswith("cut") else (next(relays), None)
        yield strike(plan, kind, 15 + turn * APART_S, dice.choice([0.45, 3, 3]) if kind == "pause" else 3, relay, link)


def stores(plan, dice):
    """Nobody knows beforehand who will lead, so each node takes each part in turn. One disk is bad at a time."""
    a, b, c = nodes = dice.sample(plan.having("store"), 3)
    yield Step(20, 2, "kill", (a,), "empty")
    yield Step(38, 2, "kill", (b,), "old")
    yield Step(56, 4, "pause", (c,))
    for at, kind, node in zip((64, 72, 80), ("mute", "deafen", "isolate"), nodes):
        yield cut_off(plan, kind, at, 4, node)
    yield Step(90, 2, "kill", tuple(nodes))
    for at, disk, sleeper, forgetter, witness in ((110, "empty", a, b, c), (145, "old", b, c, a), (180, "empty", c, a, b)):
        # Two acknowledge while the third is cut off. Then one of the two forgets, and the other is silent:
        # the forgetful one and the sleeper are a majority that has never seen these fragments.
        yield Step(at - 2, 0, "copy", (forgetter,))
        yield cut_off(plan, "isolate", at, 7.5, sleeper)
        yield Step(at + 7, 0.5, "kill", (forgetter,), disk)
        yield Step(at + 7, 6, "pause", (witness,))


def when_full(plan, dice):
    """The surge runs between the first two sites."""
    link = plan.sites[:2]
    for turn, (kind, site) in enumerate(zip(("cut", "kill empty", "pause"), (link[0], *link))):
        yield strike(plan, kind, SURGE_STRUCK_AT + turn * APART_S, 3, dice.choice(plan.having("relay", site)), link)


def mayhem(plan, dice):
    servers = [host for host in plan.hosts if host.role != "callers"]
    dark, *_ = sites = dice.sample(plan.sites, len(plan.sites))
    yield Step(MAYHEM_AT, 5, "kill", tuple(host for host in servers if host.site == dark), single=False)
    near, far = ([host for host in servers if (host.site in sites[:2]) == side] for side in (True, False))
    yield Step(MAYHEM_AT + 14, 4, "partition", tuple(near), drops=between(near, far), single=False)
    yield Step(MAYHEM_AT + 27, 1, "kill", tuple(plan.having("relay")), "empty", single=False)
    for at in range(MAYHEM_AT + 38, MAYHEM_AT + 58, 4):
        for relay in dice.sample(plan.having("relay"), 4):
            start, for_s = at + dice.uniform(0, 1), dice.uniform(0.2, 2.8)
            yield strike(plan, dice.choice(KINDS), start, for_s, relay, dice.sample(plan.sites, 2), single=False)


def power_cuts(plan):
    """These don't depend on the seed, so that whoever holds the switches need be told only once."""
    nodes = plan.having("store")
    for turn, node in enumerate(nodes):
        yield Step(POWER_AT + turn * 20, 2, "power", (node,))
        yield Step(POWER_AT + turn * 20 + 10, 2, "power", (plan.having("relay", node.site)[0],))
    yield Step(POWER_AT + 62, 2, "power", tuple(nodes))


def timetable(plan):
    dice = random.Random(plan.seed)
    steps = [Step(-1, 0, "copy", tuple(plan.having("relay"))), Step(10, 0, "copy", tuple(plan.having("store")))]
    steps += [step for part in (one_at_a_time, stores, when_full, mayhem) for step in part(plan, dice)]
    return sorted([*steps, *power_cuts(plan)], key=lambda step: step.at)
