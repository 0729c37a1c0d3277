"""A stolen issuer's key is removed by the runbook under admitted calls. With --control the old key stays listed.

crash: deploy.md's three hosts; london/0 is killed.     dark: sites of two; both relays of london are killed.
fleet: all relays are restarted together.               grown: london has grown from two relays to seven; its relays are restarted in turn.
"""
from rig.upkeep import *
import re

def story(folder):
    fleet = Fleet(folder)
    names = ["london/0", "paris/0", "amsterdam/0"] + ([] if CASE == "crash" else ["london/1", "paris/1", "amsterdam/1"])
    for name in names:
        fleet.add(name)
    fleet.write(); fleet.up(); time.sleep(2)
    calls = [fleet.call(f"call-{n}") for n in range(6 if CASE == "grown" else 2)]
    if CASE == "grown":
        for n in range(2, 7):
            fleet.add(f"london/{n}")
        fleet.write(); fleet.run("publish"); fleet.up(); fleet.run("publish")
    key = re.search('"(.*)"', fleet.run("keygen", "--kind", "issuer", "next.key").stdout)[1]
    fleet.edit(lambda text: text.replace("issuers = [", f'issuers = ["{key}", ', 1))
    fleet.run("publish", "--wait")
    (fleet.folder / "next.key").rename(fleet.out / "issuer.key")
    if not CONTROL:
        fleet.edit(lambda text: re.sub(r"(?m)^issuers = .*", f'issuers = ["{key}"]', text))
        fleet.run("publish", "--wait")
    time.sleep(10)
    began = time.time()
    if CASE in ("crash", "dark"):
        fleet.kill(*[it for it in names if it.startswith("london")])
    elif CASE == "fleet":
        for it in names: fleet.running[it].terminate()
        fleet.stop(*names); fleet.up()
    else:
        for name in ("london/0", "london/1"):
            fleet.stop(name); fleet.up(name); time.sleep(5)
    time.sleep(8)
    is_silent = lambda: [not b.heard or b.heard[-1] < time.time() - 2 for _, b in calls]
    until(lambda: all(a.saw("ended") or not it for (a, _), it in zip(calls, is_silent())), 70)
    gaps = [b.gap(began) for _, b in calls]
    return any(is_silent()), f"longest silences {gaps} s; ends {[[e['reason'] for p in call for e in p.saw('ended')] for call in calls]}"

main(story)
