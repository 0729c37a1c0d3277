"""The operator's files, as people leave them.

typo  fleet/directory.toml is left with a typo while `enrol` runs. Three of five voters die, 25 s apart. The control has no typo
cr    `hosts` gets a line, and is saved with lone CRs at the ends of its lines, which the list's reader takes. The control has CRLF
link  `hosts` is a symbolic link into a repository. A host joins, and a line is then taken out there. In the control none joins
"""

import re

from rig.base import CONTROL, need, time
from rig.operators import OPTIONS, entries, main

SITES = ["london", "paris", "frankfurt"]


def typo(f):
    f.write([f"127.0.1.{n + 1} {site}" for n, site in enumerate(SITES * 3)], *OPTIONS)
    f.up()
    f.run("publish", "--wait")
    f.enrol()
    time.sleep(3)
    followers = re.search(r"# non-voters (.*)", f.get("london/0", "/v1/directory"))[1].split()
    voters = [name for name in f.addresses if name not in followers]
    need(len(voters) == 5, "there are not five voters")
    backend = f.copy_office("backend")
    f.edit(lambda text: text.replace("link_mbps = 1000.0", "link_mbps = 2000" if CONTROL else "link_mbps = 2,000"))
    for name in voters[-3:]:
        f.stop(name)
        time.sleep(25)
    ready, verdict = sum(map(f.is_ready, f.running)), (f.call("london", "paris", at=backend) or {}).get("event")
    logged = (f.root / "enrol.log").read_text().splitlines()[1:]
    return verdict != "admitted", f"{ready} of 6 running relays are ready; a new call got: {verdict}; `enrol` logged {logged}"


def cr(f):
    f.write([f"127.0.1.{n + 1} {site}  # rack {n}" for n, site in enumerate(SITES)], *OPTIONS)
    hosts = f.office / "hosts"
    hosts.write_bytes((hosts.read_bytes() + b"127.0.1.4 paris\n").replace(b"\n", b"\r\n" if CONTROL else b"\r"))
    done = f.run("fleet", "hosts", must=False)
    left = hosts.read_bytes().count(b"127.0.1.")
    return left < 4, f"`fleet` exited {done.returncode}, and listed {len(entries(f.file()))} relays; `hosts` has {left} of 4 lines"


def link(f):
    hosts, kept = f.office / "hosts", f.root / "hosts-in-git"
    hosts.symlink_to(kept)
    f.write([f"127.0.1.{n + 1} {site}" for n, site in enumerate(SITES)], *OPTIONS)
    f.up()
    need(hosts.is_symlink(), "`fleet` replaced the link")
    if not CONTROL:
        f.up(f.join(f.enrol(), "127.0.1.4 paris")[0])
    kept.write_text(kept.read_text().replace("127.0.1.3 frankfurt\n", ""))
    f.run("fleet", "hosts")
    f.run("publish", "--wait")
    is_listed = "frankfurt/0" in entries(f.in_force("london/0"))
    return is_listed, f"`hosts` is still a link: {hosts.is_symlink()}; the relay whose line was taken out is listed: {is_listed}"


main(typo, cr, link)
