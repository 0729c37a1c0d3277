"""Relays of $V0_2_0 have a serial above the ceiling. After --sign-only and a restart with this program, a user is denied.

theft:       it is a thief's. The operator changes the key, and first tries `publish --serial`. --control leaves out that try.
high-serial: the key stays. --large makes the directory long enough for a patch. --control deletes each promise and patch.
"""
import os
import re
import shutil
import signal
import sys
import time

from rig.base import CONTROL
from rig.operators import OPTIONS, main

OLD = os.path.abspath(os.environ.get("V0_2_0", "no-such-program"))


def theft(f):
    f.write([f"127.0.1.{n + 1} {site}" for n, site in enumerate(["london", "paris", "rome"])], *OPTIONS)
    f.programs = dict.fromkeys(f.addresses, OLD)
    f.up()
    f.run("publish", "--serial", 2**64 - 1, at=f.copy_office("thief"), program=OLD)
    line = f.run("keygen", "--kind", "publisher", "next.key").stdout.strip()
    for home in f.homes.values():
        (home / "relay.toml").write_text(re.sub(r"publishers = .*", line, (home / "relay.toml").read_text()))
    time.sleep(2)
    (f.office / "next.key").rename(f.office / "fleet/publisher.key")
    overrule = ["publish", "--serial", 10, *["--after-theft"] * ("--after-theft" in sys.argv)]
    # Whether a proposal does harm depends on its digest, so any counts.
    has_proposed = not CONTROL and "nothing was published" not in f.run(*overrule, must=False).stdout
    (f.office / "fleet/publisher.pub").write_text(line.split('"')[1] + "\n")
    f.stop(*f.homes, how=signal.SIGTERM)
    f.run(*overrule, "--sign-only")
    for home in f.homes.values():
        shutil.copy(f.office / "fleet/directory.toml", home)
    f.programs = {}
    f.up()
    done = f.run("deny", "--user", "eve", must=False)
    return done.returncode or has_proposed, f"proposed the last serial: {has_proposed}; {done.stdout}"


def high_serial(f):
    f.tool, f.programs = OLD, {f"{s}/0": OLD for s in ["london", "paris", "rome"]}
    f.write([f"127.0.1.{n + 1} {site}" for n, site in enumerate(["london", "paris", "rome"])], *OPTIONS)
    f.up()
    names = list(f.addresses)
    f.run("publish", "--wait", "--serial", 10**19)
    f.run("deny", "--wait", *[w for n in range(3600 if "--large" in sys.argv else 10) for w in ("--user", f"s{n}")], quiet=True)
    f.run("deny", "--wait", "--user", "eve"), time.sleep(1)
    f.stop(*names, how=signal.SIGTERM)
    f.tool, f.programs = None, {}
    f.run("publish", "--serial", 1, "--sign-only")
    for it in names:
        for kind in ("promise", "patch") * CONTROL:
            (f.homes[it] / f"state/directory.toml.{kind}").unlink(missing_ok=True)
        for place in ("directory.toml", "state/directory.toml"):
            (f.homes[it] / place).write_text((f.office / "fleet/directory.toml").read_text())
    f.up()
    serials = {f.in_force(it)["serial"] for it in names}
    done = f.run("deny", "--wait", "--user", "mallory", must=False)
    return done.returncode, f"serials in force: {serials}; deny exits with {done.returncode}"


main(theft, high_serial)
