"""An ephemeral host crashes, and joins again with its disk and address, at another site. In the control its `lanes` differ instead."""

from rig.base import CONTROL
from rig.operators import OPTIONS, main


def site(f):
    f.write([f"127.0.1.{n + 1} {it}" for n, it in enumerate(["london", "paris", "frankfurt"])], *OPTIONS)
    f.up()
    f.run("publish", "--wait")
    registrar = f.enrol()
    name, _ = f.join(registrar, "127.0.1.11 paris", "--ephemeral")
    f.up(name)
    f.stop(name)
    name, done = f.join(registrar, "127.0.1.11 paris lanes=2" if CONTROL else "127.0.1.11 london", "--ephemeral", must=False)
    return done.returncode, f"the join exited with {done.returncode}, as {name}"


main(site)
