"""One fault, and then every report beside what happens to real calls: /readyz, `status`, the metrics, `route`, `trace`, the dashboard,
a real Prometheus's alerts, and the calls' records. The case names the fault. With --control there is none.
"""

from rig.upkeep import *

RELAYS = ["london/0", "london/1", "paris/0", "paris/1", "amsterdam/0"]
LONDON, PARIS = RELAYS[:2], RELAYS[2:4]


def story(folder):
    fleet, wrong, broken = Fleet(folder), [], set()
    for name in RELAYS:
        fleet.add(name)
    fleet.add_cell(0, "london")
    fleet.write()
    fleet.up()
    scrape = {"job_name": "meshline", "static_configs": [{"targets": [f"{fleet.hosts[name][0]}:9400" for name in RELAYS]}]}
    settings = {"global": {"scrape_interval": "2s", "evaluation_interval": "2s"}, "rule_files": [os.path.abspath("deploy/alerts.yml")], "scrape_configs": [scrape]}
    (fleet.folder / "prometheus.yml").write_text(json.dumps(settings))
    spawn(["prometheus", "--config.file=prometheus.yml", "--web.listen-address=127.0.0.1:9090", "--storage.tsdb.path=series"], cwd=folder, stderr=subprocess.DEVNULL)
    spawn([NEW, "dashboard", "--listen", "127.0.0.1:8080"], cwd=folder, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    calls = [fleet.call(f"old-{number}") for number in range(3)]
    time.sleep(1)
    began = time.time()
    time.sleep(11)

    def ask(url):
        with HTTP.open(urllib.request.Request(url, headers={"X-Meshline-Dashboard": "1"})) as answer:
            return json.load(answer)

    def check(is_true, what):
        wrong.extend([] if is_true else [what])

    def drop(these, those):
        broken.update((a, b) for a in these for b in those)
        one, other = ("{ %s }" % ", ".join(fleet.hosts[name][0] for name in names) for names in (these, those))
        nft(f"table inet cut {{ chain it {{ type filter hook input priority 0;\nip saddr {one} ip daddr {other} meta l4proto udp drop\n}}\n}}\n")

    def silence(*names, how):
        broken.update(pair for name in names for other in RELAYS for pair in ((name, other), (other, name)))
        for name in names:
            os.kill(fleet.running[name].pid, how) if how == signal.SIGSTOP else fleet.stop(name, how=how)

    edge = calls[0][0].edge()
    others = [name for name in RELAYS if name != edge]
    {
        "none": lambda: None,
        "crash": lambda: silence(edge, how=signal.SIGKILL),
        "pause": lambda: silence(edge, how=signal.SIGSTOP),
        "drain": lambda: silence(edge, how=signal.SIGTERM),
        "cut-off": lambda: (drop([edge], others), drop(others, [edge])),
        "link": lambda: (drop(LONDON, PARIS), drop(PARIS, LONDON)),
        "one-way": lambda: drop(LONDON, PARIS),
        "site": lambda: silence(*PARIS, how=signal.SIGKILL),
        "most": lambda: silence(*PARIS, "amsterdam/0", how=signal.SIGKILL),
        "store": lambda: fleet.kill("store-0-0"),
        "cell": lambda: fleet.kill(*fleet.stores()),
    }["none" if CONTROL else CASE]()
    time.sleep(15)

    def place(name, there, only=None):
        """Party A of a new call, and the event with which it was admitted."""
        files = fleet.mint(name, (only or "london/").split("/")[0], there)
        for file in files * bool(only):
            credential = json.loads(file.read_text())
            file.write_text(json.dumps(credential | {"edges": [it for it in credential["edges"] if it["name"] == only]}))
        a, b = map(Party, files)
        until(lambda: a.saw("admitted", "refused"), 8)
        return a, b, (a.saw("admitted") or [None])[0]

    status = fleet.run("status", "--json", check=False)
    reported, admits = {it["name"]: it["ready"] for it in json.loads(status.stdout)}, {}
    for name in RELAYS:
        site = name.split("/")[0]
        a, b, admits[name] = place(f"at-{name.replace('/', '-')}", site, name)
        a.kill(), b.kill()
        shown = next(it for it in ask(f"http://127.0.0.1:8080/api/sites/{site}") if it["name"] == name)
        said = {"/readyz": fleet.get(name, "/readyz")[0] == 200, "status": reported[name], "metric": fleet.metrics(name).get("meshline_ready") == 1, "dashboard": shown["state"] == "ready"}
        check(set(said.values()) == {bool(admits[name])}, f"{name} admits calls: {bool(admits[name])}, and is ready by {said}")
    has_cell = CONTROL or CASE != "cell"
    check((status.returncode == 0) == (all(admits.values()) and has_cell), f"`status` exits with {status.returncode}")

    def works(here, there):
        ends = [[name for name in RELAYS if name.startswith(site)] for site in (here, there)]
        return any((a, b) not in broken and (b, a) not in broken for a in ends[0] for b in ends[1])

    for link in ask("http://127.0.0.1:8080/api/links")["links"]:
        is_true = {"up": works(*link["ends"]), "down": not works(*link["ends"]), "unknown": not any(admits.values()) or not works(*link["ends"])}
        check(is_true.get(link["link_status"]), f"the dashboard shows {link['ends']} as {link['link_status']}")

    a, b, admitted = place("new", "paris")
    route = fleet.run("route", "london", "paris", "--json", check=False)
    hops = json.loads(route.stdout)["primary"] or []
    is_home = admitted and admitted["path"][-1] == "paris"
    check((route.returncode == 0) == bool(is_home), f"`route` exits with {route.returncode}, and a call got {admitted}")
    check(all(works(hop["from"], hop["to"]) for hop in hops), f"`route` gives {hops}")
    b.kill()
    for number in range(10):
        a.write(send=f"message {number}")
    is_served = admitted and until(lambda: a.acked() == 10, 20)

    for number, call in enumerate(calls):
        if all(time.time() - party.heard[-1] < 0.2 for party in call):
            legs = json.loads(fleet.run("trace", f"old-{number}", "--json", check=False).stdout)
            edges, used = ([leg["edge"] for leg in legs if leg["stage"] == "admitted"], [party.edge() for party in call])
            check(edges == used, f"`trace` gives the edges {edges}, and the call has {used}")

    time.sleep(5)
    alerts = {(it["labels"]["alertname"], it["labels"]["severity"]) for it in ask("http://127.0.0.1:9090/api/v1/alerts")["data"]["alerts"]}
    # These include alerts that are only pending, as one may be for a while after any failover.
    check(is_served or any(severity == "page" for _, severity in alerts), f"calls are not served, and the alerts are {alerts}")
    if CONTROL or CASE != "store":
        check(bool(alerts) == (not CONTROL and CASE != "none"), f"the alerts are {alerts}")

    gaps = [max(party.gap(began) for party in call) for call in calls]
    for party, _ in calls:
        party.write(hangup=True)
    time.sleep(8)
    for number, gap in enumerate(gaps):
        record = ask(f"http://127.0.0.1:8080/api/records/old-{number}")
        blame = record["blame"] if isinstance(record, dict) else "nothing, since there is none"
        # A gap near 200 ms may be judged either way.
        check(blame in [None] * (gap < 0.3) + ["overlay"] * (gap > 0.1), f"a call with a gap of {gap} s has a record that blames {blame}")
    return wrong, "; ".join(wrong) or f"{sum(map(bool, admits.values()))} relays admit calls, the gaps were {gaps}, and the alerts are {sorted(alerts)}"


main(story)
