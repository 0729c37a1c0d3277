"""A denial is confirmed while only hosts of `relay --join` are up. They crash, and the operator overrules them from a folder that lacks it.
They are then restarted with their disks.

    overruled   the denial must be in force again once they are back and a command has run

With --control they are restarted by `relay --config`, as permanent hosts are.
"""
import time

from rig.base import CONTROL, need, say
from rig.operators import digest, main, until
from scaling import SITES, Host, found, voters


def overruled(f):
    found(f)
    hosts = [Host(f, f"127.0.2.{n + 1}", site) for n, site in enumerate(SITES)]
    need(until(lambda: all(it.is_ready() for it in hosts), 40), "the hosts did not join")
    permanent = list(f.running)
    for count, name in enumerate(permanent, 1):
        f.stop(name)
        need(until(lambda n=count: len(set(voters(f)) - set(permanent)) >= n and len(voters(f)) >= 3, 50, step=2), "no ephemeral voters")
        time.sleep(6)
    say("the voters are", voters(f))
    colleague = f.copy_office("colleague")
    f.run("deny", "--user", "mallory", "--wait", at=colleague)
    for host in hosts:
        host.stop()
    def has_it():
        return sum(any(digest("mallory") in it.read_text(errors="ignore") for it in host.dir.rglob("*") if it.is_file() and it.suffix != ".jsonl") for host in hosts)
    need(has_it() == 3, "their disks lack the denial")

    f.start(*permanent)
    time.sleep(3)
    f.run("publish", "--serial", 1)
    need(until(lambda: all(map(f.is_ready, permanent)), 30), "the overruling did not work")
    for host in hosts:
        if CONTROL:
            host.process = f.spawn("relay", "--config", host.dir / "relay.toml", stderr=open(host.log, "a"))
        else:
            host.start()
    need(until(lambda: all(it.is_ready() for it in hosts), 40), "the hosts did not come back")
    time.sleep(20)
    f.run("publish", "--wait")
    f.run("status", must=False)
    verdict = (f.call("paris", "frankfurt", users=("mallory", "bob")) or {}).get("event")
    is_listed = digest("mallory") in f.in_force("paris/0").get("denied_users", [])
    return not is_listed, f"the fleet {'has' if is_listed else 'LACKS'} the denial, {has_it()} of the three disks have it, and the user's call is {verdict}"


main(overruled)
