"""Real relays, stores and `meshline connect` parties on loopback, in a network namespace of their own."""
import atexit, base64, contextlib, itertools, json, os, re, selectors, shutil, signal, socket, struct, subprocess, sys, tempfile, threading, time, traceback, urllib.request

from .base import *

LABEL = struct.Struct("!IId")  # Sending party, number, time.
parties, ports = [], itertools.count(20000)
selector, began, lock = selectors.DefaultSelector(), time.time(), threading.Lock()


def main(story):
    def with_media():
        for work in (speak, listen):
            threading.Thread(target=work, daemon=True).start()
        return story()

    play(with_media)


def together(work, items):
    """The results of `work` for all `items`, each in a thread."""
    from concurrent.futures import ThreadPoolExecutor
    with ThreadPoolExecutor(len(items)) as pool:
        return list(pool.map(work, items))


OLD = os.environ.get("BEFORE")


def spawn(*args, program=None, **options):
    return start_process([program or MESHLINE, *args], **options)


class Clock:
    """One host's clocks, as its processes see them through clock.c. The kernel's receive timestamps follow them."""
    library = None

    def __init__(self, wall_s=0):
        folders.append(folder := tempfile.mkdtemp())
        if not Clock.library:
            Clock.library = folder + "/clock.so"
            subprocess.run(["cc", "-O2", "-shared", "-fPIC", os.path.dirname(os.path.abspath(__file__)) + "/clock.c", "-o", Clock.library, "-ldl"], check=True)
        self.file, self.wall, self.monotonic = open(folder + "/offsets", "w+b", 0), 0, 0
        self.step(wall_s)
        self.env = os.environ | {"LD_PRELOAD": Clock.library, "CLOCK_OFFSETS": folder + "/offsets"}
        need(abs(float(subprocess.check_output(["date", "+%s.%N"], env=self.env)) - time.time() - wall_s) < 5, "the clock did not move")

    def step(self, wall_s, monotonic_s=0):
        self.wall, self.monotonic = self.wall + int(wall_s * 1e9), self.monotonic + int(monotonic_s * 1e9)
        os.pwrite(self.file.fileno(), struct.pack("qq", self.wall, self.monotonic), 0)


