"""The commands that change a fleet, with two operators, two versions, and runs that fail. Each function that takes `f` is a case."""
from rig import operators as rig
from rig.operators import *

HOSTS = ["127.0.1.1 london", "127.0.1.2 new-york", "127.0.1.3 my-basement at=48.9,2.3"]

def lines(f, at=None): return [it for it in ((at or f.office) / "hosts").read_text().splitlines() if not it.startswith("#")]
def fleet(f, new=None, *options, at=None):
    done = f.write(new, *options, at=at, must=False)
    print("".join(f"    {it}\n" for it in done.stdout.splitlines() if not it.startswith(("Cell 0 is", "Copy each")) and " kept " not in it), end="")
    return done
def fetch(f, at=None):
    ((at or f.office) / "fleet/directory.toml").write_text(f.get("london/0", "/v1/directory"))
    print(f"{(at or f.office).name}$ curl .../v1/directory > fleet/directory.toml")
def join(f, line, *options, at=None, must=True):
    name, done = f.join(f.enrol(*options, at=at), line, must=must)
    f.others[-1].kill()
    return name
def grown(f):
    f.write(HOSTS, *OPTIONS); f.up()
    name = join(f, "127.0.1.4 paris", *OPTIONS)
    f.up(name); f.run("publish", "--wait")
    return name
def listed(f): return entries(f.in_force("london/0"))
def config(path): return tomllib.loads((path / "relay.toml").read_text())

def site_move(f):
    """A joined host's line gets another site. Control: a site that is new, and so has a higher id."""
    grown(f)
    site = "lyon" if CONTROL else "london"
    done = fleet(f, [it.replace(" paris ", f" {site} ") for it in lines(f)])
    return done.returncode != 0, f"meshline fleet exits {done.returncode}"

def address_move(f):
    """A joined host's line gets another address; a colleague denies somebody first; the runbook's fetch and second run."""
    grown(f)
    colleague = f.copy_office("colleague")
    fleet(f, [it.replace("127.0.1.4:", "127.0.1.44:") for it in lines(f)])
    if not CONTROL:
        f.run("deny", "--user", "mallory", at=colleague)
        need(f.run("publish", must=False).returncode, "not refused")
        fetch(f)
        need(fleet(f).returncode == 0, "refused")
    f.run("publish", "--wait")
    fleet(f)
    now = [it["address"] for it in listed(f).values()]
    return "127.0.1.44:7400" not in now, f"hosts says 127.0.1.44, and the fleet has {now}"

def stores(n, net): return [f"127.0.{net}.{i} london store={n}" for i in (1, 2, 3)]

def cell_added_later(f):
    """Two relays are added, the publish is refused, and the second run also has a cell's lines."""
    f.write(HOSTS, *OPTIONS); f.up()
    colleague, more = f.copy_office("colleague"), ["127.0.1.5 london", "127.0.1.6 london"]
    if not CONTROL: fleet(f, HOSTS + more)
    f.run("deny", "--user", "mallory", at=colleague)
    need(f.run("publish", must=False).returncode, "not refused")
    fetch(f)
    need(fleet(f, HOSTS + more + stores(1, 2), *OPTIONS).returncode == 0, "refused")
    return cell_works(f, 1)

def cell_works(f, id):
    cell = next(it for it in f.file()["cell"] if it["id"] == id)
    has = {p: [m["cell"] for m in config(f.office / "fleet" / p.replace("/", "-")).get("mailbox", [])] for p in cell["proxies"]}
    for n in range(3):
        f.spawn("store", "--config", f.office / f"fleet/store-{id}-{n}/store.toml", stdout=subprocess.DEVNULL, stderr=open(f.root / f"store{n}.log", "a"))
    need(until(lambda: all("serving" in (f.root / f"store{n}.log").read_text() for n in range(3)), 40), "no stores: " + (f.root / "store0.log").read_text()[-400:])
    f.run("publish", "--wait")
    f.start(*cell["proxies"])
    ready = until(lambda: all(map(f.is_ready, cell["proxies"])), 10)
    if not ready: print((f.root / (cell["proxies"][0].replace("/", "-") + ".log")).read_text()[-500:])
    f.run("publish", must=False)
    f.run("mint", "--from", "london", "--to", "new-york", "a.json", "b.json")
    a = f.party("a.json"); a.stdin.write('{"send":"hello"}\n'); a.stdin.flush()
    acked = until(lambda: any(it["event"] == "acked" for it in a.events), 12)
    for p in f.others:
        if "store" in p.args: p.terminate()
    time.sleep(1)
    return not acked, f"cell {id}'s proxies have mailboxes for {has}; ready: {bool(ready)}; a new call's message was {'' if acked else 'NOT '}acked"

