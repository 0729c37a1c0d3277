"""The fleet secret is rotated as the runbook says. During the wait of step 3 a host of `relay --join` crashes and is restarted.

    restart   a call is then placed, outlasts its token, and loses its edge, whose only sibling is that host

With --control the host does not crash.
"""
import json
import re
import shutil
import time

from rig.base import CONTROL, need, say
from rig.operators import main, until
from rig.stock import Ice, loop, now, pair
from rig.upkeep import Party
from scaling import Host, Minter, found


def restart(f):
    found(f)
    host = Host(f, "127.0.2.1", "paris")
    need(until(host.is_ready, 30), "the host did not join")
    homes = [*f.homes.values(), host.dir]
    ice_key = f.run("keygen", "--kind", "fleet", "next.key").stdout
    for files in (["fleet.key", "next.key"], ["next.key", "fleet.key"]):
        for home in homes:
            shutil.copy(f.office / "next.key", home)
            (home / "new").write_text(re.sub(r"fleet_secret_files = .*", f"fleet_secret_files = {json.dumps(files)}", (home / "relay.toml").read_text()))
            (home / "new").rename(home / "relay.toml")
        time.sleep(3)
    (f.office / "fleet/ice.key").write_text(re.findall(r"[\w-]{43}", ice_key)[-1] + "\n")
    f.run("publish", "--wait")
    if not CONTROL:
        host.stop()
        host.start()
        need(until(host.is_ready, 30), "the host did not come back")
    time.sleep(5)
    say(files := re.search(r"fleet_secret_files = (.*)", (host.dir / "relay.toml").read_text())[1])
    status = f.run("status", must=False)
    minter, parties = Minter(f), []
    pages = [pair(Ice(it["a"]), Ice(it["b"])) for it in (minter.call("paris", "london", pages=True)[1] for _ in range(6))]
    calls = (minter.call("paris", "london", valid_s=15)[1] for _ in range(200))
    for n, call in zip(range(8), (it for it in calls if it["a"]["edges"][0]["name"] == "paris/0"), strict=False):
        for side in "ab":
            (file := f.root / f"{n}{side}.json").write_text(json.dumps(call[side]))
            parties.append(Party(file))
    need(loop.run(15, lambda: all(it.saw("admitted") for it in parties)), "the calls were not admitted")
    [it.speak() for it in parties]
    loop.run(50)
    say("edges", [it.edge() for it in parties[::2]], [a.edge() for a, _ in pages])
    since = now()
    f.stop("paris/0")
    loop.run(15)
    gaps, ice_gaps = [it.gap(since) for it in parties[1::2]], [round(b.gap(since), 2) for _, b in pages]
    for it in parties[::2]:
        say([{k: v for k, v in e.items() if k in ("event", "edge", "standby", "reason")} for e in it.events if e["event"] != "quality"][-3:])
    say([a.edge() for a, _ in pages])
    return max(gaps + ice_gaps) > 1, f"the host lists {files}; status exited with {status.returncode}; when paris/0 died the library's calls had gaps of {gaps} s, and WebRTC's of {ice_gaps}"


main(restart)
