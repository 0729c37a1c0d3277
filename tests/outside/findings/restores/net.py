"""The rig, with each host in a network namespace of its own (so with TLS), and optionally each store on a tmpfs. It enters a namespace of its own."""
import os, sys
if not os.environ.get("IN_NET"): os.environ["IN_NET"] = "1"; os.execvp("unshare", ["unshare", "-Urnm", sys.executable, *sys.argv])
from rig.stores import *
import ssl
def sh(c, check=True): return subprocess.run(c, shell=True, check=check, capture_output=True, text=True).stdout
class Net(Fleet):
    def __init__(self, relays=3, store_keys={}, limits={}, tmpfs=None):
        self.folder = Path(tempfile.mkdtemp(prefix="net-"))
        self.relays, self.stores = [f"london-{n}" for n in range(relays)], [f"store-0-{n}" for n in range(3)]
        self.address = {name: f"10.9.0.{n + 1}" for n, name in enumerate(self.relays + self.stores)}
        (self.folder / "hosts").write_text("".join(f"{a} london{' store=0' * (n in self.stores)}\n" for n, a in self.address.items()))
        self.out, self.running, self.parties, self.calls, self.ns = self.folder / "fleet", {}, [], itertools.count(), {}
        self.run("fleet", self.folder / "hosts", "--out", self.out)
        sh("ip link set lo up; ip link add br0 address 02:00:00:00:00:99 type bridge; ip addr add 10.9.0.100/24 dev br0; ip link set br0 up")
        for name in self.address: self.boot(name)
        for name in self.stores:
            self.configure(name, **store_keys)
            if tmpfs:
                d = self.home(name) / "disk"; d.mkdir(); sh(f"mount -t tmpfs -o size={tmpfs}m none {d}"); self.configure(name, data_dir=f'"{d}/data"')
        self.tmpfs = tmpfs
        for name in self.relays:
            if "[[mailbox]]" in self.file(name).read_text(): self.configure(name, **limits)
        self.tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT); self.tls.check_hostname = False; self.tls.verify_mode = ssl.CERT_NONE
        t = self.file(self.stores[0]).read_text(); self.tls.load_cert_chain(*[self.home(self.stores[0]) / re.search(rf'\b{k} = "(.*?)"', t)[1] for k in ("cert", "key")])
    def boot(self, name):
        """A machine that has just been switched on: a new network stack, at the same addresses."""
        a = self.address[name]; n = int(a.split(".")[-1])
        self.ns[name] = p = subprocess.Popen(["unshare", "-n", "sleep", "3000"]); until(lambda: os.readlink(f"/proc/{p.pid}/ns/net") != os.readlink("/proc/self/ns/net"), 5, .002)
        sh(f"ip link add v{n} type veth peer name eth0 address 02:00:00:00:00:{n:02x} netns {p.pid}; ip link set v{n} master br0 up")
        self.inside(name, f"ip link set lo up; ip addr add {a}/24 dev eth0; ip link set eth0 up")
    def power_off(self, *names):
        """The machines fall silent, and all their processes and sockets are gone. Their disks lose nothing."""
        links = [f"v{self.address[it].split('.')[-1]}" for it in names]
        subprocess.run(["ip", "-batch", "-"], input="".join(f"link set {it} nomaster\n" for it in links), text=True, check=True)
        self.kill(*names)
        for name, link in zip(names, links): sh(f"ip link del {link}"); self.ns[name].kill(); self.ns[name].wait()
    def power_on(self, *names):
        for name in names: self.boot(name)
        self.start(*names)
    def data(self, name): return self.home(name) / ("disk/data" if self.tmpfs else "data")
    def inside(self, name, c): return subprocess.run(["nsenter", "-t", str(self.ns[name].pid), "-n", "sh", "-c", c], check=True, capture_output=True)
    def start(self, *names, wrapper=()):
        for name in names: super().start(name, wrapper=["nsenter", "-t", str(self.ns[name].pid), "-n", *wrapper])
    def kill(self, *names):
        super().kill(*names)
        for name in set(names) & set(self.stores): subprocess.run(["flock", "-w", "10", self.data(name) / "lock", "true"], stderr=subprocess.DEVNULL)
    def stop(self, *names):
        for it in names: os.kill(self.running[it].pid, signal.SIGTERM)
        for it in names: self.running[it].wait(60); self.kill(it)
    def cut(self, name, *others):
        of = "ip saddr {%s}" % ",".join(self.address[o] for o in others) if others else "iifname eth0"
        to = "" if others else "chain o { type filter hook output priority 0; oifname eth0 drop; };"
        self.inside(name, f"nft 'table ip cut {{ chain c {{ type filter hook input priority 0; {of} drop; }}; {to} }}'")
    def heal(self, *names):
        for name in names: self.inside(name, "nft flush ruleset")
    def report(self, name):
        with contextlib.suppress(OSError, ValueError), socket.create_connection((self.address[name], 2381), 1) as s, self.tls.wrap_socket(s) as gate:
            return json.loads(gate.makefile().readline())
    def serves(self, name):
        if name in self.stores: return bool((self.report(name) or {}).get("store_status", {}).get("serving"))
        return subprocess.run(["nsenter", "-t", str(self.ns[name].pid), "-n", "curl", "-sf", "-m1", "--noproxy", "*", f"http://{self.address[name]}:9400/readyz"], capture_output=True).returncode == 0 or subprocess.run(["nsenter", "-t", str(self.ns[name].pid), "-n", "curl", "-sf", "-m1", "--noproxy", "*", "http://127.0.0.1:9400/readyz"], capture_output=True).returncode == 0
    def etcd_pid(self, name):
        p = self.running[name].pid
        return next((int(c) for t in Path(f"/proc/{p}/task").iterdir() for c in (t / "children").read_text().split()), None)
    def show(self, n=14, only=""):
        for name in self.stores: say(name, self.report(name), *[it[11:260] if it[0] != "{" else it[:400] for it in self.log(name).splitlines() if re.search(only, it) and re.match(r"\d{4}-.*(WARN|INFO|ERROR)|panic|.*\"(panic|fatal)\"|meshline|error", it)][-n:], sep="\n    ")
    def __exit__(self, *a):
        self.kill(*self.running)
        for p in self.ns.values(): p.kill()
        if self.tmpfs: [sh(f"umount -l {self.home(n)}/disk") for n in self.stores]
        super().__exit__(*a)
