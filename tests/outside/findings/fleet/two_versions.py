"""Each function that takes `f` is a case. The older program is $BEFORE."""
from rig import *
OLD = BEFORE = os.environ.get("BEFORE")
HOSTS = ["127.0.1.1 london", "127.0.1.2 london", "127.0.1.3 new-york", "127.0.1.4 paris"]
THREE = ["127.0.1.1 london", "127.0.1.2 paris", "127.0.1.3 rome"]
def lines(f, at=None): return ((at or f.office) / "hosts").read_text().splitlines()
def fleet(f, new=None, *options, at=None):
    done = f.write(new, *options, at=at, must=False)
    print("".join(f"    {it}\n" for it in done.stdout.splitlines() if not it.startswith(("Cell 0 is", "Copy each")) and " kept " not in it), end="")
    return done
def fetch(f, at=None, of="london/0"):
    ((at or f.office) / "fleet/directory.toml").write_text(f.get(of, "/v1/directory")); print("$ curl .../v1/directory > fleet/directory.toml")
def join(f, line, *options, at=None, must=True, home=None, program=None):
    registrar = f.enrol(*OPTIONS, at=at); process = f.others[-1]
    tool, f.tool = f.tool, program or f.tool
    name, done = f.join(registrar, line, *options, must=must, home=home)
    f.tool = tool; process.kill()
    return name
def listed(f, of="london/0"): return entries(f.in_force(of))
def log(f, name): return (f.root / (name.replace("/", "-") + ".log")).read_text()
def link_up(f, name):
    request = urllib.request.Request(f.url(name) + "/metrics", headers={"authorization": "Bearer " + (f.office / "fleet/metrics.key").read_text().strip()})
    return dict(re.findall(r'(?m)^meshline_link_up\{to="(.*?)"\} (\d)', HTTP.open(request).read().decode()))
def block(a, b):
    nft("table inet cut { chain it { type filter hook input priority 0;\n" + "".join(f"ip saddr {x} ip daddr {y} meta l4proto udp drop\n" for x, y in ((a, b), (b, a))) + "}\n}\n")

def link_never_up(f):
    """A new site's firewall shuts out london from the start. Control: it does so once the link has worked."""
    f.write(THREE, *OPTIONS); f.up(); fleet(f, THREE + ["127.0.1.4 tokyo"]); f.run("publish")
    if not CONTROL: block("127.0.1.1", "127.0.1.4")
    f.up("tokyo/0"); f.run("publish")
    if CONTROL: time.sleep(2); block("127.0.1.1", "127.0.1.4")
    time.sleep(15); seen = {it: link_up(f, it) for it in f.running}; f.run("status", must=False)
    return not any("0" in it.values() for it in seen.values()), f"link_up: {seen}"

def dead_site_after_restart(f):
    """A site is dead. The others restart in turn. Control: they do not."""
    f.write(HOSTS + ["127.0.1.5 rome"], *OPTIONS); f.up(); f.stop("rome/0"); time.sleep(4)
    for it in list(f.running) * (not CONTROL): f.stop(it, how=signal.SIGTERM); f.up(it); time.sleep(2)
    time.sleep(10); seen = {it: link_up(f, it) for it in f.running}; f.run("status", must=False)
    return any(it.get("rome") != "0" for it in seen.values()), f"link_up: {seen}"

def undo_is_lost(f):
    """A denial is undone. The relays' disks go back. `publish` says to use --serial. Control: the disks are from before the denial."""
    f.write(THREE, *OPTIONS); f.up()
    def backup(): [shutil.copytree(home, f"{home}.bak") for home in f.homes.values()]
    if CONTROL: backup()
    f.run("deny", "--user", "alice")
    if not CONTROL: backup()
    f.run("deny", "--undo", "--user", "alice"); f.run("deny", "--user", "eve")
    f.stop(*f.homes)
    for home in f.homes.values(): shutil.rmtree(home); os.rename(f"{home}.bak", home)
    f.up(); f.run("publish", must=False); f.run("publish", "--serial", 10, "--wait"); time.sleep(1)
    verdict = f.call("london", "paris")
    return verdict["event"] != "admitted", f"alice gets {verdict}"

