"""What the cases share: a fleet with one cell, and parties that are `meshline connect` or the page package under Node."""

import contextlib
import itertools
import json
import os
import re
import socket
import subprocess
import threading
from pathlib import Path

from rig import stores
from rig.base import BEGAN, PROGRAM, need, scratch_folder

OLD = os.environ.get("V_6A4C57E6")


class Cell(stores.Fleet):
    """With `tls`, the stores have addresses beyond loopback (in this namespace), so `meshline fleet` gives the cell certificates."""

    def __init__(self, relays=2, sites=("london",), store_keys=(), limits=(), tls=False, maker=None, store_sites=None):
        self.folder = Path(scratch_folder())
        self.relays, self.stores = [f"{site}-{n}" for site in sites for n in range(relays)], [f"store-0-{n}" for n in range(3)]
        self.address = {name: f"{10 if tls and name in self.stores else 127}.9.0.{n + 1}" for n, name in enumerate(self.relays + self.stores)}
        for name in self.stores * tls:
            subprocess.run(["ip", "address", "add", f"{self.address[name]}/32", "dev", "lo"], check=True)
        self.lines = {name: self.line(name) for name in self.relays}
        self.lines |= {name: f"{self.address[name]} {site} store=0\n" for name, site in zip(self.stores, itertools.cycle(store_sites or sites[:1]))}
        self.out, self.running, self.parties, self.calls, self.tls = self.folder / "fleet", {}, [], itertools.count(), tls
        self.apply(maker)
        for name in self.stores:
            self.configure(name, **dict(store_keys))
        for name in self.proxies():
            self.configure(name, **dict(limits))

    def line(self, name):
        ip = self.address[name]
        return f"{ip} {name.split('-')[0]}" + (f" tcp=8443 web=ws://{ip}:8443\n" if ip.startswith("127") else "\n")

    def apply(self, program=None):
        (self.folder / "hosts").write_text("".join(self.lines.values()))
        said = self.run("fleet", self.folder / "hosts", "--out", self.out, program=program)
        for name in self.lines:  # All hosts share this machine.
            if self.file(name).exists():
                self.file(name).write_text(self.file(name).read_text().replace('"0.0.0.0:', f'"{self.address[name]}:'))
        return said

    def run(self, *words, program=None):
        done = subprocess.run([program or PROGRAM, *map(str, words)], capture_output=True, text=True, cwd=self.folder)
        need(done.returncode == 0, f"meshline {words[0]}: {done.stdout} {done.stderr}")
        return done.stdout + done.stderr

    def proxies(self):
        return [name for name in self.relays if "[[mailbox]]" in self.file(name).read_text()]

    def serves(self, name):
        if self.tls and name in self.stores:
            return self.gate(name).get("store_status", {}).get("serving")
        return super().serves(name)

    def gate(self, name):
        import ssl
        home, context = self.home(name), ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        files = dict(re.findall(r'(?m)^(ca|cert|key) = "(.*)"', self.file(name).read_text()))
        context.load_verify_locations(home / files["ca"]), context.load_cert_chain(home / files["cert"], home / files["key"])
        with contextlib.suppress(OSError, ValueError), socket.create_connection((self.address[name], 2381), 1) as plain:
            with context.wrap_socket(plain, server_hostname=self.address[name]) as gate:
                return json.loads(gate.makefile().readline())
        return {}

    def call(self, *flags, sites=("london", "london")):
        number = next(self.calls)
        files = [self.folder / f"call{number}{side}.json" for side in "ab"]
        self.run("mint", "--directory", self.out / "directory.toml", "--from", sites[0], "--to", sites[1], *flags, *files)
        return files

    def page(self, credential, state=False, package="clients/js"):
        party = Page(credential, state, package)
        self.parties.append(party)
        return party

    def party(self, kind, credential, *flags, state=False):
        return self.page(credential, state) if kind == "page" else self.join(credential, *flags, state=state)

    def census(self, name=None):
        """How many ledgers, fragments and shelves have keys. It only reads."""
        name = name or next(it for it in self.stores if it in self.running)
        mail = self.keys(name)
        return {"ledgers": sum(len(it) == 10 for it in mail), "fragments": sum(len(it) > 10 for it in mail), "shelves": len(self.keys(name, b"s"))}


class Page(stores.Party):
    def __init__(self, credential, state, package):
        command = ["node", "tests/rig/page.mjs", os.path.abspath(package), credential, *[f"{credential}.storage"] * state]
        self.process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
        self.events, self.reader = [], threading.Thread(target=self.read, daemon=True)
        self.reader.start()


def story(party):
    def short(it):
        return {key: value[:24] if key == "body" else round(value - BEGAN, 1) if key == "at" else value for key, value in it.items()}
    return json.dumps([short(it) for it in party.events if it["event"] not in ("route", "rate")][-14:])


def side_by_side(jobs):
    results = [None] * len(jobs)

    def work(place, job):
        try:
            results[place] = job()
        except Exception as error:
            results[place] = f"failed: {error!r}"

    threads = [threading.Thread(target=work, args=it, daemon=True) for it in enumerate(jobs)]
    [it.start() for it in threads], [it.join() for it in threads]
    return results
