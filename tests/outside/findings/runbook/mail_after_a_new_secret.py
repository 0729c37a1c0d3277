"""Acknowledged mail waits for a party that was admitted, and that keeps its state.
Meanwhile the operator replaces the fleet secret by the runbook's four steps.

    theft     the issuer's key is replaced too, as by steps 3 and 5 of "A stolen relay"
    expired   its token expires instead, and so does that of a page which had joined

Each must collect its mail. With --control the fleet secret stays, and the rest is the same.
"""

import os
import subprocess
import threading
import time

from rig import stores
from rig.base import CONTROL, need, say, until
from rig.upkeep import CASE, CHILDREN, Fleet, main, spawn
from rotations import replace_the_issuer, replace_the_secret


class Page(stores.Party):
    def __init__(self, credential):
        command = ["node", "tests/rig/page.mjs", os.path.abspath("clients/js"), credential, f"{credential}.storage"]
        self.process = spawn(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
        self.events, self.reader = [], threading.Thread(target=self.read, daemon=True)
        self.reader.start()


# A page under Node has no media, so it is never admitted, and keeps no proof for the removal of its issuer.
KINDS = {"library": lambda file: stores.Party(file, ["--state", f"{file}.state"]), "page": Page}


def leave_mail(fleet, kind):
    files = fleet.mint(kind, "london", "paris", *["--pages"] * (kind == "page"), *["--valid-s", 20] * (CASE == "expired"))
    sender, receiver = map(KINDS[kind], files)
    CHILDREN.extend([sender.process, receiver.process])
    sender.send(["hello"])
    until(receiver.got, 15, "the call")
    time.sleep(3)
    receiver.kill()
    sender.send(f"message {n}" for n in range(3))
    until(lambda: sender.told() == 4, 15, "acknowledgements")
    sender.hang_up(10), sender.kill()
    return files[1]


def story(folder):
    need(CASE in ("theft", "expired"), "name one case of: theft expired")
    fleet = Fleet(folder)
    for name in ("london/0", "london/1", "paris/0"):
        fleet.add(name, f"{name.split('/')[0]} tcp=8443 web=ws://{fleet.network}.{fleet.last + 1}:8443")
    fleet.add_cell(0, "london")
    fleet.write()
    fleet.up()
    time.sleep(3)
    files = {kind: leave_mail(fleet, kind) for kind in KINDS if kind == "library" or CASE == "expired"}
    time.sleep(70) if CONTROL else replace_the_secret(fleet)
    if CASE == "theft":
        replace_the_issuer(fleet)
    time.sleep(6)

    receivers = {kind: KINDS[kind](file) for kind, file in files.items()}
    CHILDREN.extend(it.process for it in receivers.values())
    until(lambda: all(it.saw("ended") for it in receivers.values()), 75)
    counts = {kind: len(set(it.got()) - {"hello"}) for kind, it in receivers.items()}
    for kind, receiver in receivers.items():
        say(kind, receiver.events)
    endings = {kind: [(end["reason"], end["settled"]) for end in it.saw("ended")] for kind, it in receivers.items()}
    return min(counts.values()) < 3, f"of 3 acknowledged messages these came: {counts}; the endings, and whether settled: {endings}"


main(story)