def old_relay_empty_disk(f):
    """Mid-upgrade, the power fails, and a relay that is yet to be upgraded has lost its copy. Control: all are $OLD."""
    f.write(THREE, *OPTIONS); f.programs = {it: OLD for it in (f.addresses if CONTROL else ["rome/0"])}; f.up(); f.run("deny", "--user", "eve")
    f.stop(*f.homes); [it.unlink() for it in f.homes["rome/0"].rglob("directory.toml")]
    f.start(*f.homes)
    def is_up():
        if f.running["rome/0"].poll() is not None: time.sleep(1); f.start("rome/0")
        return all(map(f.is_ready, f.homes))
    up = until(is_up, 40); print(log(f, "rome/0")[-500:])
    return not up, f"ready: { {it: f.is_ready(it) for it in f.homes} }"

def first_relay_old_disk(f):
    """The first relay, which has no seeds, is upgraded, and returns with its first directory, whose other relays have been replaced. Control: all are $OLD."""
    f.write(THREE[:2], *OPTIONS); f.up(); shutil.copytree(f.homes["london/0"], f.root / "bak")
    more = ["127.0.1.3 rome", "127.0.1.4 tokyo"]; f.programs = {it: OLD for it in ["rome/0", "tokyo/0"] + ["london/0"] * CONTROL}
    fleet(f, THREE[:2] + more); f.run("publish"); f.up("rome/0", "tokyo/0"); f.run("publish")
    fleet(f, THREE[:1] + more); f.run("publish"); f.stop("paris/0", "london/0")
    shutil.rmtree(f.homes["london/0"]); os.rename(f.root / "bak", f.homes["london/0"]); f.start("london/0")
    up = until(lambda: f.is_ready("london/0"), 40)
    return not up, f"london/0 is {'' if up else 'not '}ready, with serial {f.in_force('london/0')['serial']} of {f.in_force('rome/0')['serial']}"

def stolen_key(f, how):
    f.write(THREE, *OPTIONS); f.up(); name = join(f, "127.0.1.5 paris"); f.up(name); f.run("publish")
    key, home = listed(f)[name], f.homes[name]
    fleet(f, THREE); f.run("publish", "--wait"); f.stop(name)
    f.run("deny", "--user", "eve", program=BEFORE); fetch(f); print("record:", "fleet.removed" in f.get("london/0", "/v1/directory"))
    if how == "bare" and not CONTROL: (home := f.root / "again").mkdir(); shutil.copy2(f.homes[name] / "relay.key", home)
    back = join(f, "127.0.1.5 paris", must=False, home=home, program=OLD if how == "old" and not CONTROL else None)
    return back and listed(f)[back] == key | {"number": listed(f)[back]["number"]}, f"the removed key of {name} is listed as {back}"
def stolen_key_old_join(f): return stolen_key(f, "old")
def stolen_key_bare(f): return stolen_key(f, "bare")

def shared_hosts(f):
    """We share `hosts`. A host has joined at my colleague's. I take out a line, before I have fetched. Control: I have."""
    f.write(HOSTS, *OPTIONS); f.up(); colleague = f.copy_office("colleague"); f.up(join(f, "127.0.1.5 tokyo", at=colleague))
    if CONTROL: fetch(f)
    done = fleet(f, [it for it in lines(f, colleague) if "paris" not in it])
    return "take out this line" in done.stdout, done.stdout

if __name__ == "__main__":
    main(link_never_up, dead_site_after_restart, undo_is_lost, old_relay_empty_disk, first_relay_old_disk, stolen_key_old_join, stolen_key_bare, shared_hosts)