class Fleet:
    """`hosts` are lines of `meshline fleet`, without their addresses."""

    def __init__(self, hosts=("london", "london", "paris", "paris"), *options, cell=False, start=True, settings=None):
        self.dir, self.running, self.calls, self.env = tempfile.mkdtemp(), {}, itertools.count(1), {}
        folders.append(self.dir)
        sites = [host.split()[0] for host in hosts]
        self.ip = {f"{site}/{sites[:n].count(site)}": f"127.1.0.{n + 1}" for n, site in enumerate(sites)}
        self.relays, self.stores = list(self.ip), [f"store-0-{n}" for n in range(3 * cell)]
        self.ip |= {name: f"127.1.1.{n + 1}" for n, name in enumerate(self.stores)}
        with open(f"{self.dir}/hosts", "w") as file:
            file.writelines(f"{ip} {host.format(ip=ip)}\n" for ip, host in zip(self.ip.values(), [*hosts] + [f"{sites[0]} store=0"] * 3))
        self.run("fleet", "hosts", *options)
        for name in self.ip:
            text = open(self.config(name)).read()
            for key, value in (settings or {}).items():
                text = re.sub(rf"(?m)^{key} = .*", f"{key} = {value}", text)
            open(self.config(name), "w").write(text)
        if start:
            self.up()

    def run(self, *args):
        return subprocess.run([MESHLINE, *map(str, args)], cwd=self.dir, check=True, capture_output=True, text=True, env=self.env.get(args[0])).stdout

    def folder(self, name):
        return f"{self.dir}/fleet/{name.replace('/', '-')}"

    def config(self, name):
        return self.folder(name) + ("/store.toml" if name in self.stores else "/relay.toml")

    def log(self, name):
        return f"{self.dir}/{name.replace('/', '-')}.log"

    def start(self, *names):
        for name in names:
            self.running[name] = spawn("store" if name in self.stores else "relay", "--config", self.config(name), stderr=open(self.log(name), "a"), env=self.env.get(name), program=self.env.get("program"))

    def up(self):
        self.start(*[name for name in self.ip if name not in self.running])
        until(self.is_ready, 90, "the fleet")
        time.sleep(3)

    def signal(self, how, *names):
        for name in names:
            os.killpg(self.running[name].pid, how)

    def kill(self, *names):
        self.signal(signal.SIGKILL, *names)
        for name in names:
            self.running.pop(name).wait()

    def get(self, name, path):
        return admin_page(self.ip[name], path)

    def gate(self, name):
        return gate_report(self.ip[name])

    def serves(self, name):
        return node_serves(self.ip[name], name in self.stores)

    def leader(self):
        return until(lambda: next((name for name in self.stores if (self.gate(name) or {}).get("store_status", {}).get("leader")), None), 20, "a leader")

    def is_ready(self):
        return all(map(self.serves, list(self.running)))

    def cut(self, some, others, both=True):
        one, two = ("{ %s }" % ", ".join(self.ip[name] for name in names) for names in (some, others))
        return drop(*[f"ip saddr {one} ip daddr {two}", f"ip saddr {two} ip daddr {one}"][: 1 + both])

    def mint(self, *options, sites=("london", "paris")):
        number = next(self.calls)
        files = [f"{self.dir}/{number}{party}.json" for party in "ab"]
        self.run("mint", "--from", sites[0], "--to", sites[1], *options, *files)
        return files

    def mint_again(self, file, **changes):
        """Signs a credential's token again with some claims changed, as a backend does."""
        decode, encode = lambda text: base64.urlsafe_b64decode(text + "=="), lambda raw: base64.urlsafe_b64encode(raw).decode().rstrip("=")
        credential = json.load(open(file))
        head, claims, _ = credential["token"].split(".")
        signed = head + "." + encode(json.dumps(json.loads(decode(claims)) | changes).encode())
        open(file + ".der", "wb").write(bytes.fromhex("302e020100300506032b657004220420") + decode(open(self.dir + "/fleet/issuer.key").read().strip()))
        open(file + ".in", "w").write(signed)
        signature = subprocess.check_output(["openssl", "pkeyutl", "-sign", "-rawin", "-keyform", "DER", "-inkey", file + ".der", "-in", file + ".in"])
        json.dump(credential | {"token": signed + "." + encode(signature)}, open(file, "w"))

    def call(self, *options, sites=("london", "paris"), **keys):
        pair = [Party(file, **keys) for file in self.mint(*options, sites=sites)]
        until(lambda: all(party.saw("admitted") for party in pair), 20, "a call to be admitted")
        return pair