def cell_renumbered(f):
    """Two operators each add cell 1. The second is told to use another number, and does."""
    f.write(HOSTS, *OPTIONS); f.up()
    colleague, more = f.copy_office("colleague"), ["127.0.1.5 london", "127.0.1.6 london"]
    if not CONTROL: fleet(f, HOSTS + more + stores(1, 2))
    fleet(f, HOSTS + ["127.0.1.7 new-york", "127.0.1.8 new-york"] + [it.replace("london", "new-york") for it in stores(1, 3)], *OPTIONS, at=colleague)
    f.run("publish", at=colleague)
    need(f.run("publish", must=False).returncode, "not refused")
    fetch(f)
    if not CONTROL: fleet(f)
    need(fleet(f, HOSTS + more + stores(2, 2), *OPTIONS).returncode == 0, "refused")
    return cell_works(f, 2)

def applied_lost(f):
    """hosts.applied is lost, and hosts has the line of a relay that was removed in the directory."""
    f.write(HOSTS + ["127.0.1.4 paris"], *OPTIONS); f.up()
    colleague = f.copy_office("colleague")
    f.write(HOSTS, at=colleague); f.stop("paris/0"); f.run("publish", at=colleague); fetch(f)
    if not CONTROL: (f.office / "fleet/hosts.applied").unlink(missing_ok=True)
    if fleet(f).returncode: return False, "refused"
    f.run("publish")
    back = [n for n, it in listed(f).items() if it["address"].startswith("127.0.1.4:")]
    return back, f"the removed host is listed as {back}"

def join_old_record(f):
    """A colleague publishes a longer retention, and --turn. A host joins through an older folder."""
    f.write(HOSTS + stores(0, 2), *OPTIONS); f.up("london/0", "new-york/0", "my-basement/0")
    colleague = f.copy_office("colleague")
    f.edit(lambda t: t.replace("retention_s = 600", "retention_s = 86400"), at=colleague)
    f.run("publish", at=colleague)
    if CONTROL: fetch(f)
    name = join(f, "127.0.1.5 london")
    recorded = re.search(r"retention_s = (\d+)", f.get("london/0", "/v1/directory"))[1]
    got = re.search(r"retention_s = (\d+)", (f.homes[name] / "relay.toml").read_text())
    print((f.root / "enrol.log").read_text()); print(f.in_force("london/0")["cell"])
    return not got or got[1] != recorded, f"the fleet records retention_s = {recorded}; the new proxy {name} has {got and got[1]}"

def failed_cell(f):
    """The run that adds a cell fails once, for want of publisher.key, and is run again."""
    f.write(HOSTS, *OPTIONS)
    key, new = f.office / "fleet/publisher.key", HOSTS + ["127.0.1.5 london", "127.0.1.6 london"] + stores(1, 2)
    if not CONTROL:
        key.rename(f.root / "safe"); need(fleet(f, new, *OPTIONS).returncode, "did not fail"); (f.root / "safe").rename(key)
    done = fleet(f, new, *OPTIONS)
    return done.returncode, f"the second run exits {done.returncode}"

def undo_draft(f):
    """A line is taken out by mistake, and put back before anything is published."""
    grown(f); before = lines(f)
    if not CONTROL: fleet(f, before[:-1])
    done = fleet(f, before)
    return done.returncode, f"exit {done.returncode}"

def reload_moves(f):
    f.write(HOSTS, *OPTIONS); f.up()
    f.run("deny", "--user", "a")
    home = f.homes["london/0"]; c = home / "relay.toml"
    def move(a, b):
        c.write_text(c.read_text().replace(f'"{a}/directory.toml"', f'"{b}/directory.toml"')); time.sleep(3)
        p = home / b / "directory.toml"
        print(b, p.exists() and p.read_text()[:32], f.in_force("london/0")["serial"], [l for l in f.run("status", must=False, quiet=True).stdout.splitlines() if "london/0" in l])
        return p.exists() and f"serial={f.in_force('london/0')['serial']} " in p.read_text()
    (home / "s2").mkdir(); r = [move("state", "s2")]
    f.run("deny", "--user", "b"); r += [move("s2", "state")]; move("state", "s3"); (home / "s3").mkdir(); r += [move("s3", "s3")]
    return not all(r), str(r)

