"""The fleet's commands and running cells. Each function that takes `f` is a case. DEFAULTS=1 uses the default retention, and takes 12 minutes."""
from two_operators import *
import socket
from rig import stores as store_rig

def start_stores(f, n, at=None):
    for i in range(3):
        home = f.root / f"store-{n}-{i}"; shutil.copytree((at or f.office) / "fleet" / home.name, home)
        log = open(f.root / f"{home.name}.log", "a")
        f.running[home.name] = subprocess.Popen([PROGRAM, "store", "--config", home / "store.toml"], stdout=log, stderr=log)
    need(until(lambda: all("serving" in (f.root / f"store-{n}-{i}.log").read_text() for i in range(3)), 60), "no cell"); time.sleep(2.1)
def party(f, file):
    it = store_rig.Party(file, ["--state", f"{file}.state"]); f.others.append(it.process); return it
def mail(f, count, valid_s, at=None):
    """Each receiver joins and is killed. Its sender then has a message acknowledged."""
    calls = []
    for n in range(count):
        f.calls += 1; files = [f.root / f"call-{f.calls}-{side}.json" for side in "ab"]
        f.run("mint", "--from", "london", "--to", "paris", "--valid-s", valid_s, *files, quiet=True, at=at)
        calls.append((party(f, files[0]), party(f, files[1]), files[1]))
    need(until(lambda: all(b.saw("admitted") for _, b, _ in calls), 10), "not admitted"); time.sleep(1.5)
    for a, b, _ in calls: b.kill(); a.send(["hello"])
    need(until(lambda: all(a.told() for a, _, _ in calls), 20), "not acknowledged")
    for a, _, _ in calls: a.kill()
    return [file for _, _, file in calls]
def collect(f, files):
    receivers = [party(f, it) for it in files]
    until(lambda: all(it.got() or it.errors() for it in receivers), 15)
    for it in receivers: it.write(hangup=True)
    until(lambda: all(it.saw("ended") for it in receivers), 35)
    if os.environ.get("EVENTS"): [print(it.process.poll(), it.events) for it in receivers]
    return [(it.got(), it.errors(), [end["settled"] for end in it.saw("ended")]) for it in receivers]

def limits(f, how):
    old = 600 if os.environ.get("DEFAULTS") else 3
    f.write(HOSTS + stores(0), *OPTIONS)
    for it in f.office.glob("fleet/*/relay.toml"): it.write_text(it.read_text().replace("retention_s = 600", f"retention_s = {old}"))
    start_stores(f, 0); f.up(); fleet(f); f.run("publish")
    colleague, new = f.copy_office("colleague"), [HOSTS[0], "127.0.1.9 london"] + HOSTS[2:] + stores(0)
    if how == "refit" and not CONTROL: fleet(f, new)
    print("-- the colleague sets retention_s = 86400 at both proxies, in her folders and in the record")
    raise_limits(f, colleague, ["london/0", "london/1"], old)
    if how == "refit":
        need(f.run("publish", must=False).returncode, "not refused")
        fetch(f); fleet(f, new); f.stop("london/1"); f.run("publish", "--wait"); f.up(name := "london/2")
    else:
        fetch(f); fleet(f); name = "london/1"
        if CONTROL: shutil.rmtree(f.office / "fleet/london-1")
        f.stop(name); (f.homes[name] / "relay.key").unlink()
        join(f, "127.0.1.2 london", "--replace", home=f.homes[name]); f.up(name)
    f.run("publish", "--wait"); time.sleep(4)
    files = mail(f, 8, 8); time.sleep(old * 1.07 + 27)
    got = collect(f, files); print(got)
    lost = sum(not it[0] for it in got)
    return lost, f"{name} has retention_s = {retention(f.homes[name])}, the record 86400; {lost} of 8 acknowledged messages are gone"
def refit(f): return limits(f, "refit")
def replace(f): return limits(f, "replace")

def wrong_authority(f):
    """Two operators share `hosts`. I run `fleet` for my colleague's new cell before I have fetched her directory. Later I replace its proxies. Control: I have her authority."""
    for n in (11, 12, 13): subprocess.run(["ip", "address", "add", f"192.0.2.{n}/32", "dev", "lo"], check=True)
    f.write(HOSTS, *OPTIONS); f.up(); colleague = f.copy_office("colleague")
    cell, proxies = [f"192.0.2.{n}:{n}379 london store=1" for n in (11, 12, 13)], ["127.0.1.5 london", "127.0.1.6 london"]
    fleet(f, HOSTS + proxies + cell, at=colleague); start_stores(f, 1, colleague); f.run("publish", at=colleague)
    for it in ("london/2", "london/3"): f.install(it, colleague); f.up(it)
    f.run("publish", at=colleague)
    fleet(f, HOSTS + proxies + cell); need(f.run("publish", must=False).returncode, "not refused")
    fetch(f); need(not fleet(f).returncode, "refused"); f.run("publish")
    if CONTROL: [shutil.copy(it, f.office / "fleet") for it in colleague.glob("fleet/cell-1-ca.*")]
    files = mail(f, 2, 600)
    for n in (0, 1):
        proxies[n] = f"127.0.1.{7 + n} london"
        if fleet(f, HOSTS + proxies + cell).returncode: return False, "refused"
        f.stop(f"london/{2 + n}"); f.run("publish", "--wait"); f.up(f"london/{4 + n}"); f.run("publish", "--wait")
    f.run("status", must=False); print((f.root / "london-4.log").read_text()[-1500:])
    got = collect(f, files)
    return not all(it[0] for it in got), f"every command exited 0, and the receivers have {got}"

if __name__ == "__main__":
    main(refit, replace, wrong_authority)
