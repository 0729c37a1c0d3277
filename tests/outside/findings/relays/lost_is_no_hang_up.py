#!/usr/bin/env python3
"""A call's issuer is removed. B's process dies, and stays away until A has ended as `lost`, which is no hang-up. Then both run the same command again.
Control: the issuer is not removed."""
from rig.relays import *
def remove_issuer(fleet):
    key, path = fleet.run("keygen", "--kind", "issuer", "next.key").split()[-1].strip('"[]'), fleet.dir + "/fleet/directory.toml"
    first = re.search(r"(?m)^issuers = \[(.*)\]", open(path).read())[1]
    for issuers in [f'{first}, "{key}"', f'"{key}"']:
        text = re.sub(r"(?m)^issuers = \[(.*)\]", f"issuers = [{issuers}]", open(path).read())
        open(path, "w").write(text)
        fleet.run("publish", "--wait")
def story():
    f = Fleet(["london", "london", "paris", "paris"], has_cell=bool(os.environ.get("CELL")))
    a, b = f.call("london", "paris", state=True)
    until(lambda: a.hears(0) > 50, 20, "media")
    CONTROL or remove_issuer(f)
    time.sleep(3); b.kill(); t = time.time()
    until(lambda: a.got("ended"), 110, "A's end"); a.process.wait(); time.sleep(1); since = time.time()
    a.start(); b.start(); until(lambda: b.hears(since) > 200 or a.got("ended", since=since), int(os.environ.get("WATCH", 20))); time.sleep(2)
    a.show(t); b.show(t)
    heard = a.hears(time.time() - 2), b.hears(time.time() - 2)
    return min(heard) < 50, f"heard in the last 2 s: {heard}"
main(story)
