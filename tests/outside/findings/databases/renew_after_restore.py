"""The runbook's restore: stop all three, move each data_dir away, put the backups back, start them, and run `meshline renew`."""
import shutil
import subprocess
import time

from cells import stop
from rig.base import CONTROL, PROGRAM, need
from rig.stores import Fleet, leave_mail, main, until


def new_call(fleet):
    sender = fleet.join(fleet.mint()[0])
    sender.send(["hello"])
    until(lambda: sender.told() or sender.errors(), 20)
    time.sleep(1)
    return sender.told(), sender.errors()


def restore():
    with Fleet() as fleet:
        fleet.start_all()
        leave_mail(fleet)
        for name in fleet.stores:
            stop(fleet, name)
            subprocess.run(["cp", "-a", "--sparse=always", fleet.data(name), fleet.folder / f"{name}.backup"], check=True)
            fleet.start(name)
            need(fleet.serving(), "a store did not return")
        leave_mail(fleet)
        stop(fleet, *fleet.stores)
        for name in fleet.stores:
            shutil.rmtree(fleet.data(name))
            (fleet.folder / f"{name}.backup").rename(fleet.data(name))
        time.sleep(10)
        fleet.start(*fleet.stores)
        if CONTROL:
            need(fleet.serving(), "the cell did not return")
            time.sleep(15)
        done = subprocess.run([PROGRAM, "renew", "--directory", fleet.out / "directory.toml", "--wait"], capture_output=True, text=True)
        need(fleet.serving(), "the cell did not return")
        time.sleep(12)
        acked, errors = new_call(fleet)
        return done.returncode == 0 and not acked, f"renew exited {done.returncode} with {(done.stdout + done.stderr).strip()!r}; a new call had {acked} of 1 acknowledged, errors {errors}"


main({"restore": restore})
