"""The registrar's site is cut off from the others for longer than `--forget-after`. Every relay keeps running.

heal     the cut heals
publish  `enrol` is restarted around the heal, and the operator later publishes a new `link_mbps`

Paris has two ephemeral relays, which their neighbours hear throughout, and which carry a TURN call.
In the control `enrol` is not cut off with its site. With --default, `--forget-after` is left at five minutes.
"""

import http.client
import sys
import threading
import time
from types import SimpleNamespace

from rig import stock
from rig.base import CONTROL, drop, need, say, until
from rig.operators import OPTIONS, entries, main

SITES = ["london", "london", "paris", "paris", "frankfurt", "frankfurt"]
FORGET_S = 300 if "--default" in sys.argv else 15
OBSERVER = "127.0.0.2"


def is_ready(host):
    """Asks from an address that is not cut off."""
    link = http.client.HTTPConnection(host, 9400, timeout=2, source_address=(OBSERVER, 0))
    try:
        link.request("GET", "/readyz")
        return link.getresponse().status == 200
    except OSError:
        return False
    finally:
        link.close()


def story(f, publishes):
    f.write([f"127.0.1.{n + 1} {site}" for n, site in enumerate(SITES)], *OPTIONS, "--turn", "--unsigned-names")
    f.up()
    f.run("publish", "--wait")
    registrar = f.enrol("--forget-after", str(FORGET_S))
    enrol = f.others[-1]
    names = [f.join(registrar, f"127.0.1.{n} paris", "--ephemeral")[0] for n in (11, 12)]
    f.up(*names)
    time.sleep(5)
    hosts = {name: address.split(":")[0] for name, address in f.addresses.items()}
    servers = SimpleNamespace(hosts=hosts, secret=(f.office / "fleet/turn.secret").read_text().strip())
    parties = stock.pair(*(stock.Turn(servers, name) for name in names))
    stock.connected(parties)
    for it in parties:
        binding = stock.attribute(stock.CHANNEL, b"\x40\0\0\0") + stock.attribute(stock.PEER, it.peer.relayed)
        stock.loop.every(20, lambda it=it, binding=binding: it.ask(stock.BIND, binding) and None)
    threading.Thread(target=stock.loop.run, args=[1000], daemon=True).start()

    f.cut("london/0", "london/1", admin=CONTROL)
    beyond = ", ".join(host for name, host in hosts.items() if not name.startswith("london"))
    heal = drop(*[f"ip saddr != {OBSERVER} ip daddr {{ {beyond} }} tcp dport 9400"] * (not CONTROL))
    probes, end = [], time.time() + FORGET_S + 30
    while time.time() < end:
        probes += [is_ready(hosts[name]) for name in names]
        time.sleep(1)
    say(f"during the cut the ephemeral relays were ready in {sum(probes)} of {len(probes)} probes")
    need(all(it.heard(time.time() - 3) > 100 for it in parties), "the call did not last through the cut")
    if publishes:
        enrol.terminate()
        enrol.wait()
    f.heal()
    heal()
    say("the cut has healed")
    time.sleep(10)
    if publishes:
        f.enrol("--forget-after", str(FORGET_S))
        need(all(name in entries(f.in_force("paris/0")) for name in names), "they were taken out before the publish")
        f.edit(lambda text: text.replace("link_mbps = 1000", "link_mbps = 2000"))
        f.run("publish", "--wait", must=False)
    until(lambda: all(f.running[name].poll() is not None for name in names), 15)
    since = time.time()
    time.sleep(4)
    print((f.root / "enrol.log").read_text()[-1200:])
    gone = [name for name in names if name not in entries(f.in_force("paris/0"))]
    exits, heard = [f.running[name].poll() for name in names], [it.heard(since) for it in parties]
    return gone, f"healthy relays taken out: {gone}; their exits: {exits}; their call then got {heard} of 200 packets"


def heal(f):
    return story(f, False)


def publish(f):
    return story(f, True)


main(heal, publish)
