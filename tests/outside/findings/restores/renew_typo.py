"""`enrol` runs, directory.toml has a typo, and the hosts lose power. --control: the edit is valid."""
import shutil
import subprocess
import time

from rig import hosts
from rig.base import CONTROL, need, start_process, until
from rig.upkeep import NEW, main


def story(folder):
    f = hosts.usual(folder)
    f.up()
    f.run("publish", "--wait")
    log = f.folder / "enrol.log"
    start_process([NEW, "enrol", "hosts", "--listen", "127.0.0.1:9401"], cwd=folder, stdout=subprocess.DEVNULL, stderr=open(log, "w"))
    need(f.leave_mail()[0] == 3, "the cell took no mail")
    f.edit(lambda text: text.replace("link_mbps = 1000.0", "link_mbps = 2000" if CONTROL else "link_mbps = 2,000"))
    time.sleep(3)
    f.kill(*f.hosts)
    shutil.rmtree(f.folder / "run")
    f.up(patience_s=70)
    is_renewed = until(lambda: "renewed what" in log.read_text(), 25)
    time.sleep(1)
    backend = shutil.copytree(f.out, f.folder / "backend") / "directory.toml"
    backend.write_text(f.get("london/0", "/v1/directory")[1])
    mint = f.mint
    f.mint = lambda name, program: mint(name, "london", "paris", "--directory", backend)
    acked, errors, _ = f.leave_mail()
    print(log.read_text())
    f.edit(lambda text: text.replace("2,000", "2000"))
    later = until(lambda: "renewed what" in log.read_text(), 10)
    return acked < 3, f"renewed: {is_renewed}; a new call has {acked} of 3 acknowledged, {errors}; renewed once the file is valid: {later}"


main(story)
