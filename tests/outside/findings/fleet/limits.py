"""Each function that takes `f` is a case."""
from two_operators import *
def stores(n): return [f"127.0.2.{i} london store={n}" for i in (1, 2, 3)]
def retention(home): return tomllib.loads((home / "relay.toml").read_text())["mailbox"][0]["limits"]["retention_s"]
def recorded(f): return int(re.search(r"retention_s = (\d+)", f.get("london/0", "/v1/directory"))[1])
def set_retention(f, value):
    for it in [*f.office.glob("fleet/*/relay.toml"), *(home / "relay.toml" for home in f.homes.values())]:
        it.write_text(re.sub(r"retention_s = \d+", f"retention_s = {value}", it.read_text()))
    for it in ("london/0", "london/1"):
        if it in f.running: f.stop(it); f.up(it)

def limits_after_fetch(f):
    """I raise the retention at the proxies and in their folders, and run `fleet`. A colleague has denied somebody, so I fetch, and run `fleet` again.
    Later I replace a proxy, while no proxy's admin port is in reach, as without --open-admin. Control: no colleague."""
    f.write(HOSTS + stores(0), *OPTIONS); f.up(); colleague = f.copy_office("colleague")
    set_retention(f, 86400); fleet(f)
    if not CONTROL:
        f.run("deny", "--user", "eve", at=colleague); need(f.run("publish", must=False).returncode, "not refused"); fetch(f); fleet(f)
    f.run("publish", "--wait"); value = recorded(f)
    nft("table inet cut { chain it { type filter hook input priority 0;\ntcp dport 9400 reject with tcp reset\n}\n}\n")
    fleet(f, [HOSTS[0], "127.0.1.9 london"] + HOSTS[2:] + stores(0))
    new = retention(f.office / "fleet/london-2")
    return new != 86400, f"the proxies have 86400, the record {value}, and the new proxy {new}"

def replace_lowers(f):
    """A cell had retention_s = 60, and is given 600 again at its proxies and in their folders. A proxy's key is changed. Control: 601."""
    f.write(HOSTS + stores(0), *OPTIONS); set_retention(f, 60); f.up(); fleet(f); f.run("publish")
    set_retention(f, 600 + CONTROL); fleet(f); f.run("publish")
    f.stop("london/1"); (f.homes["london/1"] / "relay.key").unlink(); join(f, "127.0.1.2 london", "--replace", home=f.homes["london/1"])
    now = retention(f.homes["london/1"])
    return now < 600, f"london/1 now has retention_s = {now}, its folder {retention(f.office / 'fleet/london-1')}, and london/0 {retention(f.homes['london/0'])}"

def watch(f, names):
    bad, stop = [], []
    def one(name):
        while not stop:
            if not f.is_ready(name): bad.append((name, time.time()))
            time.sleep(0.1)
    [threading.Thread(target=one, args=[it], daemon=True).start() for it in names]
    return bad, stop

def lease(f, hosts, links, watched, victims):
    f.write(hosts, *OPTIONS)
    f.up()
    if links: f.edit(lambda it: it + "".join(f'\n[[link]]\nbetween = ["{a}", "{b}"]\nmbps = 0\n' for a, b in links)); f.run("publish", "--wait")
    time.sleep(4); bad, stop = watch(f, watched); seen = []
    for how, gap in ((signal.SIGKILL, 0), (signal.SIGTERM, 0), (signal.SIGKILL, 1.5), (signal.SIGSTOP, 3), (signal.SIGSTOP, .8)):
        for victim in victims:
            if how == signal.SIGSTOP: f.running[victim].send_signal(how); time.sleep(gap); f.running[victim].send_signal(signal.SIGCONT)
            else: f.stop(victim, how=how); time.sleep(gap); f.up(victim)
            time.sleep(5); seen.append((how.name, gap, victim, len(bad))); bad.clear()
    return any(it[-1] for it in seen), f"unready samples: {seen}"
def lease_chain(f):
    sites = ["london"] + ["paris"] * 2 + ["rome"] * 2 + ["cairo"] * 3
    return lease(f, [f"127.0.1.{n + 1} {it}" for n, it in enumerate(sites)], [("london", "rome"), ("london", "cairo"), ("paris", "cairo")], ["london/0"], ["rome/0", "rome/1"])
def lease_large(f):
    return lease(f, [f"127.0.1.{n + 1} {it}" for n, it in enumerate(["london"] * 6 + ["paris"] * 7)], [], [f"london/{n}" for n in range(6)], ["paris/0"])
def faults(f, hosts, links, watched, rules):
    f.write([f"127.0.1.{n + 1} {it}" for n, it in enumerate(hosts)], *OPTIONS); f.up()
    if links: f.edit(lambda it: it + "".join(f'\n[[link]]\nbetween = ["{a}", "{b}"]\nmbps = 0\n' for a, b in links)); f.run("publish", "--wait")
    time.sleep(4); bad, stop = watch(f, watched); seen = {}
    for name, lines in rules.items():
        nft("table inet cut { chain it { type filter hook input priority 0;\n" + "".join(f"meta l4proto udp {it} drop\n" for it in lines * (not CONTROL)) + "}\n}\n")
        time.sleep(12); seen[name] = {it: sum(who == it for who, _ in bad) for it, _ in list(bad)}; f.heal(); time.sleep(4); bad.clear()
    return any(seen.values()), f"unready samples, of about 110: {seen}"
def way(a, b): return f"ip saddr 127.0.1.{a} ip daddr 127.0.1.{b}"
def pair(a, b): return [way(a, b), way(b, a)]
def cuts_large(f):
    return faults(f, ["london"] * 6 + ["paris"] * 7, [], [f"london/{n}" for n in range(6)], {
        "leader-last": pair(1, 6), "leader-5": pair(1, 5), "leader>last": [way(1, 6)], "far-leader-half": sum((pair(7, n) for n in (8, 9, 10)), []), "loss30": ["numgen random mod 100 < 30"]})
def cuts_chain(f):
    return faults(f, ["london"] * 3 + ["paris"] * 2 + ["rome"] * 3 + ["cairo"] * 3, [("london", "rome"), ("london", "cairo"), ("paris", "cairo")], [f"london/{n}" for n in range(3)], {
        "leader-last": pair(1, 3), "leader>last": [way(1, 3)], "paris-split": pair(4, 5), "rome-leader-sibling": pair(6, 8), "loss20": ["numgen random mod 100 < 20"]})
if __name__ == "__main__": main(cuts_large, cuts_chain, limits_after_fetch, replace_lowers, lease_chain, lease_large)
