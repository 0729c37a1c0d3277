"""One bit (BIT, 59) is set in the key of the last revision in one store's database, so that its later revisions are too high.
restart: that store is started again. cold: all three are. The mail is then collected.
The damaged store must not advise starting the cell from its disk, and no other may give way.
From a bit that its log can't have reached, the three must become alike. Control: no flip."""
import os
import re
import struct
import time
from typing import Any

from audits import warnings
from rig.base import CONTROL, need
from rig.stores import Fleet, collect, leave_mail, main, until

BIT = int(os.environ.get("BIT", 59))


def revision(fleet: Any, name: str) -> int:
    return int(fleet.etcd(name, "maintenance/status")["header"]["revision"])


def are_alike(fleet: Any) -> bool:
    try:
        one, two, three = ((fleet.keys(name), revision(fleet, name)) for name in fleet.stores)
    except (OSError, KeyError):
        return False
    return one == two == three


def story(is_cold: bool) -> tuple[bool, str]:
    with Fleet(store_keys={"election_ms": 300}) as fleet:
        fleet.start_all()
        mail = [leave_mail(fleet) for _ in range(3)]
        time.sleep(3)
        damaged = fleet.stores[int(os.environ.get("PLACE", 2))]
        down = fleet.stores if is_cold else [damaged]
        last = revision(fleet, damaged)
        fleet.kill(*down)
        path = fleet.data(damaged) / "member/snap/db"
        data = path.read_bytes()
        # A revision, a place in its transaction, and the first byte of the value.
        key = max(it for it in re.findall(rb"(?s)(\0{6}.._\0{7}.)\n", data) if int.from_bytes(it[:8], "big") < last + 10)
        flipped = struct.pack(">Q", int.from_bytes(key[:8], "big") | (0 if CONTROL else 1 << BIT)) + key[8:]
        path.write_bytes(data.replace(key + b"\n", flipped + b"\n"))
        fleet.start(*down)
        need(fleet.serving(None, 90), "the cell did not start")
        outcomes = [collect(fleet, *it, 30) for it in mail]
        until(lambda: are_alike(fleet) or fleet.logs(damaged, "so it stays"), 200, 0.5)
        is_alike = bool(until(lambda: are_alike(fleet), 10, 0.5))
        warnings(fleet)
        advice = "from this disk alone" in fleet.log(damaged)
        evicted = [name for name in fleet.stores if name != damaged and "so it is replaced" in fleet.log(name)]
        is_stuck = not is_alike and 1 << BIT > fleet.index(damaged)
        seen = f"advice to start from the damaged disk: {advice}; sound stores replaced: {evicted}; alike: {is_alike}; mail: {outcomes}"
        return advice or bool(evicted) or is_stuck or outcomes != [(3, [], True)] * 3, seen


main({"restart": lambda: story(False), "cold": lambda: story(True)})
