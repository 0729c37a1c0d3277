"""Both relays of a site run, and clients reach them. Only the routers' return of probes (UDP 3479) is disturbed, for 6 s."""
import ctypes
import os
import subprocess
import time

from byhand import CONTROL, Turn, call, enter, host, main, meshline, ready, relay, sh, talk, write


def disturb(rule):
    hosts = [host(it) for it in ("192.0.2.1", "192.0.2.2", "198.51.100.1")]
    caller = host("198.18.1.5")
    write("hosts", "192.0.2.1 london floating=192.0.2.101\n192.0.2.2 london floating=192.0.2.102\n198.51.100.1 paris\n")
    meshline("fleet", "hosts", "--open-admin", "--turn", "--unsigned-names", must=True)
    for name, it in zip(("london-0", "london-1", "paris-0"), hosts, strict=False):
        relay(name, it)
    ready()
    time.sleep(3)
    router = os.open("/proc/self/ns/net", os.O_RDONLY)
    enter(caller)
    calls = [call(Turn(it, "a" + it), Turn("198.51.100.1", "b" + it)) for it in ("192.0.2.101", "192.0.2.102", "192.0.2.1")]
    assert ctypes.CDLL(None).setns(router, 0) == 0
    sh("nft 'add table ip t; add chain ip t f { type filter hook forward priority 0; }'")
    events = {1: lambda: subprocess.Popen(["nft", "add rule ip t f udp dport 3479 " + rule]), 7: lambda: subprocess.Popen(["nft", "flush chain ip t f"])}
    during = talk(calls, 12, {} if CONTROL else events)
    after = talk(calls, 3)
    assert during[2] < 1, f"the call at the relay's own address had a gap of {during[2]} s: the machine stalled"
    return max(during[:2]) > 1, f"longest gaps in s at the two floating addresses {during[:2]}, and at a relay's own {during[2]}; 5 to 8 s after the end {after[:2]}"


main({
    "filtered": lambda: disturb("drop"),
    "policed": lambda: disturb(f"limit rate over {os.environ.get('RATE', 200)}/second drop"),
    "lossy": lambda: disturb(f"numgen random mod 100 < {os.environ.get('LOSS', 50)} drop"),
})
