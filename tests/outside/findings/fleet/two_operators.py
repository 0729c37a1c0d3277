"""The fleet's commands, with backups and two operators. Each function that takes `f` is a case."""
from rig.operators import *

HOSTS = ["127.0.1.1 london", "127.0.1.2 london", "127.0.1.3 new-york", "127.0.1.4 paris"]

def lines(f, at=None): return [it for it in ((at or f.office) / "hosts").read_text().splitlines() if not it.startswith("#")]
def fleet(f, new=None, *options, at=None):
    done = f.write(new, *options, at=at, must=False)
    print("".join(f"    {it}\n" for it in done.stdout.splitlines() if not it.startswith(("Cell 0 is", "Copy each")) and " kept " not in it), end="")
    return done
def fetch(f, at=None, of="london/0"):
    ((at or f.office) / "fleet/directory.toml").write_text(f.get(of, "/v1/directory"))
    print(f"{(at or f.office).name}$ curl .../v1/directory > fleet/directory.toml")
def join(f, line, *options, at=None, must=True, home=None):
    registrar = f.enrol(*OPTIONS, at=at); process = f.others[-1]
    name, done = f.join(registrar, line, *options, must=must, home=home)
    process.kill()
    return name
def listed(f, of="london/0"): return entries(f.in_force(of))
def config(path): return tomllib.loads((path / "relay.toml").read_text())

def tar_then_join(f):
    """`hosts` and `fleet/` are backed up and restored together, with tar. A host joins. Then a line is taken out. Control: tar --format=posix, which keeps nanoseconds."""
    f.write(HOSTS, *OPTIONS); f.up()
    subprocess.run(f"tar {'--format=posix' * CONTROL} -cf ../office.tar hosts fleet && rm -r hosts fleet && tar -xf ../office.tar", shell=True, check=True, cwd=f.office)
    f.up(join(f, "127.0.1.5 tokyo")); f.run("publish", "--wait")
    done = fleet(f, [it for it in lines(f) if "paris" not in it])
    f.run("publish", "--wait")
    return "paris/0" in listed(f), f"fleet exits {done.returncode}, and the fleet has {sorted(listed(f))}"

def old_list_then_join(f):
    """An old `hosts` is restored with its old date. A host joins. Control: nobody joins."""
    f.write(HOSTS, *OPTIONS); f.up()
    shutil.copy2(f.office / "hosts", f.root / "hosts.bak"); time.sleep(1.1)
    fleet(f, HOSTS[:3]); f.run("publish", "--wait"); f.stop("paris/0")
    shutil.copy2(f.root / "hosts.bak", f.office / "hosts")
    if not CONTROL: join(f, "127.0.1.5 tokyo")
    done = fleet(f); f.run("publish", "--wait")
    back = [name for name, it in listed(f).items() if it["address"].startswith("127.0.1.4:")]
    return back, f"fleet exits {done.returncode}; the removed host is listed as {back}"

def list_from_the_future(f):
    """`hosts` was once saved with a clock that was an hour ahead. A line is then taken out, and the remedy is followed."""
    (f.office / "hosts").write_text("\n".join(HOSTS) + "\n")
    if not CONTROL: os.utime(f.office / "hosts", (time.time() + 3600,) * 2)
    f.write(None, *OPTIONS)
    fleet(f, HOSTS[:3]); (f.office / "hosts").touch()
    done = fleet(f)
    return done.returncode, f"after `touch`, fleet exits {done.returncode}"

def only_host_replaced(f):
    """A site's only host is replaced: its line goes, `fleet`, the new host joins, `publish`. Control: the host joins first."""
    f.write(HOSTS[:3] + ["127.0.1.4 basement at=48.9,2.3"], *OPTIONS); f.up()
    f.edit(lambda it: it + '\n[[link]]\nbetween = ["london", "basement"]\nmbps = 5\n'); f.run("publish", "--wait")
    if CONTROL: name = join(f, "127.0.1.5 basement")
    fleet(f, [it for it in lines(f) if not it.startswith("127.0.1.4")])
    if not CONTROL: name = join(f, "127.0.1.5 basement")
    f.up(name); f.run("publish", "--wait")
    now = f.in_force("london/0"); site = next(it for it in now["site"] if it["name"] == "basement")
    return not now.get("link") or site["position"] != [48.9, 2.3], f"basement is at {site['position']}, links {now.get('link')}"

def stores(n, net="127.0.2"): return [f"{net}.{i} london store={n}" for i in (1, 2, 3)]
def raise_limits(f, at, proxies, old=600):
    f.edit(lambda it: it.replace(f"retention_s = {old}", "retention_s = 86400"), at=at)
    for name in proxies:
        for folder in (f.homes[name], at / "fleet" / name.replace("/", "-")):
            path = folder / "relay.toml"; path.write_text(path.read_text().replace(f"retention_s = {old}", "retention_s = 86400"))
        f.stop(name); f.up(name)
    f.run("publish", "--wait", at=at)
def retention(home): return config(home)["mailbox"][0]["limits"]["retention_s"]