def killed_at(f, n, *words, at=None):
    """Runs a command, and kills it as it begins its nth rename. Returns whether it got that far."""
    done = subprocess.run(["strace", "-f", "-o", "/dev/null", "-e", "trace=rename,renameat,renameat2", "-e", f"inject=rename,renameat,renameat2:signal=KILL:when={n}", rig.PROGRAM, *words], cwd=at or f.office, capture_output=True)
    return done.returncode not in (0, 1, 2)

def killed_cell(f):
    """The run that adds a cell is killed at each of its renames in turn, and run again."""
    f.write(HOSTS, *OPTIONS); bad = []
    for n in range(1, 40):
        at = f.copy_office(f"try{n}")
        (at / "hosts").write_text("\n".join(HOSTS + ["127.0.1.5 london", "127.0.1.6 london"] + stores(1, 2)))
        if not killed_at(f, 999 if CONTROL else n, "fleet", "hosts", *OPTIONS, at=at): break
        done = f.run("fleet", "hosts", *OPTIONS, at=at, must=False, quiet=True)
        if done.returncode: bad.append(n); why = done.stdout.splitlines()[0]
    return bad, f"of {n - 1} points, the second run is refused after {bad}" + (why if bad else "")

def killed_first(f):
    bad = []
    for n in range(1, 60):
        at = f.root / f"try{n}"; at.mkdir()
        (at / "hosts").write_text("\n".join(HOSTS + ["127.0.1.5 london"] + stores(0, 2)))
        if not killed_at(f, n, "fleet", "hosts", *OPTIONS, at=at): break
        done = f.run("fleet", "hosts", *OPTIONS, at=at, must=False, quiet=True)
        if done.returncode: bad.append((n, done.stdout.splitlines()[0])); continue
        for name in entries(f.file(at)):
            (at / "fleet" / name.replace("/", "-") / "state").mkdir()
            c = f.run("relay", "--check", "--config", at / "fleet" / name.replace("/", "-") / "relay.toml", must=False, quiet=True)
            if c.returncode: bad.append((n, name, c.stdout[:200]))
    return bad, f"{n} {bad}"

def killed_publish(f):
    """Removals and denials are killed at each rename; then a denial; then the same command."""
    hosts = HOSTS + [f"127.0.1.{i} paris" for i in range(10, 17)]
    f.write(hosts, *OPTIONS); f.up(); bad = []
    for n in range(1, 8):
        gone = hosts.pop(); f.write(hosts)
        k = killed_at(f, n, "publish")
        k2 = killed_at(f, 1 + n % 4, "deny", "--user", f"k{n}")
        a = f.run("deny", "--user", f"u{n}", must=False); b = f.run("publish", must=False, quiet=True)
        d = f.in_force("london/0")
        ok = not any(it["address"].startswith(gone.split()[0] + ":") for it in entries(d).values()) and digest(f"u{n}") in f.get("london/0", "/v1/directory")
        print(n, k, k2, a.returncode, b.returncode, ok, b.stdout[-200:])
        if a.returncode or b.returncode or not ok: bad.append(n)
    return bad, str(bad)

def moved_marks(f):
    """A reload moves a proxy's `directory`, and the old folder is then deleted."""
    f.write(HOSTS + ["127.0.1.5 london"] + stores(0, 2), *OPTIONS)
    for n in range(3):
        f.spawn("store", "--config", f.office / f"fleet/store-0-{n}/store.toml", stdout=subprocess.DEVNULL, stderr=open(f.root / f"store{n}.log", "a"))
    need(until(lambda: all("serving" in (f.root / f"store{n}.log").read_text() for n in range(3)), 40), "no stores")
    f.up()
    def send():
        f.run("mint", "--from", "london", "--to", "new-york", "a.json", "b.json", quiet=True)
        a = f.party("a.json"); a.stdin.write('{"send":"hello"}\n'); a.stdin.flush()
        r = until(lambda: any(it["event"] == "acked" for it in a.events), 12); time.sleep(2); a.kill()
        print("acked", r, [(str(p.relative_to(f.root)), p.read_bytes()[:90]) for p in sorted(f.root.glob("london-*/*/*.mark"))]); return r
    send()
    homes = [f.homes["london/0"], f.homes["london/1"]]
    for home in homes:
        c = home / "relay.toml"; (home / "s2").mkdir(); c.write_text(c.read_text().replace("state/directory", "s2/directory"))
    time.sleep(3); send()
    for home in homes: shutil.rmtree(home / "state")
    r = [send(), send()]; f.run("status", must=False)
    print((f.root / "london-0.log").read_text()[-900:])
    for p in f.others: p.terminate()
    time.sleep(1)
    return not all(r), str(r)

