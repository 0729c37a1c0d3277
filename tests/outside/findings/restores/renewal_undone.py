"""The cell is renewed, and mail is left. Then the operator undoes a change, by publishing contents from before the renewal.

The cell is in doubt again, so it is renewed again. No disk is touched. Control: the contents are from after the renewal.
"""

import subprocess
import time

from rig.stores import CONTROL, Fleet, leave_mail, main, need, until


def undo() -> tuple[bool, str]:
    with Fleet() as fleet:
        fleet.start_all()
        file = fleet.out / "directory.toml"
        before = file.read_text()
        fleet.kill(*fleet.address)
        fleet.start_all()
        need("no cell is in doubt" not in fleet.renew(), "the power cut caused no doubt")
        bodies, credential = leave_mail(fleet)
        present = file.read_text()
        contents = present if CONTROL else before
        file.write_text(present.partition("[[cell]]")[0] + "".join(contents.partition("[[cell]]")[1:]))
        try:
            said = fleet.run("publish", "--directory", file, "--wait")
        except subprocess.CalledProcessError as refusal:
            said = refusal.stderr
            file.write_text(present)
        time.sleep(2)
        fleet.renew()
        receiver = fleet.join(credential)
        until(lambda: receiver.got() == bodies, 15)
        ended = receiver.hang_up(75)
        outcome = len(receiver.got()), receiver.errors(), ended and ended["settled"]
        return outcome[0] < 3, f"3 were acknowledged; messages, errors, settled: {outcome}; publish said {said!r}"


main({"undo": undo})