def name_clash(f):
    """We each add a host at paris, and both get the name paris/1. The colleague's is published. Later I change its key."""
    f.write(HOSTS, *OPTIONS); f.up()
    colleague, mine = f.copy_office("colleague"), HOSTS + ["127.0.1.8 paris"]
    if not CONTROL: fleet(f, mine)
    fleet(f, HOSTS + ["127.0.1.9 paris tcp=8443"], at=colleague); f.run("publish", at=colleague)
    f.install("paris/1", colleague); f.up("paris/1")
    fetch(f); fleet(f, mine); f.run("publish")
    f.stop("paris/1"); (f.homes["paris/1"] / "relay.key").unlink()
    join(f, "127.0.1.9 paris tcp=8443", "--replace", home=f.homes["paris/1"])
    it = config(f.homes["paris/1"])
    return "tcp" not in it or it["listen"] != "127.0.1.9:7400", f"paris/1 at 127.0.1.9 was given listen={it['listen']}, tcp={it.get('tcp')}"

def thief_refuses(f):
    """The first relay is stolen. Its admin port answers as usual, but refuses every directory. Control: the stolen relay is the second."""
    import http.server, urllib.error
    f.write(HOSTS, *OPTIONS)
    f.edit(lambda it: it[:it.index("[[cell]]")] + '[[cell]]\nid = 0\nproxies = ["london/0"]\nretiring = true\none_file = true\n'); f.run("publish", "--serial", 2, "--sign-only"); fleet(f)
    stolen, host = ("london/1", "127.0.1.2") if CONTROL else ("london/0", "127.0.1.1")
    f.install(stolen); path = f.homes[stolen] / "relay.toml"; path.write_text(path.read_text().replace(f'listen = "{host}:9400"', f'listen = "{host}:9500"'))
    class Thief(http.server.BaseHTTPRequestHandler):
        def answer(self):
            body = self.rfile.read(int(self.headers.get("content-length", 0)))
            try: reply = HTTP.open(urllib.request.Request(f"http://{host}:9500{self.path}", body or None, dict(self.headers), method=self.command), timeout=3) if self.command != "PUT" or not self.path.startswith("/v1/directory") or not refusing else None
            except urllib.error.HTTPError as error: reply = error
            except OSError: return
            status, text = (reply.status, reply.read()) if reply else (422, b"the directory took too long to arrive\npublish it again\n")
            self.send_response(status); self.send_header("content-length", len(text)); self.end_headers(); self.wfile.write(text)
        do_GET = do_PUT = do_POST = answer
        def log_message(*_): pass
    refusing = []
    threading.Thread(target=http.server.ThreadingHTTPServer((host, 9400), Thief).serve_forever, daemon=True).start()
    f.up(); f.edit(lambda it: it[:it.index("[[cell]]")]); f.run("publish", "--wait"); refusing.append(1)
    fleet(f, [it for it in HOSTS if not it.startswith(host + " ")])
    statuses = [f.run(*words, must=False).returncode for words in (["publish"], ["publish"], ["publish", "--serial", 100], ["deny", "--user", "mallory"])]
    return stolen in listed(f, "paris/0"), f"publish, again, with --serial, and deny exit {statuses}; the fleet has {sorted(listed(f, 'paris/0'))}"

def record_undone(f):
    """A busy cell had retention_s = 60. A colleague publishes the default again. I fetch, and run `fleet` and `publish` with no edit. Control: she sets 601."""
    f.write(HOSTS + stores(0), *OPTIONS)
    for it in f.office.glob("fleet/*/relay.toml"): it.write_text(it.read_text().replace("retention_s = 600", "retention_s = 60"))
    f.up(); fleet(f); f.run("publish"); colleague = f.copy_office("colleague")
    f.edit(lambda it: it.replace("retention_s = 60,", f"retention_s = {600 + CONTROL},"), at=colleague); f.run("publish", at=colleague)
    fetch(f); fleet(f); f.run("publish")
    now = int(re.search(r"retention_s = (\d+)", f.get("london/0", "/v1/directory"))[1])
    return now < 600, f"the fleet's record has retention_s = {now}"

def backup_before_publish(f):
    """The folder is backed up between `fleet` and `publish`. The change is later set back. Control: it is backed up after `publish`."""
    f.write(HOSTS, *OPTIONS); f.up(); rated = lambda n: HOSTS[:3] + [f"{HOSTS[3]} mbps={n}"]
    fleet(f, rated(5000))
    if CONTROL: f.run("publish")
    backup = f.copy_office("restored"); f.run("publish"); fleet(f, rated(1000)); f.run("publish")
    fetch(f, backup); fleet(f, at=backup); f.run("publish", at=backup)
    return listed(f)["paris/0"]["mbps"] != 1000, f"paris/0 has mbps = {listed(f)['paris/0']['mbps']}"

if __name__ == "__main__":
    main(tar_then_join, old_list_then_join, list_from_the_future, only_host_replaced, name_clash, thief_refuses, record_undone, backup_before_publish)
