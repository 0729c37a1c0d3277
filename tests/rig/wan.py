"""relays.py's fleet behind wan.c, which adds delay, loss and policers. It needs gcc and /dev/net/tun."""
import itertools, json, mmap, os, re, signal, struct, subprocess, tempfile, time
from . import relays as rig
from .relays import AUDIO, CONTROL, VIDEO, WORDS, Party, SetUp, main, say, until


class Wan(rig.Fleet):
    """`ms(site, site)` is the one-way delay. With `links`, only those pairs of sites are joined."""

    def __init__(self, hosts, *options, ms=lambda a, b: 10, links=None, mbps=1000, edit=None, has_cell=False, access=3, start=True):
        def change(text):
            text = text.replace('address = "127.1.0.', 'address = "10.1.0.')
            if links:
                text = re.sub(r"link_mbps = .*", "link_mbps = 0.0", text)
                text += "".join(f'\n[[link]]\nbetween = ["{a}", "{b}"]\nmbps = {mbps}\n' for a, b in links)
            return edit(text) if edit else text
        self.dir, self.relays, self.calls = tempfile.mkdtemp(), {}, 0
        rig.folders.append(self.dir)
        sites = [host.split()[0] for host in hosts]
        self.n = {f"{site}/{sites[:n].count(site)}": n + 1 for n, site in enumerate(sites)}
        self.ip = {name: f"127.1.0.{n}" for name, n in self.n.items()}
        self.sites, self.ms, self.access, self.ids = list(dict.fromkeys(sites)), ms, access, itertools.count()
        with open(f"{self.dir}/hosts", "w") as file:
            file.writelines(f"10.1.0.{n + 1} {host}{'' if 'at=' in host else ' at=50,0'}\n" for n, host in enumerate(hosts))
            file.writelines(f"127.1.1.{n + 1} {sites[0]} store=0\n" for n in range(3 * has_cell))
        self.run("fleet", "hosts", *options)
        if links or edit:
            text = change(open(f"{self.dir}/fleet/directory.toml").read())
            open(f"{self.dir}/fleet/directory.toml", "w").write(text)
            self.run("fleet", "hosts")
        for name, n in self.n.items():
            path = self.folder(name) + "/relay.toml"
            text = open(path).read().replace("0.0.0.0:7400", f"10.2.0.{n}:7400").replace("127.0.0.1:9400", f"127.1.0.{n}:9400")
            open(path, "w").write(text)
        open(f"{self.dir}/ways", "wb").write(bytes(65536 * 8))
        self.file = open(f"{self.dir}/ways", "r+b")
        self.ways = memoryview(mmap.mmap(self.file.fileno(), 0)).cast("H")
        subprocess.run(["gcc", "-O2", "-w", "-o", f"{self.dir}/wan", os.path.dirname(os.path.abspath(__file__)) + "/wan.c"], check=True)
        subprocess.run("ip tuntap add wan mode tun && ip link set wan txqueuelen 10000 up && ip addr add 10.2.255.1/32 dev wan && ip route add 10.1.0.0/16 dev wan src 10.2.255.1"
                       + "".join(f" && ip addr add 10.2.0.{n}/32 dev wan" for n in self.n.values()), shell=True, check=True)
        rig.children.append(subprocess.Popen([f"{self.dir}/wan", f"{self.dir}/ways"], process_group=0))
        for a, b in itertools.product(self.n, self.n):
            self.set([a], [b], ms=self.between(site(a), site(b)))
        for folder in (self.folder(f"store-0-{n}") for n in range(3 * has_cell)):
            rig.spawn("store", "--config", folder + "/store.toml", stderr=open(folder + "/log", "a"))
        if has_cell:
            until(lambda: all("serving" in open(self.folder(f"store-0-{n}") + "/log").read() for n in range(3)), 60, "the cell")
        if start:
            self.start_all()

    def between(self, a, b):
        return 0 if a == b else self.ms(a, b)

    def set(self, ours, theirs, both=False, **values):
        """Sets `ms`, `loss` (percent) or `kbps` from these relays or parties to those."""
        number = lambda it: self.n[it] if isinstance(it, str) else it.host
        for a, b in itertools.product(map(number, ours), map(number, theirs)):
            for key, value in values.items():
                for x, y in [(a, b), (b, a)][: 1 + both]:
                    self.ways[(x * 256 + y) * 4 + ["ms", "loss", "kbps", "jitter"].index(key)] = value

    def cut(self, ours, theirs, both=True, loss=100):
        self.set(ours, theirs, both, loss=loss)
        return lambda: self.set(ours, theirs, both, loss=0)

    def party(self, file, home, *options, **keys):
        k, credential = next(self.ids) % 199 + 1, json.load(open(file))
        for edge in credential["edges"]:
            edge["address"] = edge["address"].replace("10.1.0.", f"10.1.{k}.")
        json.dump(credential, open(file, "w"))
        start = keys.pop("start", True)
        party = Party(file, *options, start=False, **keys)
        party.host, party.home, party.edges = 55 + k, home, credential["edges"]
        for name in self.n:
            self.set([party], [name], True, ms=self.access + self.between(home, site(name)), loss=0, kbps=0)
        start and party.start()
        return party

    def call(self, a, b, mint=(), options=(), options_b=None, state=False, where=None, start=(True, True), **keys):
        """With `where`, it is a call for whose two lists of edges that is true."""
        for _ in range(2000):
            files = self.mint(a, b, *mint)
            if not where or where(*(json.load(open(file))["edges"] for file in files)):
                break
        pair = [self.party(file, home, *opts, *["--state", file + ".state"] * state, start=go, **keys)
                for file, home, opts, go in zip(files, (a, b), (options, options if options_b is None else options_b), start)]
        pair[0].other, pair[1].other = pair[1], pair[0]
        pair[0].call = pair[1].call = self.last_call
        return pair


def site(name):
    return name.split("/")[0]


def answer(pair, seconds=12):
    """`admitted`, a refusal's reason, or `nothing`."""
    until(lambda: all(it.got("admitted") for it in pair) or any(it.got("refused") for it in pair), seconds)
    refusals = [event["reason"] for it in pair for event in it.got("refused")]
    return refusals[0] if refusals else "admitted" if all(it.got("admitted") for it in pair) else "nothing"
