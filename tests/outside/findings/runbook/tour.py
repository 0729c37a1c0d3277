"""No case: follows the runbook's procedures one after another on one fleet, under calls, and checks what the parties got.

The fleet has a namespace for each host, a cell with TLS, `enrol` and the minting service. Name the procedures, in order.
With `crashes`, a random relay is killed and started after each step.
"""

import contextlib
import itertools
import json
import os
import random
import re
import shutil
import subprocess
import threading
import time
import urllib.request

from rig.base import HTTP, WORDS, need, say, until
from rig.hosts import Fleet, errors
from rig.upkeep import NEW, Party, main, spawn

SITES, NUMBERS = ("london", "paris", "dublin"), itertools.count()


class Tour:
    def __init__(self, folder):
        self.fleet = fleet = Fleet(folder)
        self.faults, self.mail, self.calls, self.is_over, self.crashes = [], [], [], False, "crashes" in WORDS
        for name in (f"{site}/{n}" for site in SITES for n in range(2)):
            fleet.add(name)
        for node, site in enumerate(SITES):
            fleet.add(f"store-0-{node}", f"{site} store=0")
        fleet.write()
        fleet.up(patience_s=90)
        time.sleep(3)
        self.op("publish", "--wait")
        for name in ("join.key", "minter.key"):
            fleet.run("keygen", "--kind", "shared", name)
        for words in (["enrol", "hosts", "--token-file", "join.key"], ["minter", "--token-file", "minter.key"]):
            spawn([NEW, *words], cwd=folder, stdout=subprocess.DEVNULL, stderr=open(fleet.folder / f"{words[0]}.log", "a"))
        for sites in (SITES[:2], SITES[1:], SITES[::2]):
            self.begin_call(sites)
        for work in (self.chat, self.leave_mail):
            threading.Thread(target=work, daemon=True).start()

    def fault(self, what):
        say("FAULT", what)
        self.faults.append(what)

    def op(self, *words):
        if self.fleet.op(*words).returncode:
            self.fault(f"`{' '.join(map(str, words[:3]))}` failed")

    def mint(self, sites):
        body = json.dumps({side: {"user": f"{side}{next(NUMBERS)}", "site": site} for side, site in zip("ab", sites, strict=True)}).encode()
        token = (self.fleet.folder / "minter.key").read_text().strip()

        def ask():
            with contextlib.suppress(OSError):
                return json.load(HTTP.open(urllib.request.Request("http://127.0.0.1:9402/v1/calls", body, {"Authorization": f"Bearer {token}"}), timeout=5))

        answer = until(ask, 20, "the minting service", step=0.5)
        files = [self.fleet.folder / f"{answer['call']}-{side}.json" for side in "ab"]
        for file, side in zip(files, "ab", strict=True):
            file.write_text(json.dumps(answer[side]))
        return files

    def begin_call(self, sites):
        pair = [Party(file, NEW, True) for file in self.mint(sites)]
        until(lambda: all(it.saw("admitted") for it in pair), 15, "a call")
        for party in pair:
            party.sent = 0
            party.speak()
        self.calls.append(pair)

    def chat(self):
        while not self.is_over:
            for party in itertools.chain(*self.calls):
                party.write(send=str(party.sent))
                party.sent += 1
            time.sleep(0.5)

    def leave_mail(self):
        while not self.is_over:
            a, b = self.mint(random.sample(SITES, 2))
            sender, began = Party(a), time.time()
            for n in range(3):
                sender.write(send=f"message {n}")
            until(lambda it=sender: it.acked() == 3 or errors(it), 20)
            sender.kill()
            if sender.acked() < 3 or time.time() - began > 2:
                say(f"mail: {sender.acked()} acknowledged after {time.time() - began:.1f} s", errors(sender), sender.saw("refused"))
            if sender.acked() == 3:
                self.mail.append(b)
            time.sleep(1.5)

    def check(self, what, since):
        gaps = [party.gap(since) for party in itertools.chain(*self.calls)]
        waiting, self.mail = self.mail, []
        outcomes = [self.fleet.collect(file) for file in waiting]
        say(f"== {what}: gaps {gaps}; mail {[it for it in outcomes if it != (3, [], True)]} of {len(outcomes)}")
        if max(gaps) > 1:
            self.fault(f"{what}: a gap of {max(gaps)} s")
        for count, told, is_settled in outcomes:
            if count < 3 and not told or told and what != "restore":
                self.fault(f"{what}: {count} of 3 messages came, with {told}, settled={is_settled}")
        self.op("status")

    def step(self):
        time.sleep(2.5)
        if self.crashes:
            say("crash of", name := random.choice(self.fleet.relays()))
            self.fleet.kill(name)
            self.fleet.up(name)
            time.sleep(3)

    def each_relay(self, change):
        for name in self.fleet.relays():
            change(name, self.fleet.home(name))
            time.sleep(0.4)
        self.step()

    def set_everywhere(self, key, values):
        self.each_relay(lambda name, _: self.fleet.edit(lambda it: re.sub(rf"(?m)^{key} = \[[^]]*\]", f"{key} = {json.dumps(values)}", it), self.fleet.config(name)))

    def new_key(self, kind):
        file = self.fleet.folder / f"next-{next(NUMBERS)}.key"
        said = self.fleet.run("keygen", "--kind", kind, file).stdout.strip()
        return file.read_text(), (re.findall('"(.*)"', said) or [said])[0]

    def put(self, file, text):
        file.with_suffix(".new").write_text(text)
        file.with_suffix(".new").rename(file)

    def issuer(self):
        (secret, public), fleet = self.new_key("issuer"), self.fleet
        fleet.edit(lambda it: it.replace("\nissuers = [", f'\nissuers = ["{public}", '))
        self.op("publish", "--wait")
        self.step()
        self.put(fleet.out / "issuer.key", secret)
        self.step()
        # In place of the day that the runbook waits.
        time.sleep(5)
        self.check("a new issuer", time.time())
        fleet.edit(lambda it: re.sub(r"(?m)^issuers = \[[^]]*\]", f'issuers = ["{public}"]', it))
        self.op("publish", "--wait")
        self.step()

    def secret(self):
        secret, ice = self.new_key("fleet")
        self.each_relay(lambda _, home: self.put(home / "next.key", secret))
        self.set_everywhere("fleet_secret_files", ["fleet.key", "next.key"])
        self.set_everywhere("fleet_secret_files", ["next.key", "fleet.key"])
        self.put(self.fleet.out / "ice.key", ice)
        time.sleep(60)
        self.each_relay(lambda _, home: self.put(home / "fleet.key", secret))
        self.set_everywhere("fleet_secret_files", ["fleet.key"])
        self.put(self.fleet.out / "fleet.key", secret)
        self.op("publish", "--wait")
        self.step()

    def publisher(self):
        (secret, public), out = self.new_key("publisher"), self.fleet.out
        self.set_everywhere("publishers", [(out / "publisher.pub").read_text().strip(), public])
        self.put(out / "publisher.key", secret)
        self.op("publish", "--wait")
        self.step()
        self.put(out / "publisher.pub", public)
        self.set_everywhere("publishers", [public])

    def admin(self):
        self.put(self.fleet.out / "admin.key", self.new_key("shared")[0])
        self.each_relay(lambda name, home: self.put(home / "admin.key", self.fleet.run("keygen", "--show", "fleet/admin.key", "--token-of", name).stdout))
        self.op("publish", "--wait")

    def rekey(self, name="paris/0"):
        fleet = self.fleet
        fleet.stop(name)
        (fleet.home(name) / "relay.key").unlink()
        self.op("join", "http://10.9.0.250:9401", "--token-file", "join.key", "--replace", "--out", fleet.home(name), fleet.hosts[name][0], "paris")
        fleet.up(name)
        self.step()

    def stolen(self, name="dublin/1"):
        fleet = self.fleet
        fleet.edit(lambda it: re.sub(rf"(?m)^{fleet.hosts[name][0]} .*\n", "", it), fleet.folder / "hosts")
        self.op("fleet", "hosts")
        self.op("publish", "--wait")
        fleet.kill(name)
        del fleet.hosts[name]
        if not until(lambda: all("certificate is revoked" in fleet.log(it) for it in fleet.stores()), 120):
            self.fault("not every store logs the revocation")
        self.step()

    def backup(self):
        self.fleet.stop("store-0-1")
        shutil.copytree(self.fleet.home("store-0-1") / "data", self.fleet.folder / "backup")
        self.fleet.up("store-0-1")

    def empty(self):
        for name in self.fleet.stores():
            self.fleet.kill(name)
            time.sleep(1)
            shutil.rmtree(self.fleet.home(name) / "data")
            self.fleet.up(name, patience_s=90)

    def restore(self):
        fleet = self.fleet
        fleet.stop(*fleet.stores())
        for name in fleet.stores():
            shutil.rmtree(fleet.home(name) / "data")
        shutil.copytree(fleet.folder / "backup", fleet.home("store-0-1") / "data")
        fleet.up(*fleet.stores(), patience_s=90)
        self.op("renew")
        time.sleep(8)

    def together(self):
        """The stores are stopped as by their unit, and a proxy restarts meanwhile."""
        fleet = self.fleet
        for name in fleet.stores():
            fleet.running[name].terminate()
        fleet.stop(*fleet.stores(), "london/0")
        fleet.up("london/0", *fleet.stores(), patience_s=90)
        time.sleep(12)

    def outage(self):
        self.fleet.kill(*self.fleet.stores())
        self.fleet.up(*self.fleet.stores(), patience_s=90)
        time.sleep(12)

    def change_version(self, program, names):
        for name in names:
            self.fleet.stop(name)
            self.fleet.up(name, program=program, patience_s=90)
            time.sleep(5)
        self.fleet.program = program
        self.op("deny", "--wait", "--user", f"nobody{next(NUMBERS)}")

    def back(self):
        self.change_version(need(os.environ.get("V_6A4C57E6"), "it needs $V_6A4C57E6"), self.fleet.relays() + self.fleet.stores())

    def upgrade(self):
        self.change_version(NEW, self.fleet.stores() + self.fleet.relays())

    def cell(self):
        fleet, known = self.fleet, set(self.fleet.hosts)
        fleet.add("london/2"), fleet.add("london/3"), fleet.add_cell(1, "london")
        new = [name for name in fleet.hosts if name not in known]
        fleet.edit(lambda it: it + "".join("%s %s\n" % fleet.hosts[name] for name in new), fleet.folder / "hosts")
        self.op("fleet", "hosts")
        fleet.start(*new[:2])
        fleet.up(*new[2:], patience_s=60)
        self.op("publish", "--wait")
        until(lambda: all(map(fleet.serves, new)), 30, "the new relays")
        self.step()
        fleet.edit(lambda it: re.sub(r"(\[\[cell\]\]\n)", r"\1retiring = true\n", it, count=1))
        self.op("publish", "--wait")
        self.step()

    def drain(self):
        for what in (["--site", "paris"], ["--relay", "london/0"], ["--link", "london", "paris"]):
            self.op("drain", *what)
            time.sleep(12)
            self.op("drain", "--undo", *what)
            self.step()

    def end(self):
        self.is_over = True
        time.sleep(5)
        for a, b in self.calls:
            for sender, receiver in ((a, b), (b, a)):
                got = receiver.got()
                say(f"sent {sender.sent}, acknowledged {sender.acked()}, got {len(got)}", errors(receiver), receiver.saw("ended", "refused"))
                if got != [str(n) for n in range(len(got))] or len(got) < sender.sent:
                    self.fault("a long call's messages are missing, repeated or out of order")


def story(folder):
    tour = Tour(folder)
    for word in (it for it in WORDS if it != "crashes"):
        began = time.time()
        say("--", word)
        getattr(tour, word)()
        tour.check(word, began)
    tour.end()
    return tour.faults, "; ".join(tour.faults) or "every check passed"


main(story)
