"""A site of two relays has lost its power, so nothing there answers. The minting service is then started, as by a new backend.

    turn   a client near that site must get a TURN server that answers

With --control the service was started before the site went dark.
"""

import json
import subprocess
import urllib.request

from rig.base import CONTROL, HTTP, MESHLINE, drop, need
from rig.stock import Fleet, Turn, loop, main

CLIENTS = 10


def turn():
    with Fleet(("london", "paris", "dublin"), relays=2, flags=["--open-admin"]) as fleet:
        fleet.run("publish", "--wait")
        fleet.run("keygen", "--kind", "shared", "minter.key")
        with open(f"{fleet.folder}/minter.key") as file:
            headers = {"Authorization": f"Bearer {file.read().strip()}"}

        def start_minter():
            words = [MESHLINE, "minter", "--token-file", "minter.key"]
            fleet.children.append(subprocess.Popen(words, cwd=fleet.folder, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
            loop.run(5)

        def servers(user):
            body = json.dumps({"user": user, "position": {"latitude": 51.5, "longitude": -0.1}}).encode()
            answer = json.load(HTTP.open(urllib.request.Request("http://127.0.0.1:9402/v1/turn", body, headers), timeout=5))
            names = {ip: name for name, ip in fleet.hosts.items()}
            return [names[it["urls"][0].split(":")[1]] for it in answer["iceServers"]]

        if CONTROL:
            start_minter()
        for name in ("london/0", "london/1"):
            drop(f"ip daddr {fleet.hosts[name]}")
            fleet.kill(name)
        if not CONTROL:
            start_minter()
        loop.run(25)

        lists = [servers(f"user{n}") for n in range(CLIENTS)]
        named = sorted({name for it in lists for name in it})
        working = {name for name in named if Turn(fleet, name, must=False).relayed}
        need(Turn(fleet, "paris/0", must=False).relayed, "no server works")
        stranded = sum(working.isdisjoint(it) for it in lists)
        return stranded > 0, f"{stranded} of {CLIENTS} clients got no server that answers; the service named {named}"


main({"turn": turn})
