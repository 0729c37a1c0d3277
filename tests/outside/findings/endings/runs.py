"""A party's runs, with `connect`. RELAYS=PROGRAM gives the fleet another program.
collect: A's laptop is offline, A goes on from a phone, and the laptop is hung up and ends unsettled. Online again, it is run with its
         state and an empty input, to collect its mail. The phone's call must go on. --control: that run's input stays open.
ghost:   B is started a second time during a short outage of the cell, and that run is killed before it has a record. The first goes on.
         In a later outage, with A present, it must get the messages that it holds. --control: there is no second run.
expired: the same, but the second run has an expired token, and there is no first outage.
resumed: B was killed and resumed. Then A is killed and the cell goes down. B must get what it holds.
split:   B works slowly through twelve acknowledged messages. The network splits: B and Paris on one side, all else on the other, where B
         joins again with the same credential. Each repeat must have its mark. `four` adds a site to each side. --control: no split.
unknown: A's first run is killed. The next starts offline, is hung up, and has a network 4 s later. B must be told.
"""
import itertools
import os
import shutil
import signal
import threading
import time

from rig.base import CONTROL, WORDS, drop, named_case, need, say, until
from rig.clocks import Fleet, Party, brief, main


def start_fleet():
    fleet = Fleet(("london", "london", "paris", "paris") + ("frankfurt", "frankfurt", "dublin", "dublin") * ("four" in WORDS), cell=True, start=False)
    fleet.env["program"] = os.environ.get("RELAYS")
    fleet.up()
    return fleet


def reader(file, pace, **keys):
    party = Party(file, "--receipts", "--window", 64, **keys)

    def answer():
        for count in itertools.count(1):
            until(lambda count=count: len(party.got()) >= count, 1000, step=0.01)
            time.sleep(pace)
            party.tell(done=party.saw("control")[count - 1]["seq"])

    threading.Thread(target=answer, daemon=True).start()
    return party


def collect():
    files = start_fleet().mint()
    laptop, b = Party(files[0], "--linger", 4, state=True), Party(files[1], talks=True)
    laptop.say("hello")
    until(lambda: laptop.last("delivered") and laptop.saw("admitted"), 30, "a call")
    heal = laptop.cut()
    phone = Party(files[0], talks=True)
    phone.say("from the phone")
    until(lambda: phone.last("delivered") and phone.saw("admitted"), 20, "the phone")
    laptop.process.stdin.close()
    say("the laptop", laptop.ended(30), "status", laptop.process.wait())
    heal(), time.sleep(3)
    need(not b.ended() and not phone.ended(), "the call ended early")
    again = Party(files[0], "--linger", 4, state=True)
    CONTROL or again.process.stdin.close()
    b.ended(10), again.ended(2), phone.ended(3)
    return bool(b.ended() or phone.ended()), f"the laptop's next run {again.ended()}; the phone {phone.ended()}; B {b.ended()}"


def backlog(how):
    fleet = start_fleet()
    files, bodies = fleet.mint(*["--valid-s", 6] * (how == "expired")), [str(number) for number in range(10)]
    a, b = Party(files[0], talks=True), reader(files[1], 1, talks=True, state=how == "resumed")
    until(lambda: a.saw("admitted") and b.saw("admitted"), 15, "admission")
    time.sleep(2)
    if how == "ghost":
        fleet.signal(signal.SIGSTOP, *fleet.stores)
        second = CONTROL or Party(files[1])
        time.sleep(1), CONTROL or second.kill()
        time.sleep(1), fleet.signal(signal.SIGCONT, *fleet.stores)
    elif how == "expired" and not CONTROL:
        time.sleep(8)
        second = Party(files[1])
        second.ended(5), second.kill(), say("second", brief(second))
    elif how == "resumed":
        b.kill()
        b = reader(files[1], 1, talks=True, state=True)
    time.sleep(15), a.say(*bodies)
    until(lambda: a.last("acked") == 10, 10, "the acknowledgements")
    need(len(b.got()) < 5 and not b.ended(), "B has no backlog")
    fleet.signal(signal.SIGSTOP, *fleet.stores)
    a.kill() if how == "resumed" else a.say("new")
    until(lambda: b.got()[:10] == bodies, 25)
    a.tell(hangup=True), until(lambda: b.saw("peer_hung_up"), 10)
    during, told = b.got(), bool(b.saw("peer_hung_up"))
    fleet.signal(signal.SIGCONT, *fleet.stores)
    until(lambda: b.got()[:10] == bodies, 25)
    return during[:10] != bodies, f"during the outage B had {during}, and the hang-up: {told}; afterwards {b.got()}"


def split():
    fleet = start_fleet()
    files, bodies = fleet.mint(), [str(number) for number in range(12)]
    a, b = Party(files[0], talks=True), reader(files[1], 2, talks=True)
    until(lambda: a.saw("admitted") and b.saw("admitted"), 15, "admission")
    time.sleep(2), a.say(*bodies)
    until(lambda: a.last("acked") == 12, 10, "the acknowledgements")
    paris, port = [name for name in fleet.relays if name.startswith(("paris", "frankfurt"))], b.port()
    rest = [name for name in fleet.ip if name not in paris]
    near, far = ("{ %s }" % ", ".join(fleet.ip[name] for name in names) for names in (paris, rest))
    rules = [f"udp sport {port} ip daddr {far}", f"udp dport {port} ip saddr {far}", f"ip saddr 127.0.0.1 udp sport != {port} ip daddr {near}"]
    heals = [] if CONTROL else [fleet.cut(paris, rest), drop(*rules)]
    time.sleep(1)
    later = reader(files[1], 0, talks=True)
    until(lambda: "11" in later.got(), 30, "the later run's messages")
    time.sleep(25), [heal() for heal in heals], b.ended(15)
    events = sorted(b.saw("control") + later.saw("control"), key=lambda it: it["at"])
    seen = [it["body"] for it in events]
    unmarked = [it["body"] for at, it in enumerate(events) if it["body"] in seen[:at] and not it.get("may_be_repeat")]
    say(brief(b))
    return bool(unmarked), f"the first run got {b.got()}, the later {later.got()}; repeats without a mark: {unmarked}"


def unknown():
    files = start_fleet().mint()
    first, b = Party(files[0]), Party(files[1])
    first.say("hello")
    until(lambda: first.last("delivered"), 30, "a call")
    first.kill(), time.sleep(2)
    heal = drop(f"udp sport != {b.port()} ip saddr 127.0.0.1 ip daddr 127.1.0.0/24")
    later = Party(shutil.copy(files[0], files[0] + ".later.json"), state=True)
    time.sleep(3), later.tell(hangup=True), time.sleep(4), heal()
    later.ended(20), b.ended(15)
    return not b.ended(), f"the later run {later.ended()}; B {b.ended()}"


main(named_case({"collect": collect, "split": split, "unknown": unknown} | {it: lambda it=it: backlog(it) for it in ("ghost", "expired", "resumed")}))