class Party:
    """One incarnation. If it `talks`, it sends 50 packets of audio a second."""

    def __init__(self, credential, *options, state=False, talks=False, env=None, program=None):
        self.credential, self.name, self.talks, self.inlet = credential, os.path.basename(credential)[:-5], talks, next(ports)
        self.events, self.heard, self.sent, self.outlet = [], [], 0, socket.socket(type=socket.SOCK_DGRAM)
        self.outlet.bind(("127.0.0.1", next(ports)))
        selector.register(self.outlet, selectors.EVENT_READ, self)
        if "pages" in WORDS:
            package = os.environ["OLD_JS"] if program else os.environ.get("JS", os.getcwd() + "/clients/js")
            self.process = spawn(os.path.dirname(os.path.abspath(__file__)) + "/page.mjs", package, credential, *[credential + ".state"] * state, program="node", env=env, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        else:
          self.process = spawn("connect", credential, "--audio-in", self.inlet, "--audio-out", self.outlet.getsockname()[1], *options,
                             *["--state", credential + ".state"] * state, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, env=env, program=program)
        with lock:
            self.id = len(parties)
            parties.append(self)
        threading.Thread(target=self.read, daemon=True).start()

    def read(self):
        for line in self.process.stdout:
            self.events.append({**json.loads(line), "at": time.time()})
        self.talks = False

    def tell(self, **order):
        with contextlib.suppress(OSError):
            self.process.stdin.write(json.dumps(order).encode() + b"\n"), self.process.stdin.flush()

    def say(self, *bodies):
        for body in bodies:
            self.tell(send=body)

    def kill(self):
        self.process.kill(), self.process.wait()

    def pause(self):
        self.process.send_signal(signal.SIGSTOP)

    def wake(self):
        self.process.send_signal(signal.SIGCONT)

    def port(self):
        """The UDP port from which it reaches its edges."""
        inodes = set()
        for fd in os.listdir(f"/proc/{self.process.pid}/fd"):
            with contextlib.suppress(OSError):
                inodes.add(os.readlink(f"/proc/{self.process.pid}/fd/{fd}"))
        rows = [line.split() for line in open("/proc/net/udp")][1:]
        return next((int(row[1][9:], 16) for row in rows if f"socket:[{row[9]}]" in inodes and row[1].startswith("00000000")), None)

    def cut(self):
        port = until(self.port, 5, "its socket")
        return drop(f"udp sport {port}", f"udp dport {port}")

    def saw(self, *kinds, since=0):
        return [event for event in self.events if event["event"] in kinds and event["at"] >= since]

    def last(self, kind):
        return max((event["seq"] for event in self.saw(kind)), default=0)

    def got(self):
        return [event["body"] for event in self.saw("control")]

    def errors(self):
        return [event["message"] for event in self.saw("error")]

    def ended(self, seconds=0):
        until(lambda: self.saw("ended"), seconds)
        return next(({key: event[key] for key in ("reason", "settled")} for event in self.saw("ended")), None)

    def hang_up(self, seconds=75):
        self.tell(hangup=True)
        return self.ended(seconds)

    def edge(self):
        return self.saw("admitted", "route")[-1]["edge"]

    def hears(self, since, till=float("inf")):
        return sum(since <= at < till for at, *_ in self.heard)

    def gap(self, since):
        """The longest silence since then, in seconds."""
        times = [since] + [at for at, *_ in self.heard if at > since] + [time.time()]
        return round(max(b - a for a, b in zip(times, times[1:])), 2)


class Page(Party):
    """A web page in Chromium, by tests/outside/page.mjs."""

    def __init__(self, credential):
        self.credential, self.name, self.events = credential, os.path.basename(credential)[:-5], []
        self.process = subprocess.Popen(["node", "tests/outside/page.mjs", "connect", credential], stdin=subprocess.PIPE, stdout=subprocess.PIPE, process_group=0)
        children.append(self.process)
        threading.Thread(target=self.read, daemon=True).start()
        until(lambda: self.saw("joined", "ended"), 90, "a browser")
        atexit.register(self.close)

    def close(self):
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self.saw("browser")[0]["pid"], signal.SIGKILL)


def speak():
    mouth, due = socket.socket(type=socket.SOCK_DGRAM), time.time()
    while True:
        for party in parties:
            if party.talks:
                party.sent += 1
                mouth.sendto(LABEL.pack(party.id, party.sent, time.time()).ljust(100), ("127.0.0.1", party.inlet))
        due = max(due + 0.02, time.time() - 0.04)
        time.sleep(max(due - time.time(), 0))


def listen():
    while True:
        for key, _ in selector.select(0.05):
            key.data.heard.append((time.time(), *LABEL.unpack_from(key.fileobj.recv(2048))))


def brief(party):
    """Its events, with runs of one kind shortened."""
    out = []
    for kind, run in itertools.groupby(party.events, lambda it: it["event"]):
        run = list(run)
        shown = {key: run[-1][key] for key in ("reason", "settled", "seq", "message", "sent") if key in run[-1]}
        out.append(f"{kind}{'*%d' % len(run) if len(run) > 1 else ''}{list(shown.values()) or ''}@{run[-1]['at'] - party.events[0]['at']:.1f}")
    return " ".join(it for it in out if not it.startswith(("quality", "rate", "route")))[-900:]
