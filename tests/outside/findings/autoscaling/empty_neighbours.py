"""The operator changes a link's capacity as the runbook says. Later an autoscaler takes two sites near London down to no relay.
Calls are then minted and placed, and London's only relay dies.

    library   the parties use `meshline connect`
    webrtc    they use ICE

With --control the capacity is not changed.
"""
import json
import signal
import time

import scaling
from rig.base import CONTROL, need, say
from rig.operators import main, until
from rig.stock import Ice, connected, loop, now, pair
from rig.upkeep import Party
from scaling import Host, Minter, found

NEAR = ["amsterdam", "paris"]


def prepare(f, **more):
    scaling.SITES[:] = ["london", "frankfurt", "madrid"]
    found(f)
    hosts = [Host(f, f"127.0.2.{n + 1}", site) for n, site in enumerate(NEAR)]
    need(until(lambda: all(it.is_ready() for it in hosts), 40), "the hosts did not join")
    if not CONTROL:
        f.edit(lambda text: text + '\n[[link]]\nbetween = ["london", "frankfurt"]\nmbps = 100\n')
    f.run("publish", "--wait")
    for host in hosts:
        host.stop(signal.SIGTERM)
    time.sleep(6)
    f.run("status")
    say([(it["name"], it.get("neighbours"), it.get("spread")) for it in f.in_force("london/0")["site"]])
    minter = Minter(f)
    calls = [minter.call("london", "madrid", **more)[1] for _ in range(100)]
    def count(call):
        return len(call["a"]["edges"] + call["a"].get("spares", []))
    return sorted(calls, key=count)[:4], sum(count(it) == 1 for it in calls)


def verdict(gaps, named):
    return max(gaps) > 5, f"{named} of 100 credentials name only london/0; in the 10 s after it died, the four with the fewest relays had silences of {gaps} s"


def library(f):
    calls, named = prepare(f)
    parties = []
    for n, call in enumerate(calls):
        for side in "ab":
            (file := f.root / f"{n}{side}.json").write_text(json.dumps(call[side]))
            parties.append(Party(file))
    need(until(lambda: all(it.saw("admitted") for it in parties), 15), "the calls were not admitted")
    say(parties[0].saw("admitted"))
    [it.speak() for it in parties]
    time.sleep(4)
    since = time.time()
    f.stop("london/0")
    time.sleep(10)
    return verdict([it.gap(since) for it in parties[1::2]], named)


def webrtc(f):
    calls, named = prepare(f, pages=True)
    parties = connected([it for call in calls for it in pair(Ice(call["a"]), Ice(call["b"]))])
    loop.run(4)
    since = now()
    f.stop("london/0")
    loop.run(10)
    return verdict([round(it.gap(since), 2) for it in parties[1::2]], named)


main(library, webrtc)
