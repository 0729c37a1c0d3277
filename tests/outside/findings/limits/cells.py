"""The fleet's commands and cells: `python3 cells.py CASE [--control]`. It makes its own network namespace."""
from rig.operators import *
from rig import stores as store_rig
HOSTS = ["127.0.1.1 london", "127.0.1.2 london", "127.0.1.3 new-york", "127.0.1.4 paris"]

def lines(f, at=None): return [it for it in ((at or f.office) / "hosts").read_text().splitlines() if not it.startswith("#")]
def fleet(f, new=None, *options, at=None):
    done = f.write(new, *options, at=at, must=False)
    print("".join(f"    {it}\n" for it in done.stdout.splitlines() if not it.startswith(("Cell 0 is", "Copy each")) and " kept " not in it), end="")
    return done
def fetch(f, at=None, of="london/0"):
    ((at or f.office) / "fleet/directory.toml").write_text(f.get(of, "/v1/directory"))
    print(f"{(at or f.office).name}$ curl .../v1/directory > fleet/directory.toml")
def join(f, line, *options, at=None, must=True, home=None):
    registrar = f.enrol(*OPTIONS, at=at); process = f.others[-1]
    name, done = f.join(registrar, line, *options, must=must, home=home)
    process.kill()
    return name
def listed(f, of="london/0"): return entries(f.in_force(of))
def stores(n, net="127.0.2"): return [f"{net}.{i} london store={n}" for i in (1, 2, 3)]
def retention(home): return config(home)["mailbox"][0]["limits"]["retention_s"]
def config(path): return tomllib.loads((path / "relay.toml").read_text())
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

def record(f): return re.search(r"# fleet.cell.*retention_s = (\d+)", f.get("london/0", "/v1/directory"))[1]
def set_retention(path, to): path.write_text(re.sub(r"retention_s = \d+", f"retention_s = {to}", path.read_text()))
def lowered_and_raised(f):
    f.write(HOSTS + stores(0), *OPTIONS); start_stores(f, 0)
    for it in f.office.glob("fleet/*/relay.toml"): set_retention(it, 3)
    f.up(); fleet(f); f.run("publish", "--wait")
    for it in "london/0", "london/1": set_retention(f.homes[it] / "relay.toml", 600 + CONTROL); f.stop(it); f.up(it)
def replace_a_proxy(f):
    fleet(f, [HOSTS[0], "127.0.1.9 london"] + HOSTS[2:] + stores(0)); f.stop("london/1"); f.run("publish", "--wait"); f.up("london/2"); f.run("publish", "--wait"); time.sleep(4)
    files = mail(f, 8, 8); time.sleep(30); lost = sum(not it[0] for it in collect(f, files))
    return lost, f"london/0 has retention_s = {retention(f.homes['london/0'])}, the new proxy {retention(f.homes['london/2'])}; {lost} of 8 acknowledged messages are gone after 30 s"

def back_to_default(f):
    """A cell had a short retention. Both proxies get the default again, on their hosts. One is replaced. Control: they get 601."""
    lowered_and_raised(f); return replace_a_proxy(f)

def applied_lost(f):
    """The record gets the default again too, and is published. `hosts.applied` is then lost. Control: 601."""
    lowered_and_raised(f); set_retention(f.office / "fleet/directory.toml", 600 + CONTROL); f.run("publish", "--wait"); print("the record has", record(f))
    (f.office / "fleet/hosts.applied").unlink(); fleet(f); f.run("publish", "--wait"); print("the record has", record(f))
    return replace_a_proxy(f)

def undo_limits(f):
    """The retention is raised in the record. Older contents are then published, to undo something else. Control: not."""
    f.write(HOSTS + stores(0), *OPTIONS); f.up(); f.run("publish"); path = f.office / "fleet/directory.toml"; old = path.read_text()
    set_retention(path, 86400); f.run("publish")
    if not CONTROL: path.write_text(path.read_text().split("\n")[0] + "\n" + old.split("\n", 1)[1])
    done = f.run("publish")
    return record(f) == "600" and "Changed" not in done.stdout, f"the record has retention_s = {record(f)}, and publish printed no change"

if __name__ == "__main__":
    main(back_to_default, applied_lost, undo_limits)
