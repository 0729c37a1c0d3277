"""B's app works slowly through twelve acknowledged messages. Then A is killed, and the cell goes down. --control: the cell stays up.
alone:    B must get them all meanwhile.
replaced: B joins again beside its first run, and the cell comes back. Each repeat must have its mark.
moved:    the same, but the later run has a token for another site, and shares no relay with the first.
"""
import itertools
import json
import signal
import threading
import time

from rig.base import CONTROL, named_case, need, until
from rig.clocks import Fleet, Party, main


def reader(file, pace):
    party = Party(file, "--receipts", "--window", 64)

    def answer():
        for count in itertools.count(1):
            until(lambda count=count: len(party.got()) >= count, 1000, step=0.005)
            time.sleep(pace)
            party.tell(done=party.saw("control")[count - 1]["seq"])

    threading.Thread(target=answer, daemon=True).start()
    return party


def elsewhere(fleet, file):
    """The credential in `file`, for Tokyo's relays alone."""
    other = fleet.mint("--call", "slow", sites=("london", "tokyo"))[1]
    with open(file) as first, open(other) as second:
        secret, credential = json.load(first)["secret"], json.load(second)
    with open(other, "w") as out:
        json.dump(credential | {"secret": secret, "edges": credential["edges"][:2]}, out)
    return other


def story():
    how = named_case({it: it for it in ("alone", "replaced", "moved")})
    fleet = Fleet(("london", "london", "paris", "paris") + ("tokyo",) * 2 * (how == "moved"), cell=True)
    files, bodies = fleet.mint("--call", "slow"), [str(number) for number in range(12)]
    a, b = Party(files[0]), reader(files[1], 2)
    until(lambda: a.saw("admitted") and b.saw("admitted"), 15, "admission")
    time.sleep(2), a.say(*bodies)
    until(lambda: a.last("acked") == 12, 10, "the acknowledgements")
    need(len(b.got()) < 5, "B has no backlog")
    a.kill(), CONTROL or fleet.signal(signal.SIGSTOP, *fleet.stores)
    if how == "alone":
        until(lambda: b.got() == bodies, 45)
        return b.got() != bodies, f"B got {b.got()}"
    time.sleep(9)
    later = reader(elsewhere(fleet, files[1]) if how == "moved" else files[1], 0)
    time.sleep(3), fleet.signal(signal.SIGCONT, *fleet.stores)
    until(lambda: "11" in later.got(), 40, "the later run's messages")
    b.ended(10)
    events = sorted(b.saw("control") + later.saw("control"), key=lambda it: it["at"])
    seen = [it["body"] for it in events]
    unmarked = [it["body"] for at, it in enumerate(events) if it["body"] in seen[:at] and not it.get("may_be_repeat")]
    beside = b.saw("control", since=later.events[0]["at"] + 1.5)
    return bool(unmarked or beside), f"the first run got {b.got()}, {len(beside)} of them beside the later, which got {later.got()}; unmarked: {unmarked}"


main(story)
