"""A container's join waits at a busy registrar, and the container is replaced by one with an empty folder at the same address.

    replaced   the first had crashed, and was joining again with its key

The registrar is busy since the operator runs `deny` while a relay is paused. With --control the first join has been answered before the container is replaced.
"""
import signal
import subprocess
import time

from rig.base import CONTROL, need
from rig.operators import main, until
from scaling import Host, found, voters


def replaced(f):
    registrar = found(f, each=2)
    first = Host(f, "127.0.2.1", "paris")
    need(until(first.is_ready, 30), "the host did not join")
    first.stop()
    f.running["london/1"].send_signal(signal.SIGSTOP)
    denial = f.spawn("deny", "--user", "mallory", stdout=subprocess.DEVNULL)
    time.sleep(0.5)
    other = Host(f, "127.0.2.2", "london")
    time.sleep(0.5)
    first.start()
    time.sleep(0.5)
    need(denial.poll() is None, "the registrar was not busy")
    CONTROL and until(lambda: first.log.read_text().count("Joined as") == 2, 60)
    first.stop()
    second = Host(f, "127.0.2.1", "paris")
    denial.wait()
    f.running["london/1"].send_signal(signal.SIGCONT)
    until(other.is_ready, 30)
    time.sleep(5)

    hosts, end = [second, Host(f, "127.0.2.3", "frankfurt")], time.time() + 40
    while time.time() < end and not all(it.is_ready() for it in hosts):
        for host in hosts:
            host.runs_now() or host.start()
        time.sleep(2)
    print(*(it for it in (f.root / "enrol.log").read_text().splitlines() if not it.startswith(" ")), sep="\n")
    print("".join(hosts[1].log.read_text().splitlines(True)[:3]))
    left = f.run("leave", "--config", other.dir / "relay.toml", must=False)
    count, dead = len(before := voters(f)), before[0]
    f.stop(dead)
    is_replaced = until(lambda: len(voters(f)) == count, 35, step=2)
    ready = sum(it.is_ready() for it in hosts)
    return ready < 2, f"`enrol` {'still runs' if registrar.poll() is None else 'has exited'}; {ready} of 2 later hosts got in, after {sum(it.runs for it in hosts)} starts; `leave` exited with {left.returncode}; a dead voter was {'' if is_replaced else 'not '}replaced in 35 s"


main(replaced)
