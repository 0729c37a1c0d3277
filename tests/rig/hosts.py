"""tests/rig/upkeep's fleet with a network namespace for each host, so that `meshline fleet` gives its cell TLS.
"""
import itertools
import json
import os
import socket
import ssl
import subprocess
import urllib.request

from rig import upkeep
from rig.base import HTTP, say, start_process, until
from rig.upkeep import NEW, Party

NAMES = (f"call-{n}" for n in itertools.count())


def sh(script):
    subprocess.run(["sh", "-ec", script], check=True)


class Fleet(upkeep.Fleet):
    def __init__(self, folder, program=NEW):
        super().__init__(folder, program, ["--open-admin"])
        self.network, self.spaces = "10.9.0", {}
        sh("ip link add lan type bridge; ip address add 10.9.0.250/24 dev lan; ip link set lan up")

    def add(self, name, line=None):
        super().add(name, line)
        pid, n = start_process(["unshare", "--net", "sleep", "3000"]).pid, self.last
        until(lambda: os.readlink(f"/proc/{pid}/ns/net") != os.readlink("/proc/self/ns/net"), 5, "a namespace")
        self.spaces[name] = ["nsenter", "-t", str(pid), "-n"]
        sh(f"""ip link add h{n} type veth peer name eth0 netns {pid}; ip link set h{n} master lan up
            nsenter -t {pid} -n sh -ec 'ip link set lo up; ip address add 10.9.0.{n}/24 dev eth0; ip link set eth0 up'""")

    def start(self, *names, program=None):
        for name in names:
            file, run = self.config(name), self.folder / "run" / name
            run.mkdir(parents=True, exist_ok=True)
            with open(self.folder / f"{file.parent.name}.log", "a") as log:
                command = [*self.spaces[name], program or self.program, file.stem, "--config", file]
                self.running[name] = start_process(command, stdout=log, stderr=log, env=os.environ | {"RUNTIME_DIRECTORY": str(run)})

    def drop(self, name, match, hook="input"):
        def nft(script):
            subprocess.run([*self.spaces[name], "nft", "-f", "-"], input=script, text=True, check=True)
        nft(f"table inet cut{hook} {{ chain it {{ type filter hook {hook} priority 0;\n{match} drop\n}}\n}}\n")
        return lambda: nft(f"delete table inet cut{hook}\n")

    def report(self, name):
        home, cell = self.out / name, name.split("-")[1]
        try:
            link = socket.create_connection((self.hosts[name][0], 2381), 1)
            if "allow_plaintext" not in self.config(name).read_text():
                context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
                context.load_verify_locations(home / f"cell-{cell}-ca.pem")
                context.load_cert_chain(home / f"cell-{cell}.pem", home / f"cell-{cell}.key")
                link = context.wrap_socket(link, server_hostname=self.hosts[name][0])
            with link:
                return json.loads(link.makefile().readline())
        except (OSError, ValueError):
            return {}

    def serves(self, name):
        if name.startswith("store"):
            return bool(self.report(name).get("store_status", {}).get("serving"))
        return super().serves(name)

    def metrics(self, name):
        token = (self.out / "metrics.key").read_text().strip()
        ask = urllib.request.Request(f"http://{self.hosts[name][0]}:9400/metrics", headers={"Authorization": f"Bearer {token}"})
        lines = HTTP.open(ask, timeout=3).read().decode().splitlines()
        return {key: float(value) for key, value in (it.rsplit(" ", 1) for it in lines if it[0] != "#")}

    def op(self, *words, program=None):
        done = self.run(*words, program=program, check=False)
        say(f"$ meshline {' '.join(map(str, words[:8]))} [exit {done.returncode}]\n   ", done.said[:1500].replace("\n", "\n    "))
        return done

    def prometheus(self):
        """Starts Prometheus with deploy/alerts.yml. Returns a function that gives the alerts' states."""
        job = {"job_name": "meshline", "bearer_token_file": str(self.out / "metrics.key"),
               "static_configs": [{"targets": [f"{self.hosts[it][0]}:9400" for it in self.relays()]}]}
        config = {"global": {"scrape_interval": "5s", "evaluation_interval": "5s"},
                  "rule_files": [os.path.abspath("deploy/alerts.yml")], "scrape_configs": [job]}
        (self.folder / "prometheus.yml").write_text(json.dumps(config))
        start_process(["prometheus", "--config.file=prometheus.yml", "--storage.tsdb.path=tsdb", "--web.listen-address=127.0.0.1:9090"],
                      cwd=self.folder, stderr=subprocess.DEVNULL)

        def alerts():
            found = json.load(HTTP.open("http://127.0.0.1:9090/api/v1/alerts"))["data"]["alerts"]
            return sorted({(it["labels"]["alertname"], it["state"]) for it in found})
        return alerts

    def leave_mail(self, program=None, patience_s=15):
        a, b = self.mint(next(NAMES), program=program)
        sender = Party(a, program or self.program)
        for n in range(3):
            sender.write(send=f"message {n}")
        until(lambda: sender.acked() == 3 or errors(sender), patience_s)
        sender.kill()
        return sender.acked(), errors(sender), b

    def collect(self, file, program=None, patience_s=10):
        receiver = Party(file, program or self.program)
        until(lambda: len(receiver.got()) >= 3, patience_s)
        ended = receiver.hang_up(patience_s)
        receiver.kill()
        return len(receiver.got()), errors(receiver), ended and ended["settled"]


def errors(party):
    return sorted({it["message"] for it in party.saw("error")})


def usual(folder, program=NEW, cell=True, relays=("london/0", "london/1", "paris/0")):
    fleet = Fleet(folder, program)
    for name in relays:
        fleet.add(name)
    if cell:
        fleet.add_cell(0, "london")
    fleet.write()
    return fleet
