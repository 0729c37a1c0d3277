"""A small fleet on loopback, of the real programs, and parties that are `meshline connect`. Only the standard library."""

import base64, contextlib, itertools, json, os, random, re, shutil, signal, socket, subprocess, sys, tempfile, threading, time, traceback
import urllib.request
from pathlib import Path

from . import base
from .base import *

PORTS = itertools.count(20000 + os.getpid() % 40 * 250, 2)


def until(test, patience_s, step=0.05):
    return base.until(test, patience_s, step=step)


class Fleet:
    def __init__(self, relays=2, stores=3, store_keys={}, limits={}, sites=("london",)):
        """Each site has so many `relays`. The stores are at the `sites` in turn."""
        self.folder = Path(tempfile.mkdtemp(prefix="meshline-gate-"))
        self.network = f"127.{random.randrange(100, 200)}.{random.randrange(256)}"
        self.relays, self.stores = [f"{site}-{n}" for site in sites for n in range(relays)], [f"store-0-{n}" for n in range(stores)]
        self.address = {name: f"{self.network}.{n + 1}" for n, name in enumerate(self.relays + self.stores)}
        lines = [f"{self.address[name]} {name.split('-')[0]}\n" for name in self.relays]
        lines += [f"{self.address[name]} {site} store=0\n" for name, site in zip(self.stores, itertools.cycle(sites))]
        (self.folder / "hosts").write_text("".join(lines))
        self.out, self.running, self.parties, self.calls = self.folder / "fleet", {}, [], itertools.count()
        self.run("fleet", self.folder / "hosts", "--out", self.out)
        for name in self.stores:
            self.configure(name, **store_keys)
        for name in self.relays:
            if "[[mailbox]]" in self.file(name).read_text():
                self.configure(name, **limits)

    def run(self, *words):
        return subprocess.run([PROGRAM, *map(str, words)], check=True, capture_output=True, text=True).stdout

    def home(self, name):
        return self.out / name

    def file(self, name):
        return self.home(name) / ("store.toml" if name in self.stores else "relay.toml")

    def configure(self, name, **keys):
        text = self.file(name).read_text()
        for key, value in keys.items():
            text, count = re.subn(rf"(?m)^{key} = .*", f"{key} = {value}", text)
            text = text if count else f"{key} = {value}\n{text}"
        self.file(name).write_text(text)

    def log(self, name):
        return (self.folder / f"{name}.log").read_text(errors="replace")

    def start(self, *names, wrapper=(), program=None):
        for name in names:
            with open(self.folder / f"{name}.log", "a") as log:
                command = [*wrapper, program or PROGRAM, self.file(name).stem, "--config", self.file(name)]
                self.running[name] = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, process_group=0)

    def signal(self, name, how):
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self.running[name].pid, how)

    def kill(self, *names):
        names = [name for name in names if name in self.running]
        for name in names:
            self.signal(name, signal.SIGKILL)
        for name in names:
            self.running.pop(name).wait()
        for name in set(names) & set(self.stores):
            subprocess.run(["flock", "-w", "10", self.home(name) / "data/lock", "true"], stderr=subprocess.DEVNULL)

    def mark(self, name):
        """The present end of a log, for `logs`."""
        return len(self.log(name))

    def logs(self, name, pattern, since=0, patience_s=0):
        return until(lambda: re.search(pattern, self.log(name)[since:]), patience_s, 0.002)

    def data(self, name):
        return self.home(name) / "data"

    def holders(self, body):
        """The stores that have this fragment in any of their files."""
        files = lambda name: (file for file in self.data(name).rglob("*") if file.is_file())
        return [name for name in self.stores if any(body in file.read_bytes() for file in files(name))]

    def report(self, name):
        return gate_report(self.address[name])

    def serves(self, name):
        return node_serves(self.address[name], name in self.stores)

    def serving(self, names=None, patience_s=60):
        return until(lambda: all(map(self.serves, names or self.address)), patience_s, 0.2)

    def leader(self):
        leaders = lambda: [name for name in self.stores if (it := self.report(name)) and it["store_status"]["leader"]]
        return need(until(leaders, 15), "the cell has no leader")[0]

    def start_all(self):
        self.start(*self.address)
        need(self.serving(), "the fleet did not start")
        time.sleep(2.1)  # So that calls begin after the cell's history.

    def etcd(self, name, path, **request):
        """Asks one etcd node, through its JSON gateway."""
        url = f"http://{self.address[name]}:2379/v3/{path}"
        return json.load(urllib.request.urlopen(url, json.dumps(request).encode(), timeout=5))

    def keys(self, name, prefix=b"m"):
        """What one node's database holds. It only reads."""
        first, end = (base64.b64encode(key).decode() for key in (prefix, prefix[:-1] + bytes([prefix[-1] + 1])))
        found = self.etcd(name, "kv/range", key=first, range_end=end, serializable=True).get("kvs", [])
        return {base64.b64decode(it["key"]): base64.b64decode(it.get("value", "")) for it in found}

    def index(self, name):
        return int(self.etcd(name, "maintenance/status")["raftIndex"])

    def mint(self, *flags, site="london"):
        number = next(self.calls)
        files = [self.folder / f"call{number}{side}.json" for side in "ab"]
        self.run("mint", "--directory", self.out / "directory.toml", "--from", site, "--to", site, *flags, *files)
        return files

    def renew(self):
        """What the operator does when the cell may have lost mail."""
        return self.run("renew", "--directory", self.out / "directory.toml", "--wait")

    def join(self, credential, *flags, state=False):
        party = Party(credential, [*flags, *["--state", f"{credential}.state"] * state])
        self.parties.append(party)
        return party

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for party in self.parties:
            party.kill()
        self.kill(*self.running)
        if os.environ.get("KEEP"):
            say("kept", self.folder)
        else:
            shutil.rmtree(self.folder, ignore_errors=True)


