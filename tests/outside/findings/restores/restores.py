"""inside   etcd's files are copied back INTO the `member` folder that is there (cp -a backup/member/* data/member/). No witness is set up, and the proxies lose
         their marks. longest_outage_s = 5, and the backup is older. The control copies the `member` folder itself back.
aside    The documented way to get mail back from a disk that was set aside.
"""
from rig.stores import *
sh = lambda command, cwd: subprocess.run(command, shell=True, check=True, cwd=cwd)

def inside():
    with Fleet(store_keys={"longest_outage_s": 5}) as fleet:
        for name in fleet.stores:
            fleet.file(name).write_text(re.sub(r"(?m)^witness = .*", "", fleet.file(name).read_text()))
        fleet.start_all()
        leave_mail(fleet); time.sleep(1)
        fleet.kill(*fleet.stores)
        for name in fleet.stores: sh("cp -a data backup", fleet.home(name))
        fleet.start(*fleet.stores); need(fleet.serving(), "no cell"); time.sleep(8)
        bodies, credential = leave_mail(fleet)
        fleet.kill(*fleet.address); time.sleep(2.2 * CONTROL)
        for mark in fleet.out.rglob("*.mark"): mark.unlink()
        for name in fleet.stores:
            sh("rm -r data/member; cp -a backup/member data/" if CONTROL else "rm -r data/member/*/*; cp -a backup/member/* data/member/", fleet.home(name))
        fleet.start_all()
        got, errors, settled = collect(fleet, bodies, credential, 6)
        return settled and got < 3, f"got {got} of 3, errors {errors}, settled={settled}"

def aside():
    with Fleet() as fleet:
        fleet.start_all()
        bodies, credential = leave_mail(fleet)
        a, b, c = fleet.stores
        fleet.kill(c); sh("mv data kept", fleet.home(c)); fleet.kill(a, b)
        for name in fleet.stores: sh("rm -rf data served", fleet.home(name))
        fleet.start(*fleet.stores); need(fleet.serving(), "no new cell"); time.sleep(5); leave_mail(fleet)
        fleet.kill(c); sh("rm -r data; mv kept data", fleet.home(c)); fleet.start(c); need(fleet.serving(), "no return"); time.sleep(5)
        need((fleet.data(c) / "aside/1").exists(), "nothing aside")
        fleet.kill(*fleet.stores)
        for name in fleet.stores: sh("mv data before", fleet.home(name))
        sh("mv before/aside/1 data", fleet.home(c))
        fleet.start(*fleet.stores); up = fleet.serving(); time.sleep(4)
        got, errors, settled = collect(fleet, bodies, credential)
        fleet.renew(); bodies, credential = leave_mail(fleet); later = collect(fleet, bodies, credential)
        return not up or got < 3 or settled or later != (3, [], True), f"up {up}, got {got}, {errors}, settled={settled}; a new call {later}"

main({"inside": inside, "aside": aside})
