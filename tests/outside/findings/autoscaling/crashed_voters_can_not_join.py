"""One of three permanent hosts is down for half a minute, and `enrol` makes hosts of `relay --join` most of the voters.

    crash   Those crash together, and are restarted with their disks. The permanent host returns too.
            With --control `enrol` is stopped first, so that they go on with their last configuration.
    gone    Those are terminated without notice, and the permanent host returns. With --control it was never down.
"""
import time

from rig.base import CONTROL, need, say
from rig.operators import main, until
from scaling import SITES, Host, found, voters


def crash(f):
    registrar = found(f)
    hosts = [Host(f, f"127.0.2.{n + 1}", site) for n, site in enumerate(SITES * 2)]
    need(until(lambda: all(it.is_ready() for it in hosts), 40), "the hosts did not join")
    say("voters:", voters(f))
    f.stop("london/0")
    def is_most(names):
        return sum(not it.endswith("/0") for it in names) * 2 > len(names)
    until(lambda: is_most(voters(f)), 45, step=2)
    time.sleep(3)
    say("with london/0 down, the voters are", chosen := voters(f))
    for host in hosts:
        host.stop()
    if CONTROL:
        registrar.kill()
    f.start("london/0")
    began = time.time()
    def is_well():
        return all(map(f.is_ready, f.running)) and all(it.is_ready() for it in hosts)
    while time.time() < began + 90 and not is_well():
        for host in hosts:
            host.runs_now() or host.start()
        time.sleep(1)
    f.run("status", must=False)
    print(hosts[0].log.read_text()[-400:])
    verdict = f.call("paris", "frankfurt")
    return not is_well(), f"voters were {chosen}; {time.time() - began:.0f} s after all hosts were started again, {sum(it.is_ready() for it in hosts)} of 6 and {sum(map(f.is_ready, f.running))} of 3 permanent ones are ready, after {sum(it.runs - 1 for it in hosts)} starts; a new call: {verdict}"


def gone(f):
    found(f)
    hosts = [Host(f, f"127.0.2.{n + 1}", site) for n, site in enumerate(SITES * 2)]
    need(until(lambda: all(it.is_ready() for it in hosts), 40), "the hosts did not join")
    CONTROL or f.stop("london/0")
    time.sleep(40)
    say("the voters are", chosen := voters(f))
    for host in hosts:
        host.stop()
    CONTROL or f.start("london/0")
    time.sleep(10)
    is_well = until(lambda: all(map(f.is_ready, f.running)), 60)
    f.run("status", must=False)
    denial = f.run("deny", "--user", "mallory", must=False).returncode
    return not is_well, f"voters were {chosen}; with all three permanent hosts running, {sum(map(f.is_ready, f.running))} are ready; a new call: {f.call('paris', 'frankfurt')}; deny exited with {denial}"


main(crash, gone)
