"""What these cases add to the rig: a fleet with open admin ports beyond loopback, and the operator's habits."""
import hashlib
import itertools
import re
import subprocess
import tomllib

from rig import upkeep
from rig.base import need, say, start_process, until
from rig.upkeep import NEW, Party

NAMES = (f"call-{n}" for n in itertools.count())
SIX = [f"{site}/{n}" for site in ("london", "paris", "amsterdam") for n in (0, 1)]


def digest(name):
    return hashlib.sha256(name.encode()).hexdigest()[:16]


def errors(party):
    return sorted({it["message"] for it in party.saw("error")})


class Fleet(upkeep.Fleet):
    def __init__(self, folder, names=SIX, cell=True, program=NEW, is_open=False):
        super().__init__(folder, program, ("--open-admin",) * is_open)
        if is_open:
            self.network = "10.77.0"
            for n in range(1, 30):
                subprocess.run(["ip", "address", "add", f"10.77.0.{n}/32", "dev", "lo"], check=True)
        for name in names:
            self.add(name)
        if cell:
            self.add_cell(0, "london")
        self.marks = {}
        self.apply(*self.flags)

    def op(self, *words, program=None, check=True):
        done = self.run(*words, program=program, check=False)
        shown = done.said[:1200].replace("\n", "\n    ")
        say(f"$ meshline {' '.join(map(str, words[:8]))} [exit {done.returncode}]\n   ", shown)
        need(not check or not done.returncode, f"`{words[0]}` failed")
        return done

    def apply(self, *flags, **options):
        path = self.folder / "hosts"
        first = [line for line in path.read_text().splitlines(True)[:1] if line.startswith("#")] if path.exists() else []
        path.write_text("".join(first + [f"{address} {line}\n" for address, line in self.hosts.values()]))
        return self.op("fleet", "hosts", *flags, **options)

    def home(self, name):
        """The hosts share one namespace, so each listens at its own address."""
        home = super().home(name)
        for file in (home / "relay.toml", home / "store.toml"):
            if file.exists() and '"0.0.0.0:' in file.read_text():
                self.edit(lambda text: text.replace('"0.0.0.0:', f'"{self.hosts[name][0]}:'), file)
        return home

    def start(self, *names, program=None):
        for name in names:
            self.marks[name] = len(self.log(name)) if name in self.marks else 0
        super().start(*names, program=program)

    def serves(self, name):
        if name.startswith("store") and self.network.startswith("10."):
            return bool(re.search(r"\bserving\b", self.log(name)[self.marks[name]:]))
        return super().serves(name)

    def service(self, *words, program=None):
        with open(self.folder / f"{words[0]}.log", "a") as log:
            return start_process([program or self.program, *words], cwd=self.folder, stdout=log, stderr=log)

    def enrol(self, program=None):
        if not (self.folder / "join.key").exists():
            self.run("keygen", "--kind", "shared", "join.key")
        return self.service("enrol", "hosts", "--token-file", "join.key", "--listen", "127.0.0.1:9401", program=program)

    def in_force(self, name):
        return tomllib.loads(self.get(name, "/v1/directory?any")[1])

    def keygen(self, kind, file):
        said = self.op("keygen", "--kind", kind, file).stdout
        return (re.findall(r"[\w-]{43}", said) or [None])[0]

    def leave_mail(self, *flags, here="london", there="paris", patience_s=15):
        """Returns how many of three messages were acknowledged, the sender's errors, and the receiver's credential."""
        a, b = self.mint(next(NAMES), here, there, *flags)
        sender = Party(a, self.program)
        for n in range(3):
            sender.write(send=f"message {n}")
        until(lambda: sender.acked() == 3 or errors(sender), patience_s)
        sender.kill()
        return sender.acked(), errors(sender), b

    def collect(self, file, patience_s=10, state=False):
        receiver = Party(file, self.program, state)
        until(lambda: len(receiver.got()) >= 3, patience_s)
        ended = receiver.hang_up(patience_s)
        receiver.kill()
        return len(receiver.got()), errors(receiver), ended and ended["settled"]

    def verdict(self, user, site="london", call=None):
        parties = [Party(it, self.program) for it in self.mint(call or next(NAMES), site, site, "--users", user, "bob")]
        seen = until(lambda: parties[0].saw("admitted", "refused"), 8)
        for party in parties:
            party.kill()
        return seen and seen[0].get("reason", "admitted") or "no answer"
