"""A fleet behind wan.c, with a cell whose three stores each have a network namespace, and parties that are `meshline connect`."""
import contextlib, glob, itertools, json, os, random, re, shutil, signal, socket, subprocess, threading, time
from rig import relays as rig, wan
from rig.relays import CONTROL, MESHLINE, WORDS, main, say, until, began
sh = lambda text: subprocess.run(text, shell=True, check=True)
slots, lock = list(range(1, 200)), threading.Lock()


def together(work, items):
    from concurrent.futures import ThreadPoolExecutor
    with ThreadPoolExecutor(len(items)) as pool:
        return list(pool.map(work, items))


class World(wan.Wan):
    def __init__(s, hosts=("london", "london", "paris", "paris"), ms=15, store_keys="", limits={}, stores=True):
        s.stores, s.ns = [f"store-0-{n}" for n in range(3)], {}
        s.pending = True
        wan.Wan.__init__(s, list(hosts), *os.environ.get("FLEET", "").split(), ms=lambda a, b: ms, start=False)
        sh("echo 1 > /proc/sys/net/ipv4/ip_forward")
        for n, name in enumerate(s.stores):
            rig.children.append(holder := subprocess.Popen(["unshare", "-n", "sleep", "3000"], process_group=0))
            until(lambda: os.readlink(f"/proc/{holder.pid}/ns/net") != os.readlink("/proc/self/ns/net"), 5)
            s.ns[name] = ["nsenter", f"--net=/proc/{holder.pid}/ns/net"]
            sh(f"ip link add s{n} type veth peer name e netns {holder.pid} && ip addr add 10.3.{n}.1/24 dev s{n} && ip link set s{n} up && "
               f"{' '.join(s.ns[name])} sh -c 'ip link set lo up; ip addr add 10.3.{n}.2/24 dev e; ip link set e up; ip route add default via 10.3.{n}.1'")
        for path in glob.glob(s.dir + "/fleet/*/store.toml") + glob.glob(s.dir + "/fleet/*/relay.toml"):
            text = re.sub(r"127\.1\.1\.(\d)", lambda m: f"10.3.{int(m[1]) - 1}.2", open(path).read())
            for key, value in limits.items():
                text = re.sub(rf"\b{key} = \d+", f"{key} = {value}", text)
            if "store.toml" in path:
                for key in re.findall(r"(\w+) =", store_keys): text = re.sub(rf"(?m)^{key} =.*\n", "", text)
                text = "allow_plaintext = true\n" + store_keys + "\n" + text
            open(path, "w").write(text)
        s.proxies = [name for name in s.n if "[[mailbox]]" in open(s.folder(name) + "/relay.toml").read()]
        [s.start(name) for name in s.stores + list(s.n)]
        until(s.is_up, 90, "the fleet"), time.sleep(3)

    def run(s, *args):
        if args[0] == "fleet" and s.pending:
            s.pending = False
            open(s.dir + "/hosts", "a").writelines(f"127.1.1.{n + 1} {s.sites[0]} store=0\n" for n in range(3))
        return super().run(*args)

    def start(s, name):
        if name not in s.stores:
            return super().start(name)
        s.relays[name] = subprocess.Popen([*s.ns[name], MESHLINE, "store", "--config", s.folder(name) + "/store.toml"], process_group=0, stderr=open(s.folder(name) + "/log", "a"))
        rig.children.append(s.relays[name])

    def signal(s, name, how):
        with contextlib.suppress(ProcessLookupError):
            os.killpg(s.relays[name].pid, how)

    def kill(s, *names):
        [s.signal(name, signal.SIGKILL) for name in names]
        for name in names:
            s.relays[name].wait()
            name in s.stores and subprocess.run(["flock", "-w", "10", s.folder(name) + "/data/lock", "true"], stderr=subprocess.DEVNULL)

    def gate(s, name):
        with contextlib.suppress(OSError, ValueError), socket.create_connection((f"10.3.{name[-1]}.2", 2381), 1) as gate:
            return json.loads(gate.makefile().readline())

    def serves(s, name):
        return (s.gate(name) or {}).get("store_status", {}).get("serving") if name in s.stores else s.get(name, "/readyz") is not None

    def is_up(s, names=None):
        time.sleep(0.1)
        return all(map(s.serves, names or s.stores + list(s.n)))

    def head(s):
        return next((name for name in s.stores if (s.gate(name) or {}).get("store_status", {}).get("leader")), None)

    def sever(s, *pairs):
        """Drops packets from the first of each pair to the second. Each is a store, or "proxies"."""
        table, at = f"cut{next(rig.tables)}", lambda it: f"10.3.{it[-1]}.2"
        chains = {"forward": [f"ip saddr {at(a)} ip daddr {at(b)}" for a, b in pairs if "proxies" not in (a, b)],
                  "input": [f"ip saddr {at(a)}" for a, b in pairs if b == "proxies"]}
        nft = lambda script: subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)
        nft(f"table inet {table} {{\n" + "".join(f"chain c{k} {{ type filter hook {k} priority 0;\n" + "".join(r + " drop\n" for r in v) + "}\n" for k, v in chains.items()) + "}\n")
        return lambda: nft(f"delete table inet {table}\n")

    def new_call(s, *options, sites=None):
        with lock:
            s.calls += 1
            files = [f"{s.dir}/{s.calls}{party}.json" for party in "ab"]
        sites = sites or (s.sites[0], s.sites[-1])
        name = s.run("mint", "--from", sites[0], "--to", sites[1], *options, *files).strip()
        return name, [Seat(s, file, home) for file, home in zip(files, sites)]

    def deny(s, *words):
        return subprocess.run([MESHLINE, "deny", *words, *[x for ip in s.ip.values() for x in ("--to", f"http://{ip}:9400")]], cwd=s.dir, capture_output=True, text=True)


