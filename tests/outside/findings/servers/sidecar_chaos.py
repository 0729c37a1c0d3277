"""Usage, from a checkout's root: PYTHONPATH=tests python3 sidecar_chaos.py SEED [TALKING_CALLS QUIET_CALLS FAULTS]

This is no case. Two sidecars carry calls whose streams all have one SSRC and the same numbers, as an SFU's may. Calls are
replaced, and relays and sidecars are killed, paused and cut off, one at a time. Every packet and gap is checked.
"""

import random
import signal

from rig.base import WORDS, drop, play, say
from rig.sidecars import Sidecar
from rig.stock import Fleet, connected, loop, now

TALKING, QUIET, FAULTS = map(int, WORDS[1:] or (20, 100, 12))


class Busy(Sidecar):
    """It finds a packet's connection by one look-up."""

    def __init__(self):
        super().__init__()
        self.owners = {}

    def handle(self, data, source, at):
        if data[0] < 4:
            return super().handle(data, source, at)
        if getattr(self.owners.get(source), "address", None) != source:
            self.owners[source] = next((it for it in reversed(self.connections.values()) if it.address == source), None)
        if self.owners[source]:
            self.owners[source].take(data, at)


def place(fleet, sidecars, period):
    call = [sidecar.serve(credential) for sidecar, credential in zip(sidecars, fleet.call("london", "paris", "--valid-s", "60"), strict=True)]
    for party, party.peer in (call, call[::-1]):
        party.ssrcs = [1, 2]

        def emit(party=party):
            party.sequences[0] = max(party.sequences[0], int(now() * 50))
            return party.emit(0, 81)

        loop.every(period, emit, now() + random.random() * period)
    return call


def harm(fleet, sidecars):
    """Gives its name, and for how long it keeps a sidecar away."""
    relay, sidecar, seconds = random.choice(list(fleet.hosts)), random.choice(sidecars), random.choice([0, 0.1, 0.5, 2, 4])
    kind = random.choice(["kill", "kill", "pause", "cut", "kill sidecar", "pause sidecar"])
    began, ip = now(), fleet.hosts[relay]
    if kind == "kill":
        fleet.kill(relay)
        loop.run(seconds)
        fleet.launch(relay)
    elif kind == "pause":
        fleet.pause(relay, seconds)
    elif kind == "cut":
        heal = drop(f"ip saddr {ip} ip daddr != 127.0.0.1", f"ip daddr {ip} ip saddr != 127.0.0.1")
        loop.run(seconds)
        heal()
    elif kind == "kill sidecar":
        sidecar.kill()
        loop.run(seconds)
        sidecar.start()
    else:
        sidecar.process.send_signal(signal.SIGSTOP)
        loop.run(seconds)
        sidecar.process.send_signal(signal.SIGCONT)
    return f"{kind} for {seconds} s", (now() - began) * ("sidecar" in kind)


def story():
    random.seed(WORDS[0])
    with Fleet(relays=3) as fleet:
        sidecars, worst = [Busy(), Busy()], 0
        everyone = [party for _ in range(QUIET) for party in place(fleet, sidecars, 1)]
        calls = [place(fleet, sidecars, 0.02) for _ in range(TALKING)]
        everyone += connected(sum(calls, []))
        for _ in range(FAULTS):
            for party in calls.pop(0):
                party.is_open = False
                party.sidecar.ask("DELETE", party.name)
            calls.append(connected(place(fleet, sidecars, 0.02)))
            everyone += calls[-1]
            began = now()
            what, away = harm(fleet, sidecars)
            loop.run(6)
            gaps = sorted(round(party.gap(began) - away, 2) for party in sum(calls, []))
            silent = sum(party.is_open and not party.heard(now() - 4) for party in everyone)
            say(what, gaps[-4:], f"{silent} are silent")
            worst = max(worst, gaps[-1], 4 * bool(silent))
        wrong = {kind: sum(len(getattr(it, kind)) for it in everyone) for kind in ("duplicates", "foreign", "altered")}
        ages = [age for it in everyone for _, age in it.ages]
        wrong["late"] = sum(age > 0.4 for age in ages)
        return any(wrong.values()) or worst > 1, f"{len(ages)} packets, {wrong}; the longest gap was {worst} s"


play(story)
