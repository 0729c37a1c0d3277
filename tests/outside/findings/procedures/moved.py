"""A colleague moves relays to new hosts, one at a time. This operator's folder is from before. Control: nothing is moved."""
from ops import *
N = "london/0", "paris/0", "rome/0"


def moved(folder, names):
    f = fleet(folder, "--turn", "--unsigned-names", names=N); o = office(f, "o")
    for i, n in enumerate(() if CONTROL else names):
        old, new = f.hosts[n][0], f"{f.network}.{77 + i}"; f.stop(n); shutil.rmtree(f.home(n))
        for file in (f.out / "directory.toml", f.out / n.replace("/", "-") / "relay.toml"): f.edit(lambda t: t.replace(old + ":", new + ":"), file)
        f.hosts[n] = (new, f.hosts[n][1]); f.write(); f.run("publish"); f.write(); f.up(n); time.sleep(3)
    need(until(lambda: all(map(f.serves, N)), 20), "the fleet is not ready")
    return f, o


def status(folder):
    """One relay has moved, and is well."""
    f, o = moved(folder, N[1:2]); d = sh(o, "status")
    return "3 of 3" not in d.said and "behind" not in d.said, f"`status` exits with {d.returncode}; says that the file is behind: {'behind' in d.said}"


def wait(folder):
    """One relay has moved, and is well. The old host's next owner listens."""
    import http.server
    f, o = moved(folder, N[1:2]); got = set()
    class H(http.server.BaseHTTPRequestHandler):
        def do_GET(s): got.add(s.headers.get("authorization")); s.send_error(500)
        def log_message(*_): pass
    CONTROL or threading.Thread(target=http.server.ThreadingHTTPServer((f"{f.network}.2", 9400), H).serve_forever, daemon=True).start()
    d = sh(o, "deny", "--user", "eve", "--wait")
    def opens(t):
        try: return HTTP.open(urllib.request.Request(f"http://{f.hosts[N[1]][0]}:9400/v1/status", headers={"authorization": t})).status == 200
        except OSError: return False
    return "at 3 of 3" not in d.said, f"exit {d.returncode}: {d.said.splitlines()[-1]}; the old address got the moved relay's token: {any(map(opens, got - {None}))}"


def opened(folder):
    """The colleague adds --open-admin URLs to a directory that had none."""
    f = fleet(folder, names=N); o = office(f, "o"); CONTROL or o.edit(lambda t: re.sub('(?m)^admin = .*\n', "", t))
    d = sh(o, "deny", "--user", "eve", "--wait", "--to", f"http://{f.hosts[N[0]][0]}:9400")
    return "at 3 of 3" not in d.said, d.said[-200:]


main(globals()[CASE])
