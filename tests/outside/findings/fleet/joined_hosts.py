"""The commands that change a fleet. See each case."""
import rig
from rig import *
OLD, NEW = os.environ.get("BEFORE"), rig.PROGRAM
HOSTS = ["127.0.1.1 london", "127.0.1.2 new-york", "127.0.1.3 my-basement at=48.9,2.3"]

def use(program): rig.PROGRAM = program
def lines(f, at=None): return ((at or f.office) / "hosts").read_text().splitlines()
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
def join_first(f):
    """857a11e removed a stolen relay. After the upgrade another host joins, then `fleet` runs; later the old line comes back. With --fleet-first, `fleet` also runs before the join. Control: this version removes it."""
    use(OLD); victim = grown(f); key, line = listed(f)[victim]["exchange_key"], lines(f)[-1]
    CONTROL and use(NEW)
    f.write(lines(f)[:-1]); f.stop(victim); f.run("publish", "--wait"); use(NEW)
    for name in list(f.running): f.stop(name, how=signal.SIGTERM); f.up(name)
    if "--fleet-first" in sys.argv: fleet(f); f.run("publish")
    f.up(join(f, "127.0.1.5 tokyo", *OPTIONS)); fleet(f); f.run("publish")
    print(re.findall("# fleet.removed.*", f.get("london/0", "/v1/directory")))
    fleet(f, lines(f) + [line]); f.run("publish", must=False)
    back = [n for n, it in listed(f).items() if it["exchange_key"] == key]
    return back, f"the stolen key is listed as {back}"
def moves(f):
    """A joined host moves twice, and back; joins again; and is removed."""
    name = grown(f); key = listed(f)[name]["exchange_key"]; at, seen = "127.0.1.4:", []
    for to, publish in [("127.0.1.44:", 1), ("127.0.1.45:", 0), ("127.0.1.46:", 1), ("127.0.1.4:", 1)]:
        code = fleet(f, [it.replace(at, to) for it in lines(f)]).returncode; at = to
        if publish: seen.append((code, f.run("publish", must=False).returncode, [it["address"] for it in listed(f).values() if it["exchange_key"] == key] == [to + "7400"]))
    fleet(f, HOSTS); f.run("publish", must=False)
    return set(seen) != {(0, 0, True)} or len(listed(f)) != 3, f"{seen} {list(listed(f))}"
def joins_then_line(f):
    """A fleet of 857a11e that began by joins is upgraded; a host joins; a line is added."""
    use(OLD); r = f.enrol(*OPTIONS); names = []
    for n, site in enumerate(["london", "paris", "tokyo"]): names.append(f.join(r, f"127.0.1.{n+1} {site}")[0]); f.up(names[-1])
    f.others[-1].kill(); use(NEW)
    for name in list(f.running): f.stop(name, how=signal.SIGTERM); f.up(name)
    CONTROL or f.up(join(f, "127.0.1.5 london", *OPTIONS))
    return fleet(f, lines(f) + ["127.0.1.9 new-york"]).returncode, "a new line"
def refit(f):
    """Relays that are added again, with a cell under TLS, still pass --check."""
    f.write(HOSTS, *OPTIONS, "--turn"); f.up(); more = ["127.0.1.5 london", "127.0.1.6 london"]
    fleet(f, HOSTS + more); fetch(f); fleet(f, HOSTS + more + [f"192.0.2.{i} london store=1" for i in (1, 2, 3)]); fetch(f); fleet(f)
    f.install("london/1"); return f.run("relay", "--config", f.homes["london/1"] / "relay.toml", "--check", must=False).returncode, str(config(f.homes["london/1"])["mailbox"])
main(join_first, moves, joins_then_line, refit)
