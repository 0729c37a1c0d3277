"""No case: WebRTC calls outlive their fleet secret and their issuer, each relay is then restarted, and at last they are denied.

    secret, both    what is replaced; then `kill` or `term`, for how relays are stopped
"""

import json
import os
import re
import shutil
import signal

from rig.base import WORDS, play, say
from rig.stock import Fleet, Ice, connected, loop, now, pair


def edit(path, change):
    with open(path) as old, open(path + ".new", "w") as new:
        new.write(change(old.read()))
    os.rename(path + ".new", path)


def replace_the_secret(fleet):
    fleet.run("keygen", "--kind", "fleet", "next.key")
    for name in fleet.hosts:
        shutil.copy(f"{fleet.folder}/next.key", fleet.home(name))
    for files, seconds in ((["fleet.key", "next.key"], 3), (["next.key", "fleet.key"], 61), (["next.key"], 3)):
        for name in fleet.hosts:
            line = f"fleet_secret_files = {json.dumps(files)}"
            edit(f"{fleet.home(name)}/relay.toml", lambda it, line=line: re.sub("fleet_secret_files = .*", line, it))
        loop.run(seconds)


def replace_the_issuer(fleet):
    [new], file = re.findall('"(.*)"', fleet.run("keygen", "--kind", "issuer", "issuer.key")), f"{fleet.folder}/fleet/directory.toml"
    [old] = re.findall(r'(?m)^issuers = \["(.*)"\]', open(file).read())
    edit(file, lambda it: it.replace(f'\nissuers = ["{old}"]', f'\nissuers = ["{new}"]'))
    fleet.run("publish", "--wait")
    return old


def story():
    with Fleet(("london", "paris", "dublin"), relays=2) as fleet:
        calls = [pair(*map(Ice, fleet.call("london", "paris", "--pages", "--users", f"a{n}", f"b{n}"))) for n in range(6)]
        parties, faults = connected(sum(calls, [])), []
        replace_the_secret(fleet)
        issuer = replace_the_issuer(fleet) if "both" in WORDS else None
        for name in fleet.hosts:
            began, process = now(), fleet.processes[name]
            process.send_signal(signal.SIGKILL if "kill" in WORDS else signal.SIGTERM)
            loop.run(10, lambda it=process: it.poll() is not None)
            fleet.launch(name)
            fleet.ready()
            loop.run(5)
            say(name, gaps := [round(it.gap(began), 2) for it in parties], [it.edge() for it in parties])
            faults += [f"a gap of {max(gaps)} s at {name}"] * (max(gaps) > 1)
        for whom, hit in [(["--user", "a0", "--user", "b1"], parties[:4])] + [([f"--issuer={issuer}"], parties)] * bool(issuer):
            fleet.run("deny", "--wait", *whom)
            began = now() + 1
            loop.run(8)
            say(whom, [it.heard(began) for it in parties])
            faults += [f"media after `deny {whom[0]}`"] * any(it.heard(began) for it in hit)
        faults += ["a packet came twice, or from another call"] * any(it.duplicates or it.foreign for it in parties)
        return faults, "; ".join(faults) or "every check passed"


play(story)