class Party:
    def __init__(self, credential, flags):
        port = 20000 + (next(PORTS) - 20000) % 12000
        command = [PROGRAM, "connect", credential, "--audio-in", str(port), "--audio-out", str(port + 1), *flags]
        self.process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
        self.events, self.reader = [], threading.Thread(target=self.read, daemon=True)
        self.reader.start()

    def read(self):
        for line in self.process.stdout:
            if line.endswith("\n") and (event := json.loads(line))["event"] != "quality":
                self.events.append(event | {"at": time.time()})

    def write(self, **what):
        with contextlib.suppress(OSError, ValueError):
            self.process.stdin.write(json.dumps(what) + "\n")
            self.process.stdin.flush()

    def send(self, bodies):
        for body in bodies:
            self.write(send=body)

    def saw(self, kind):
        return [event for event in list(self.events) if event["event"] == kind]

    def told(self, kind="acked"):
        return max((event["seq"] for event in self.saw(kind)), default=0)

    def got(self):
        return [event["body"] for event in self.saw("control")]

    def errors(self):
        return [event["message"] for event in self.saw("error")]

    def is_running(self):
        return self.process.poll() is None

    def hang_up(self, patience_s=30):
        """Returns the `ended` event, if it comes."""
        self.write(hangup=True)
        return self.ended(patience_s)

    def ended(self, patience_s):
        return (until(lambda: self.saw("ended"), patience_s) or [None])[0]

    def kill(self):
        self.process.kill()
        self.process.wait()
        self.reader.join(2)
        with contextlib.suppress(OSError):
            self.process.stdin.close()


def other_calls(fleet, name, entries):
    """Calls whose senders have state files, so that each message takes a write. A proxy makes only 50 entries a second, so `fill` adds the rest."""
    goal, senders, receivers = fleet.index(name) + entries, [], []
    for _ in range(20):
        a, b = fleet.mint()
        senders.append(fleet.join(a, state=True)), receivers.append(fleet.join(b))
    sent, deadline = [0] * len(senders), time.time() + 20
    while fleet.index(name) < goal and time.time() < deadline:
        for n, sender in enumerate(senders):
            if sent[n] - sender.told() < 50:
                sender.send(["chat"] * 50)
                sent[n] += 50
        time.sleep(0.3)
    for party in senders + receivers:
        party.kill()
    fill(fleet, name, max(0, goal - fleet.index(name)))


def leave_mail(fleet, site="london"):
    """A sender has three messages acknowledged, and hangs up. Returns them, and the receiver's credential."""
    a, b = fleet.mint(site=site)
    sender, bodies = fleet.join(a), [f"message {n}" for n in (1, 2, 3)]
    sender.send(bodies)
    need(until(lambda: sender.told() == 3, 20) and sender.hang_up(), "the messages were not acknowledged")
    return bodies, b


def collect(fleet, bodies, credential, patience_s=15):
    """The receiver joins, and hangs up. Returns how many messages it got, its errors, and whether it ended settled."""
    receiver = fleet.join(credential)
    until(lambda: receiver.got() == bodies, patience_s)
    ended = receiver.hang_up(15) if receiver.got() == bodies or all(map(fleet.serves, fleet.stores)) else None
    return len(receiver.got()), receiver.errors(), bool(ended and ended["settled"])


def main(cases):
    play(lambda: named_case(cases)())


def fill(fleet, name, entries):
    """Stands in for other calls' traffic, which takes minutes: writes the key `q`, which the stores write themselves and nobody reads."""
    import http.client
    def work(count):
        link = http.client.HTTPConnection(fleet.address[name], 2379, timeout=20)
        for _ in range(count):
            link.request("POST", "/v3/kv/put", b'{"key":"cQ=="}')
            link.getresponse().read()
    threads = [threading.Thread(target=work, args=(entries // 24 + 1,)) for _ in range(24)]
    [it.start() for it in threads], [it.join() for it in threads]


def flip(fleet, name, pattern, offset):
    with open(fleet.data(name) / "member/snap/db", "r+b", buffering=0) as file:
        for found in list(re.finditer(re.escape(pattern), file.read())):
            os.pwrite(file.fileno(), bytes([pattern[offset] ^ 1]), found.start() + offset)
