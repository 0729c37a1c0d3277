"""The operator's commands, from old folders and after second thoughts. The cases are the functions below."""
import re, tomllib, types
from rig.upkeep import *
from rig import stock

NAMES = "london/0", "london/1", "paris/0", "dublin/0"


def fleet(folder, *flags, names=NAMES):
    f = Fleet(folder, flags=("--open-admin", *flags))
    for name in names:
        f.add(name)
    f.write()
    f.up()
    return f


def sh(f, *words):
    done = f.run(*words, check=False)
    lines = [it for it in done.said.splitlines() if not re.search("kept|Copy each|Cell 0 is|neighbours|spread:", it)]
    say("$ meshline", *[it for it in words if "--token" not in str(it)], f"[exit {done.returncode}]", *["\n         " + it for it in lines])
    return done


def office(f, name):
    """A second copy of the operator's folder: a backup, or a colleague's."""
    other = Fleet(f.folder / name)
    shutil.copytree(f.out, other.out)
    shutil.copy2(f.folder / "hosts", other.folder)
    return other


def join(f, line, home, *more, present=None):
    """If it is refused for a secret, the operator gets that one from the `present` folder, as the command says."""
    enrol = spawn([NEW, "enrol", "hosts", "--listen", "127.0.0.1:9401"], cwd=f.folder, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
    done = sh(f, "join", *enrol.stdout.readline().split()[2:4], "--out", home, *more, *line.split())
    end(enrol)
    if present and (old := re.search(r"(fleet.key|turn.secret) is not the secret", done.said)):
        shutil.copy(present.out / old[1], f.out)
        return join(f, line, home, *more, present=present)
    need(done.returncode == 0, "the join failed")


def listed(f):
    directory = tomllib.loads(f.get("london/0", "/v1/directory?any")[1])
    return {f"{site['name']}/{it['number']}": it for site in directory["site"] for it in site["relay"]}


def old_secrets(folder):
    """The fleet secret and the TURN secret are rotated as after a theft. A host then joins through an older folder."""
    f = fleet(folder, "--turn", "--unsigned-names")
    older, stolen = office(f, "older"), (f.out / "turn.secret").read_text().strip()
    ice = f.run("keygen", "--kind", "fleet", "next.key").stdout
    f.run("keygen", "--kind", "shared", "next.secret")
    for name in NAMES:
        shutil.copy(f.folder / "next.key", f.home(name))
    for step, files in enumerate(['["fleet.key", "next.key"]', '["next.key", "fleet.key"]', '["fleet.key"]']):
        for name in NAMES:
            if step == 2:
                shutil.copy(f.folder / "next.key", f.home(name) / "fleet.key")
                shutil.copy(f.folder / "next.secret", f.home(name) / "turn.secret")
            f.edit(lambda it: re.sub("fleet_secret_files = .*", f"fleet_secret_files = {files}", it), f.config(name))
        time.sleep(2)
    shutil.copy(f.folder / "next.key", f.out / "fleet.key"), shutil.copy(f.folder / "next.secret", f.out / "turn.secret")
    (f.out / "ice.key").write_text(ice)
    sh(f, "publish")
    through = f if CONTROL else older
    f.add("madrid/0")
    join(through, f"{f.hosts['madrid/0'][0]} madrid", f.folder / "on/madrid-0", present=f)
    f.up("madrid/0")
    sh(through, "publish"), sh(through, "status")
    (f.out / "directory.toml").write_text(f.get("london/0", "/v1/directory")[1])
    turn = lambda secret: stock.Turn(types.SimpleNamespace(hosts={"it": f.hosts["madrid/0"][0]}, secret=secret), "it", must=False).code
    thief, honest = turn(stolen), turn((f.out / "turn.secret").read_text().strip())
    is_old = (f.home("madrid/0") / "fleet.key").read_text() != (f.out / "fleet.key").read_text()
    return thief == 0 or is_old, f"at madrid/0 an Allocate with the stolen TURN secret gets code {thief} (0 is success), and with the present one {honest}; it has the stolen fleet secret: {is_old}"


def lanes_for_all(folder):
    """deploy.md: "`--lanes N` for all", and step 5. The control changes the capacity of all instead."""
    f = fleet(folder)
    a, _ = f.call("call")
    began = time.time()
    sh(f, "fleet", "hosts", *(["--relay-mbps", "900"] if CONTROL else ["--lanes", "2"])), sh(f, "publish")
    time.sleep(6)
    sh(f, "status")
    f.stop("london/1"), f.start("london/1")
    is_back = until(lambda: f.serves("london/1"), 15)
    ready = [it for it in NAMES if f.serves(it)]
    return a.gap(began) > 1, f"the call's longest gap is {a.gap(began)} s; a relay that is restarted gets ready: {is_back}; ready: {ready}"


def denied_record(folder):
    """A healthy call is ended by `deny --user`, or with `--call` by that. The control hangs up."""
    f = fleet(folder)
    a, b = f.call("call", "london", "paris", "--users", "alice", "bob")
    time.sleep(5)
    a.hang_up() if CONTROL else sh(f, "deny", *(["--call", "call"] if "--call" in sys.argv else ["--user", "alice"]))
    time.sleep(2)
    trace = lambda: json.loads(f.run("trace", "--json", "call", check=False).stdout or "[]")
    need(until(lambda: isinstance(trace(), dict) and len(trace()["parties"]) == 2, 40), "no record")
    record = trace()
    return record["blame"] is not None, f"blame {record['blame']}, endings {[it['ending'] for it in record['parties']]}"


def replace_with_old_secrets(folder):
    """The TURN secret is replaced. A relay's key is then changed through an older folder, whose directory is the newest."""
    f = fleet(folder, "--turn", "--unsigned-names")
    older = office(f, "older")
    for home in [f.out, *map(f.home, NAMES)]:
        (home / "turn.secret").write_text("the new secret\n")
    time.sleep(2)
    f.stop("paris/0"), (f.home("paris/0") / "relay.key").unlink()
    join(f if CONTROL else older, f"{f.hosts['paris/0'][0]} paris", f.home("paris/0"), "--replace", present=f)
    is_old = "new secret" not in (f.home("paris/0") / "turn.secret").read_text()
    return is_old, f"the host is back on the former secret: {is_old}"


def empty_after_rotation(folder):
    """The publisher's key is rotated in a fleet that `enrol` began. Its first relay later loses its state folder."""
    f = Fleet(folder)
    enrol = spawn([NEW, "enrol", "hosts", "--open-admin", "--state", "state", "--listen", "127.0.0.1:9401"], cwd=f.folder, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
    registrar = enrol.stdout.readline().split()[2:4]
    for name in NAMES:
        f.add(name)
        home = f.folder / "on" / name.replace("/", "-")
        f.run("join", *registrar, "--out", home, *f.hosts[name])
        (home / "state").mkdir(), f.up(name)
    end(enrol), sh(f, "publish")
    if not CONTROL:
        key = f.run("keygen", "--kind", "publisher", "next.key").stdout.split('"')[1]
        [f.edit(lambda it: it.replace("publishers = [", f'publishers = ["{key}", '), f.config(name)) for name in NAMES]
        time.sleep(2), shutil.copy(f.folder / "next.key", f.out / "publisher.key"), sh(f, "publish", "--wait")
        (f.out / "publisher.pub").write_text(key + "\n")
        [f.edit(lambda it: re.sub("publishers = .*", f'publishers = ["{key}"]', it), f.config(name)) for name in NAMES]
        time.sleep(2)
    f.kill("london/0"), (f.home("london/0") / "state/directory.toml").unlink()
    for _ in range(15):  # as systemd does
        if "london/0" not in f.running or f.running["london/0"].poll() is not None:
            f.start("london/0")
        time.sleep(1)
    return not f.serves("london/0"), f"ready: {f.serves('london/0')}; its log ends: {' '.join(f.log('london/0')[-420:].split())}"


def put_back(folder):
    """A removal is drafted, a host joins, and the line is put back."""
    f = fleet(folder)
    hosts, line = f.folder / "hosts", f"{f.hosts['paris/0'][0]} paris\n"
    hosts.write_text(hosts.read_text().replace(line, ""))
    sh(f, "fleet", "hosts")
    if "--killed-deny" in sys.argv:
        f.kill("london/1")
        subprocess.run(["timeout", "-s", "INT", "2", NEW, "deny", "--user", "x"], cwd=folder)
    else:
        sh(f, "deny", "--user", "x") if CONTROL else join(f, f"{f.network}.50 dublin", f.folder / "joined")
    hosts.write_text(hosts.read_text() + line)
    sh(f, "fleet", "hosts"), sh(f, "publish")
    return "paris/0" not in listed(f), f"the fleet lists {list(listed(f))}"


def taken_off(folder):
    """`lanes=4` is put on a line by mistake, and taken off again. The directory is fetched afresh."""
    f = fleet(folder)
    hosts, old = f.folder / "hosts", (f.folder / "hosts").read_text()
    hosts.write_text(old.replace("paris", "paris lanes=4"))
    sh(f, "fleet", "hosts")
    hosts.write_text(old.replace("paris", "paris lanes=1") if CONTROL else old)
    (f.out / "directory.toml").write_text(f.get("london/0", "/v1/directory")[1])
    sh(f, "fleet", "hosts"), sh(f, "publish")
    time.sleep(5)
    sh(f, "status")
    lanes = listed(f)["paris/0"].get("lanes", 1)
    return lanes != 1, f"paris/0 has {lanes} lanes in the fleet's directory, and /readyz {f.get('paris/0', '/readyz')[0]}"


def stuck_conflict(folder):
    """Two operators set one relay's `mbps`. The loser takes it off the line."""
    f = fleet(folder)
    other, old = office(f, "other"), (f.folder / "hosts").read_text()
    for it, mbps in (f, 200), (other, 300):
        (it.folder / "hosts").write_text(old.replace("paris", f"paris mbps={mbps}"))
        sh(it, "fleet", "hosts")
    sh(other, "publish")
    (f.out / "directory.toml").write_text(f.get("london/0", "/v1/directory")[1])
    (f.folder / "hosts").write_text(old.replace("paris", "paris mbps=300") if CONTROL else old)
    code = sh(f, "fleet", "hosts").returncode
    return code != 0, f"`meshline fleet` exits with {code}"


def store_lines(folder):
    """A cell is drafted, and its three lines are taken out again before anything is published. The control never has them."""
    f = fleet(folder)
    if not CONTROL:
        f.add_cell(1, "london")
    f.add("london/2"), f.add("london/3"), f.write()
    for name in f.stores():
        del f.hosts[name]
    done = f.write(check=False)
    if done.returncode or "cell 1" in done.said.lower():
        return False, done.said
    sh(f, "publish"), f.up()
    a, b = f.call("call")
    a.write(send="hello")
    got = until(b.got, 15)
    return not got, f"`fleet` said nothing of the cell; a new call's message came: {bool(got)}; `status` exits with {sh(f, 'status').returncode}"


def wait_by_tunnel(folder):
    """deploy.md's step 5 in a fleet without `--open-admin`. The control leaves out `--wait`."""
    f = Fleet(folder)
    (f.folder / "hosts").write_text("192.0.2.1:7410 london\n192.0.2.1:7420 paris\n192.0.2.1:7430 dublin\n")
    f.run("fleet", "hosts"), f.start("london/0", "paris/0", "dublin/0")
    time.sleep(6)
    done = sh(f, "publish", "--to", "http://127.0.0.1:7410", *["--wait"] * (not CONTROL))
    need("3 of 3 voters" in done.said or "2 of 3 voters" in done.said, "not confirmed")
    return done.returncode != 0, f"a confirmed `publish` exits with {done.returncode}"


def old_status(folder):
    """A colleague adds two relays. One carries a call, and the other is dead."""
    f = fleet(folder)
    other = office(f, "other")
    for name in "madrid/0", "madrid/1":
        f.add(name)
        join(other, f"{f.hosts[name][0]} madrid", f.folder / "on" / name.replace("/", "-"))
        f.up(name)
    sh(other, "publish")
    f.kill("madrid/1")
    for file in other.mint("call", "madrid", "madrid"):
        party = Party(file)
    need(until(lambda: party.saw("admitted"), 15), "no call")
    if CONTROL:
        (f.out / "directory.toml").write_text(f.get("london/0", "/v1/directory")[1])
    status, trace = sh(f, "status"), sh(f, "trace", "call")
    return status.returncode == 0 or trace.returncode != 0, f"`status` exits with {status.returncode} while a voter is dead, and `trace` of a live call with {trace.returncode}"


def check(folder):
    """TURN over TLS is given the port that `tcp=` has."""
    f = Fleet(folder, flags=("--turn", "--unsigned-names"))
    f.add("london/0", "london tcp=4430")
    f.write()
    also = f'also_listen = ["{f.hosts["london/0"][0]}:{5349 if CONTROL else 4430}"]'
    f.edit(lambda it: it.replace("[turn]\n", f"[turn]\n{also}\n"), f.config("london/0"))
    passes = sh(f, "relay", "--check", "--config", f.config("london/0")).returncode == 0
    f.start("london/0")
    starts = until(lambda: f.serves("london/0"), 8)
    return passes and not starts, f"--check passes: {passes}; it starts: {starts}"


def first_run_killed(folder):
    """The first `meshline fleet` is killed between writing the directory and signing it, and is run again."""
    f = Fleet(folder, flags=("--open-admin",))
    for name in NAMES:
        f.add(name)
    (f.folder / "hosts").write_text("".join(f"{address} {line}\n" for address, line in f.hosts.values()))
    for n in range(1, 60 * (not CONTROL)):
        shutil.rmtree(f.out, ignore_errors=True)
        subprocess.run(["strace", "-o", "/dev/null", "-e", f"inject=rename:signal=KILL:when={n}", NEW, "fleet", "hosts", "--open-admin"], cwd=folder, capture_output=True)
        if (f.out / "directory.toml").exists():
            break
    f.write(), f.up()
    code = sh(f, "publish").returncode
    return code != 0, f"the first `publish` exits with {code}"


def dashboard(folder):
    """A relay can't store the directory."""
    f = fleet(folder)
    if CONTROL:
        f.edit(lambda it: "wrong = 1\n" + it, f.config("paris/0"))
    else:
        (f.home("paris/0") / "directory.toml.new").mkdir()
    sh(f, "deny", "--user", "x")
    time.sleep(3)
    sh(f, "status", "paris")
    spawn([NEW, "dashboard", "--directory", f.out / "directory.toml"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    time.sleep(1)
    seen = json.load(HTTP.open(urllib.request.Request("http://127.0.0.1:8080/api/sites/paris", headers={"x-meshline-dashboard": "1"})))[0]
    return not seen["problem"], f"the dashboard has {seen}"


if __name__ == "__main__":
    main(globals()[CASE.replace("-", "_")])
