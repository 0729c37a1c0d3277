"""Records a full fleet under faults, in FOLDER. `python3 -m rush.judge FOLDER` then judges it.

full_fleet.py WORLD SEED FOLDER SECONDS [KEY=JSON...]   It wants seven cores.
"""
import json
import os
import time

from rig.base import MESHLINE, WORDS, play
from rush.play import FAULTS, Play
from rush.world import World


def story():
    name, seed, folder, seconds = WORDS[0], int(WORDS[1]), os.path.abspath(WORDS[2]), int(WORDS[3])
    keys = {key: json.loads(value) for key, value in (it.split("=") for it in WORDS[4:])}
    os.makedirs(folder)
    cores = sorted(os.sched_getaffinity(0))
    sets = {"net": cores[:1], "relay": cores[1:4], "callers": cores[4:6], "rest": cores[5:]} if len(cores) >= 7 else {}
    real = keys.get("real", ["stack-pion-ice", "stack-pion-turn", "stack-pion-turntcp", "stack-pion-sidecar", "stack-libdatachannel-turn", "stack-werift-ice", "stack-aiortc-turn", "page-chromium-chromium"])
    def place(it):
        return ",".join(map(str, sets.get("net" if it == "net" else "relay" if "/" in it else "callers" if it in ("callers-0", "callers-1") else "rest", cores)))
    sites = keys.get("sites", {"london": [2, 2, 2], "paris": [1, 3], "new-york": [2, 1, 2]})
    rates = {"links": {"relay_mbps": 200, "link_mbps": 14}, "relays": {"relay_mbps": 12, "link_mbps": 200}, "cores": {"policy": "most_busy = 0.16"}, "roomy": {}}[name] | keys.get("rates", {})
    world = World(folder, sites, devices=["london", "new-york"] * len(real), cores=place, loss=1, program=os.environ["V_6A4C57E6"] if "upgrade" in keys else MESHLINE, drain_s=keys.get("drain_s", 0), **rates)
    os.environ["PARTY"] = world.program
    game = Play(world, seed)
    game.downs = keys.get("downs", game.downs)
    game.back_up()
    kinds = keys.get("kinds", {"lib-udp": 3, "lib-tcp": 2, "lib-restart": 2, "lib-mail": 1, "ice-udp": 4, "ice-tcp": 2, "turn-udp": 3, "turn-tcp": 1, "turn-tls": 1})
    lines = [{"kind": kind} for kind, count in kinds.items() for _ in range(count)]
    reals = [{"kind": kind, "devices": [f"device{2 * n}@london", f"device{2 * n + 1}@new-york"]} for n, kind in enumerate(real)]
    pairs = keys.get("pairs", [[["london", "new-york"], 6], [["london", "paris"], 2], [["paris", "new-york"], 1], [["london", "london"], 1]])
    game.call([lines + [{"kind": "lib-deny"}] * keys.get("deny", 1), lines, reals], pairs=pairs, is_old="upgrade" in keys, unnamed=keys.get("unnamed"), kbps=keys.get("kbps", [0, 0, 300, 600, 1200]), length_s=keys.get("length_s", 25))
    time.sleep(20)
    game.roll(keys.get("upgrade", []), MESHLINE)  # From 0.2.1. The faults then meet a mixed fleet.
    if keys.get("stores", True):
        game.beside(game.strike_stores)
    game.strike_relays(seconds, keys.get("faults", FAULTS), keys.get("struck", ["london", "london", "new-york", "paris"]))
    game.roll(keys.get("roll", world.at("london")), MESHLINE)
    game.finish(keys.get("idle_s", 0))
    return False, "recorded"


play(story)