def join_old_options(f):
    """A colleague turns TURN on for new relays, and publishes. A host joins through an older folder."""
    f.write(HOSTS, *OPTIONS); f.up(); colleague = f.copy_office("colleague")
    fleet(f, None, "--turn", "--relay-mbps", "100", at=colleague); f.run("publish", at=colleague)
    shutil.copy(colleague / "fleet/turn.secret", f.office / "fleet")
    if CONTROL: fetch(f)
    name = join(f, "127.0.1.5 london")
    got = ("turn" in config(f.homes[name]), listed(f)[name]["mbps"])
    return got != (True, 100), f"the fleet records turn = true and 100 Mbit/s; the new relay has {got}"

def edit_undone(f):
    """A change of hosts is thought better of in directory.toml, which is published. Later an unrelated run."""
    f.write([HOSTS[0] + " mbps=100"] + HOSTS[1:], *OPTIONS); f.up()
    hosts = [HOSTS[0] + " mbps=900"] + HOSTS[1:]
    fleet(f, hosts)
    if CONTROL: f.run("publish")
    f.edit(lambda t: t.replace("mbps = 900", "mbps = 100")); f.run("publish")
    fleet(f, hosts + ["127.0.1.9 london"]); f.run("publish")
    now = listed(f)["london/0"]["mbps"]
    return now != 100, f"london/0 has {now}"

def option_dropped(f):
    """--relay-mbps is lowered; a colleague publishes first; the runbook's fetch and `meshline fleet hosts`."""
    f.write(HOSTS, "--relay-mbps", "1000", *OPTIONS); f.up(); colleague = f.copy_office("colleague")
    fleet(f, None, "--relay-mbps", "200", "--link-mbps", "100")
    if not CONTROL:
        f.run("deny", "--user", "x", at=colleague); need(f.run("publish", must=False).returncode, "not refused"); fetch(f); fleet(f)
    f.run("publish")
    now = listed(f)["london/0"]["mbps"]
    return now != 200, f"relays have {now}, links {f.in_force('london/0')['link_mbps']}"

def removal_after_edit(f):
    """A site's position is edited in the directory. Then each site in turn loses its only relay."""
    hosts = [f"127.0.1.{i + 1} {c}" for i, c in enumerate(CITIES[:4])]
    f.write(hosts, *OPTIONS); bad = []
    if not CONTROL: f.edit(lambda t: re.sub(r"mbps = 1000.0\n", "mbps = 100.0\n", t.replace("link_mbps = 1000.0", "link_mbps = 1000"), count=1))
    for n in range(1, len(hosts)):
        at = f.copy_office(f"try{n}")
        done = fleet(f, hosts[:n] + hosts[n + 1:], at=at)
        if done.returncode: bad.append(hosts[n])
    return bad, f"refused: {bad}"

def removal_after_neighbours(f):
    hosts = [f"127.0.1.{i + 1} {c}" for i, c in enumerate(CITIES[:4])]
    f.write(hosts, *OPTIONS)
    if not CONTROL: f.edit(lambda t: re.sub(r"neighbours = .*\n(spread = .*\n)?", 'neighbours = ["tokyo", "paris", "new-york"]\nspread = 4\n', t, count=1))
    need(fleet(f).returncode == 0, "bad edit")
    r = [fleet(f, hosts[:n]).returncode for n in (3, 2, 1)]
    return any(r), str(r)

def stolen_file_proxy(f):
    f.write(HOSTS, *OPTIONS); f.up(); fleet(f, HOSTS[1:])
    f.edit(lambda t: t.replace("one_file = true", "one_file = true\nretiring = true")); f.run("publish")
    f.edit(lambda t: t[:t.index("[[cell]]")]); a = fleet(f); b = f.run("publish", "--wait", must=False)
    return a.returncode or b.returncode or "london/0" in entries(f.in_force("new-york/0")), ""

