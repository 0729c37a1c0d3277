"""Commands that say something untrue, or do not name the cause."""
import os
import time

from byhand import CONTROL, Turn, edit, host, main, meshline, ready, relay, sh, start, until, write

THREE = "127.0.0.1 london\n127.0.0.2 paris\n127.0.0.3 dublin\n"


def fleet(*options, hosts=THREE):
    write("hosts", hosts)
    return meshline("fleet", "hosts", *options, must=True)[1]


def check():
    code, said = meshline("relay", "--check", "--config", "fleet/london-0/relay.toml")
    return code, said.split("╭")[0]


def with_tls(name, change):
    fleet(hosts="127.0.0.1 london tcp=443 web=wss://london-0.example.com\n")
    key = "-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes"
    sh(f"""cd fleet/london-0; exec 2>/dev/null; openssl req -x509 {key} -keyout ca.key -out ca.pem -subj /CN=ca
        openssl req -x509 {key} -CA ca.pem -CAkey ca.key -keyout privkey.pem -out own.pem -subj /CN=relay; cat own.pem ca.pem > fullchain.pem""")
    assert check()[0] == 0
    if not CONTROL:
        change("fleet/london-0/" + name)
    return check()


def key_file():
    code, said = with_tls("privkey.pem", os.remove)
    return bool(code) and "privkey.pem" not in said, f"without privkey.pem: {said}"


def pem_bom():
    code, said = with_tls("fullchain.pem", lambda path: write(path, b"\xef\xbb\xbf" + open(path, "rb").read()))
    return bool(code) and "KeyMismatch" in said, f"the right key, and a BOM in fullchain.pem: {said}"


def one_peer():
    fleet("--turn")
    edit("fleet/london-0/relay.toml", "allow_peers = []", 'allow_peers = ["10.0.0.1/32"]' if CONTROL else 'allow_peers = ["10.0.0.1"]')
    code, said = check()
    return bool(code) and "invalid IP address" in said, f"allow_peers: {said}"


def turn_later():
    """docs/operate/deploy.md, and then the first command of docs/use/turn.md."""
    if not CONTROL:
        fleet()
    said = fleet("--turn", "--unsigned-names")
    has_turn = "[turn]" in open("fleet/london-0/relay.toml").read()
    return not has_turn and "turn" not in said.lower(), f"relays have [turn]: {has_turn}; the command mentions TURN: {'turn' in said.lower()}"


def unsigned():
    """`fleet --turn`, as under "Setting up", and a backend for coturn."""
    fleet("--turn", *["--unsigned-names"] * CONTROL, hosts="127.0.0.1 london\n")
    relay("london-0")
    ready()
    before = len(open("london-0.log").read())
    errors = [Turn("127.0.0.1", "ada").allocate() for _ in range(5)]
    time.sleep(2)
    said = open("london-0.log").read()[before:] + meshline("status")[1] + meshline("trace", "--explain", "--user", "ada")[1] + str(errors)
    return any(errors) and "sign" not in said, f"clients got {set(errors)}; the error, the log, status or trace speak of a signature: {'sign' in said}"


def plan_cores():
    fleet("--turn", "--relay-mbps", "25000", "--link-mbps", "25000", hosts="".join(f"10.0.{n}.{m} {site}\n" for n, site in enumerate(("london", "paris", "dublin")) for m in (1, 2)))
    calls = 300 if CONTROL else 20000
    write("calls.csv", f"from,to,calls,video_share\nlondon,paris,{calls},25%\n")
    code, said = meshline("plan", "calls.csv")
    return code == 0 and calls > 2 * 460, f"two relays of one core at each site, where sizing.md allows 390 callers a core: {said.splitlines()[0]}"


def plan_comma():
    fleet()
    write("calls.csv", "from,to,calls,video_share,video_kbps\nlondon,paris," + ("2000" if CONTROL else "2,000") + "\n")
    code, said = meshline("plan", "calls.csv")
    return said.startswith(("All 2 ", "2 of 2 ")), f"exit {code}: {said.splitlines()[0]}"


def which_store():
    """The runbook says "Start that store"."""
    addresses = ["192.0.2.1", "192.0.2.9", "192.0.2.10", "192.0.2.11"]
    hosts = [host(it) for it in addresses]
    fleet("--open-admin", hosts="192.0.2.1 london\n" + "".join(f"{it} london store=0\n" for it in addresses[1:]))
    stores = [start("store", "--config", f"fleet/store-0-{n}/store.toml", host=hosts[n + 1], log=f"{n}.log") for n in range(3)]
    relay("london-0", hosts[0])
    until(lambda: all("serving" in open(f"{n}.log").read() for n in range(3)))
    until(lambda: meshline("status")[0] == 0 and "do not serve" not in meshline("status")[1])
    if not CONTROL:
        stores[2].terminate()
        until(lambda: "do not serve" in meshline("status")[1])
    status = meshline("status")[1]
    said = status + meshline("status", "--json")[1] + open("london-0.log").read()
    for store in stores:
        store.terminate()
    for store in stores:
        store.wait()
    is_named = "192.0.2.11" in said or "store-0-2" in said
    return "do not serve" in status and not is_named, f"{[it for it in status.splitlines() if 'stores' in it]}; status, its JSON or the proxy's log name store-0-2: {is_named}"


def enrol_token():
    fleet()
    meshline("keygen", "--kind", "shared", "token", must=True)
    start("enrol", "hosts", "--listen", "127.0.0.1:9401", *["--token-file", "token"] * (not CONTROL), log="enrol.log")
    until(lambda: "meshline join" in open("enrol.log").read())
    is_printed = open("token").read().strip() in open("enrol.log").read()
    return is_printed, f"the token of --token-file is in the service's output: {is_printed}"


main({it.__name__.replace("_", "-"): it for it in (key_file, pem_bom, one_peer, turn_later, unsigned, plan_cores, plan_comma, which_store, enrol_token)})
