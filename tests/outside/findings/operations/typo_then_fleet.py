"""A host joins while fleet/directory.toml has a typo. The operator corrects it, runs `fleet` and `publish`, and does what they say.

The control makes the same edit without the typo.
"""

import re
import time

from rig.base import CONTROL, until
from rig.operators import OPTIONS, entries, main


def advice(f):
    f.write([f"127.0.1.{n + 1} {site}" for n, site in enumerate(["london", "paris", "frankfurt"])], *OPTIONS)
    f.up()
    f.run("publish", "--wait")
    registrar, hosts = f.enrol(), f.office / "hosts"
    time.sleep(3)
    f.edit(lambda text: text.replace("link_mbps = 1000.0", "link_mbps = 2000" if CONTROL else "link_mbps = 2,000"))
    name, done = f.join(registrar, "127.0.1.11 paris", must=False)
    if done.returncode:
        return False, "the join was refused"
    f.up(name)
    if not CONTROL:
        f.edit(lambda text: text.replace("2,000", "2000"))
    said = f.run("fleet", "hosts", must=False).stdout
    is_untrue = f"{name} was removed" in said and name in entries(f.in_force("london/0"))
    for address in re.findall(r"take out the line of (\S+)\.", said):
        hosts.write_text("".join(it for it in hosts.read_text().splitlines(True) if not it.startswith(address)))
    if "copy of a relay's" in f.run("publish", "--wait", must=False).stdout:
        f.edit(lambda _: f.get("london/0", "/v1/directory").replace("link_mbps = 1000.0", "link_mbps = 2000"))
        f.run("fleet", "hosts", must=False)
        f.run("publish", "--wait", must=False)
    until(lambda: f.running[name].poll() is not None, 8)
    is_listed = name in entries(f.in_force("london/0"))
    seen = f"`fleet` called the listed {name} removed: {is_untrue}; afterwards it is listed: {is_listed}"
    return is_untrue or not is_listed, f"{seen}; its exit: {f.running[name].poll()}"


main(advice)
