"""300 times: one bit flips in the used bytes of one store's database, and that store restarts, or all three do.
All mail must be delivered, and the cell must get back to three stores that are alike. Control: no flip."""
import random
import struct
from collections.abc import Iterator
from typing import Any

from campaign import campaign
from rig.base import CONTROL, say
from rig.stores import collect, fill, leave_mail, main, until

PAGE, HEADER, ELEMENT, META = 4096, 16, 16, 64
BRANCH, BUCKET = 1, 1


def used_below(data: bytes, page: int) -> Iterator[range]:
    """The bytes that this page of a bbolt file uses, and those of all pages below it."""
    start = page * PAGE
    kind, count = struct.unpack_from("HH", data, start + 8)
    end = start + HEADER
    for at in range(start + HEADER, start + HEADER + count * ELEMENT, ELEMENT):
        if kind == BRANCH:
            ahead, key, child = struct.unpack_from("IIQ", data, at)
            end = at + ahead + key
        else:
            flags, ahead, key, value = struct.unpack_from("IIII", data, at)
            child = struct.unpack_from("Q", data, at + ahead + key)[0] if flags & BUCKET else 0
            end = at + ahead + key + value
        if child:
            yield from used_below(data, child)
    yield range(start, end)


def flip(fleet: Any, name: str, chance: random.Random) -> None:
    with open(fleet.data(name) / "member/snap/db", "r+b") as file:
        data = file.read()
        meta = max((0, PAGE), key=lambda at: struct.unpack_from("Q", data, at + HEADER + 48))
        root = struct.unpack_from("Q", data, meta + HEADER + 16)[0]
        at = chance.choice([at for page in [range(meta, meta + HEADER + META), *used_below(data, root)] for at in page])
        bit = chance.randrange(8)
        say(f"{name}: bit {bit} of byte {at}, between {data[max(0, at - 24):at]!r} and {data[at:at + 16]!r}")
        file.seek(at)
        file.write(bytes([data[at] ^ (0 if CONTROL else 1 << bit)]))


def are_alike(fleet: Any) -> bool:
    def content(name: str) -> tuple[Any, ...]:
        members = fleet.etcd(name, "cluster/member/list")["members"]
        keys = fleet.etcd(name, "kv/range", key="AA==", range_end="AA==")
        return keys["kvs"], keys["header"]["revision"], sorted((it["ID"], it["peerURLs"], it.get("isLearner")) for it in members)

    try:
        one, two, three = map(content, fleet.stores)
    except (OSError, KeyError):
        return False
    return one == two == three and all(map(fleet.serves, fleet.stores))


def trial(fleet: Any, chance: random.Random) -> str | None:
    fleet.start_all()
    if chance.random() < 0.1:
        fill(fleet, fleet.leader(), 5100)  # So that the founding is not replayed.
    mail = [leave_mail(fleet) for _ in range(chance.randint(1, 3))]
    damaged = chance.choice(fleet.stores)
    down = chance.choice([[damaged], fleet.stores])
    fleet.kill(*down)
    flip(fleet, damaged, chance)
    fleet.start(*down)
    if not fleet.serving(None, 90):
        return f"after a start of {down}, only {list(filter(fleet.serves, fleet.stores))} serve"
    outcomes = [collect(fleet, *it, 30) for it in mail]
    if any(it != (3, [], True) for it in outcomes):
        return f"after a start of {down}: messages, errors, settled: {outcomes}"
    if not until(lambda: are_alike(fleet), 150, 0.5):
        return f"after a start of {down}, the stores are not alike"
    later = collect(fleet, *leave_mail(fleet))
    return None if later == (3, [], True) else f"a later call: {later}"


main({"all": lambda: campaign(trial, 300)})