def join_refused_but_listed(f):
    """A colleague has added a cell with TLS, which has one proxy. The operator has fetched the directory, but lacks the cell's authority."""
    f.write(HOSTS, *OPTIONS); f.up(); colleague = f.copy_office("colleague")
    fleet(f, HOSTS + ["127.0.1.5 london"] + [f"192.0.2.{i} london store=1" for i in (1, 2, 3)], *OPTIONS, at=colleague); f.run("publish", at=colleague); fetch(f)
    name = join(f, "127.0.1.6 london", at=colleague if CONTROL else None, must=False)
    d = f.in_force("london/0"); has = [n for n, it in entries(d).items() if it["address"].startswith("127.0.1.6")]
    return has and not name, f"join gave {name}; the fleet lists it as {has}, cells {d['cell']}"

def join_draft_cell(f):
    """A cell with one proxy waits unpublished in the operator's file, and a host joins at its site."""
    f.write(HOSTS, *OPTIONS); f.up()
    fleet(f, HOSTS + ["127.0.1.5 london"] + stores(1, 2), *OPTIONS)
    if CONTROL: f.run("publish")
    name = join(f, "127.0.1.6 london", *OPTIONS); f.run("publish")
    proxies = f.in_force("london/0")["cell"][-1]["proxies"]; has = [it["cell"] for it in config(f.homes[name]).get("mailbox", [])]
    return name in proxies and not has, f"cell 1 has the proxies {proxies}; {name} has mailboxes for {has}"

def comment(f):
    f.write(HOSTS, *OPTIONS); f.up()
    note = "# key = rotated on Monday\n" if CONTROL else "# fleet.key = rotated on Monday\n"
    f.edit(lambda t: t + "\n" + note); f.run("publish")
    f.edit(lambda t: t.replace(note, "")); f.run("publish")
    done = fleet(f)
    f.edit(lambda t: t.replace(note, "") + "\n"); done = fleet(f); f.run("publish"); done = fleet(f)
    return done.returncode, ""

def odd_joins(f):
    f.write(HOSTS, *OPTIONS); f.up(); r = f.enrol(); bad = []
    for n, w in enumerate(["x mbps=inf", "x mbps=0.00001", "x lanes=0", "x lanes=255", "x at=NaN,1", 'x web="a', "x tcp=0", "zürich", "London", "london at=1,1", "x private=127.0.1.1", "x mbps=1e300", "x mbps=0.3333333", "store-0", "x web="]):
        name, done = f.join(r, f"127.0.3.{n + 1} {w}", must=False)
        has = any(it["address"] == f"127.0.3.{n + 1}:7400" for it in listed(f).values())
        again = f.write(None, must=False)
        if has != bool(name) or again.returncode or "Changed" in again.stdout: bad.append((w, name, has, again.stdout[-300:]))
    return bad or "panic" in (f.root / "enrol.log").read_text(), str(bad)

def racing_joins(f):
    f.write(HOSTS, *OPTIONS); f.up(); colleague = f.copy_office("colleague"); rs = [f.enrol(), f.enrol(at=colleague)]; got = {}
    def go(n): got[n] = f.join(rs[n % 2], f"127.0.3.{n + 1} {['paris', 'tokyo', 'oslo'][n % 3]}", must=False)
    ts = [threading.Thread(target=go, args=(n,)) for n in range(18)] + [threading.Thread(target=lambda: [f.run("deny", "--user", f"u{n}", must=False, at=colleague) for n in range(2)])]
    [t.start() for t in ts]; [t.join() for t in ts]; now = listed(f)
    bad = [(n, name) for n, (name, done) in got.items() if done.returncode or now.get(name, {}).get("address") != f"127.0.3.{n + 1}:7400" or config(f.homes[name])["name"] != name]
    for at in (f.office, colleague):
        fetch(f, at); done = f.write(None, at=at, must=False)
        if done.returncode or "Changed" in done.stdout: bad.append(done.stdout[-400:])
    return bad, f"{len(now)} {bad}"

main(*[v for k, v in list(globals().items()) if callable(v) and getattr(v, "__module__", "") == "__main__" and v.__code__.co_varnames[:1] == ("f",) and v.__code__.co_argcount == 1])