class Seat:
    """A party's credential, and its place in the network."""

    def __init__(s, world, file, home):
        s.world, s.file, s.k = world, file, slots.pop(0)
        s.host, credential = 55 + s.k, json.load(open(file))
        for edge in credential["edges"]:
            edge["address"] = edge["address"].replace("10.1.0.", f"10.1.{s.k}.")
        json.dump(credential, open(file, "w"))
        s.edges = [edge["name"] for edge in credential["edges"]]
        for name in world.n:
            world.set([s], [name], True, ms=3 + world.between(home, wan.site(name)), loss=0, kbps=0, jitter=0)

    def net(s, both=True, **values):
        s.world.set(list(s.world.n), [s], both, **values)

    def free(s):
        slots.append(s.k)


mouth, ports = socket.socket(type=socket.SOCK_DGRAM), itertools.count()


class Run:
    """One incarnation. It reads a line only when `reads` is set, and no further than that line."""

    def __init__(s, seat, *options, state=None, reads=True, per_message=0):
        s.per_message = per_message
        s.port = 10000 + next(ports) % 10000 * 2
        s.events, s.said, s.born, s.reads, s.state = [], [], time.time(), threading.Event(), state
        reads and s.reads.set()
        s.process = rig.spawn("connect", seat.file, "--audio-in", s.port, "--audio-out", s.port + 1, *options, *["--state", state] * bool(state),
                              stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=open(seat.file + ".err", "a"), bufsize=0)
        import fcntl; fcntl.fcntl(s.process.stdin, 1031, 1 << 18)
        os.set_blocking(s.process.stdin.fileno(), False)
        s.reader = threading.Thread(target=s.read, daemon=True)
        s.reader.start()

    def read(s):
        import select
        rest, fd, poll = b"", s.process.stdout.fileno(), select.poll()
        poll.register(fd, select.POLLIN)
        while poll.poll() and s.reads.wait():
            at = time.time()
            if not (more := os.read(fd, 1 << 17)): break
            *lines, rest = (rest + more).split(b"\n")
            for event in map(json.loads, lines):
                if "body" in event: event["size"], event["body"] = len(event["body"]), event["body"].rstrip("x")
                event["event"] in ("quality", "rate") or s.events.append(event | {"at": at})
                if event["event"] == "control": time.sleep(s.per_message)
        s.process.stdout.close()

    def tell(s, **order):
        line = json.dumps(order).encode() + b"\n"
        import fcntl, struct, termios
        with contextlib.suppress(OSError, ValueError):
            if struct.unpack("i", fcntl.ioctl(s.process.stdin, termios.FIONREAD, b"0000"))[0] < 90000 or "hangup" in order:
                return os.write(s.process.stdin.fileno(), line) == len(line)

    def send(s, *bodies):
        [s.tell(send=body) for body in bodies]

    def kill(s):
        s.process.kill(), s.process.wait(), s.reads.set(), s.reader.join(5), s.process.stdin.close()

    def signal(s, how): s.process.send_signal(how)
    def alive(s): return s.process.poll() is None
    def saw(s, *kinds): return [event for event in list(s.events) if event["event"] in kinds]
    def last(s, kind="acked"): return max((event["seq"] for event in s.saw(kind)), default=0)
    def got(s): return [event["body"] for event in s.saw("control")]
    def errors(s): return [event["message"] for event in s.saw("error")]

    def ended(s, seconds=0):
        until(lambda: s.saw("ended") or not s.reader.is_alive(), seconds)
        return next(({key: event[key] for key in ("reason", "settled", "unacknowledged")} for event in s.saw("ended")), None)

    def brief(s):
        out = []
        for kind, run in itertools.groupby([it for it in s.events if it["event"] != "route"], lambda it: it["event"]):
            run = list(run)
            shown = [str(run[-1][key])[:70] for key in ("reason", "settled", "unacknowledged", "body", "seq", "message", "sent", "acked") if key in run[-1]]
            out.append(f"{kind}{'*%d' % len(run) * (len(run) > 1)}({','.join(shown)})@{run[-1]['at'] - began:.1f}")
        return " ".join(out)
