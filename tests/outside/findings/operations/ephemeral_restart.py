"""An ephemeral relay crashes. Its host runs the same `join --ephemeral` again, as deploy.md says to before each start.

lowered   the operator has lowered its `mbps`, as the runbook says for MeshlineRelayOverloaded. The control has not
position  its line has an `at=` a few km from its site's position. The control's is just the site's
address   the host comes back with its disk and another address, as a cloud's does. In the control it keeps its address
"""

from rig.base import CONTROL, until
from rig.operators import OPTIONS, main


def story(f, words, change=None, later="127.0.1.11"):
    sites = ["london", "paris at=48.9,2.3", "frankfurt"]
    f.write([f"127.0.1.{n + 1} {site}" for n, site in enumerate(sites)], *OPTIONS)
    f.up()
    f.run("publish", "--wait")
    registrar, line = f.enrol(), f"127.0.1.11 paris {words}"
    name, _ = f.join(registrar, line, "--ephemeral")
    f.up(name)
    if change:
        f.edit(change)
        f.run("publish", "--wait")
    f.stop(name)
    line, home = f"{later} paris {words}", f.homes[name]
    joins = [f.join(registrar, line, "--ephemeral", must=False, home=home) for _ in range(3)]
    name, exits = joins[-1][0] or name, [done.returncode for _, done in joins]
    if not exits[-1]:
        f.start(name)
    return all(exits), f"the join exits with {exits}; {name} is back: {until(lambda: f.is_ready(name), 8)}"


def lowered(f):
    return story(f, "mbps=2000", None if CONTROL else lambda text: text.replace("mbps = 2000", "mbps = 1500"))


def position(f):
    return story(f, "at=48.9,2.3" if CONTROL else "at=48.86,2.35")


def address(f):
    return story(f, "", later="127.0.1.11" if CONTROL else "127.0.1.12")


main(lowered, position, address)
