"""A panic now ends a service, so no request may cause one.

    requests   the minter, a relay's admin port and `enrol` get requests with extreme values, and must run on
    full-log   the same services log to a full disk, and must run on

With --control the requests are left out.
"""
import copy
import json
import random
import subprocess
import time
import urllib.error
import urllib.request

from autoscaler import Host, found
from rig.base import CONTROL, HTTP, need, say
from rig.operators import main, until

ODD = [0, -1, 1, 255, 256, 65535, 65536, 2**31, 2**32 - 1, 2**32, 2**63 - 1, 2**63, 2**64 - 1, 2**64, 1e308, -1e308, 1e-320, 90, -90, 180, 0.5,
       "", " ", "é" * 129, "a" * 5000, "\0", "\n", ":", "/", "a/b/c", "a.b.c", "london/0", "paris", "f" * 16, "0", None, True, [], {}, [[]], [None]]
WORDS = ["", "0", "-1", "%00", "%ff", "%C3%A9" * 9, "london", "london/0", "london/999", "paris", "f" * 16, "f" * 17, "9" * 30, "a" * 3000]


def ask(url, token, body=None):
    headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
    try:
        with HTTP.open(urllib.request.Request(url, None if body is None else json.dumps(body).encode(), headers), timeout=5) as answer:
            return answer.status, answer.read()
    except urllib.error.HTTPError as error:
        return error.code, error.read()
    except OSError:
        return 0, b""


def places(value, path=()):
    yield path
    for key, inner in value.items() if isinstance(value, dict) else enumerate(value[:2]) if isinstance(value, list) else ():
        yield from places(inner, (*path, key))


def variants(body):
    for path in filter(None, places(body)):
        for odd in ODD:
            changed = inner = copy.deepcopy(body)
            for key in path[:-1]:
                inner = inner[key]
            inner[path[-1]] = odd
            yield changed


def start_minter(fleet, log):
    fleet.run("keygen", "--kind", "shared", "minter.key", quiet=True)
    minter = fleet.spawn("minter", "--token-file", "minter.key", "--listen", "127.0.0.1:9402", stderr=open(log, "a"))
    token = (fleet.office / "minter.key").read_text().strip()
    need(until(lambda: ask("http://127.0.0.1:9402/readyz", token)[0] == 200, 20), "the minter did not get ready")
    return minter, lambda path, body: ask(f"http://127.0.0.1:9402/v1/{path}", token, body)


def requests(fleet):
    registrar, (minter, mint), codes = found(fleet), start_minter(fleet, fleet.root / "minter.log"), {}
    services = {"minter": minter, "enrol": registrar, "london-0": fleet.running["london/0"]}
    party, placed = {"user": "ada", "site": "london", "video_kbps": 500}, {"user": "bob", "position": {"latitude": 48.8, "longitude": 2.3}}
    terms, token = {"deadline_ms": 400, "valid_s": 60}, (fleet.homes["london/0"] / "admin.key").read_text().strip()
    call = {"a": party, "b": placed, "pages": True, **terms}
    renewal = {"credential": json.loads(mint("calls", call)[1])["a"], "valid_s": 60}
    bodies = {"calls": call, "turn": {**party, **terms, "fleet_only": True}, "renewals": renewal, "rooms": {"members": [party], "newcomer": placed, **terms}}
    work = [(mint, path, it) for path, body in bodies.items() for it in variants(body)]

    def admin(path, body):
        return ask(f"{fleet.url('london/0')}/v1/{path}", token, body)

    def enrol(path, body):
        return ask(f"http://127.0.0.1:9401/{path}", token, body)

    fleet.call("london", "paris")
    prefixes = ["links?from=", "route?to=", "directory?", "calls/", "troubles/", "records/", "stretches/"]
    work += [(admin, prefix + word, None) for prefix in prefixes for word in WORDS]
    query = {"calls": ["f" * 16], "user": "alice", "since": 0, "until": 2**40, "limit": 5}
    work += [(admin, "history", it) for key, value in query.items() for it in variants({key: value})] + [(admin, "history", it) for it in variants(query)]
    work += [(admin, path, odd) for path in ("route", "shortages", "census/start", "census/take", "directory/vote") for odd in ODD]
    work += [(enrol, path, odd) for path in ("v1/join", "v1/leave", "v1/address") for odd in ODD]
    random.Random(1).shuffle(work)
    for send, path, body in [] if CONTROL else work:
        code, _ = send(path, body)
        codes[code] = codes.get(code, 0) + 1
        code or time.sleep(0.2)
        for name, process in services.items():
            if process.poll() is not None:
                return True, f"{name} ended at {path} {json.dumps(body)[:300]}: {(fleet.root / f'{name}.log').read_text()[-400:]}"
    return False, f"all run on, and the answers were {codes}"


def full_log(fleet):
    found(fleet).kill()
    log = "/dev/null" if CONTROL else "/dev/full"
    fleet.stop("paris/0")
    services = {"relay": fleet.spawn("relay", "--config", fleet.homes["paris/0"] / "relay.toml", stderr=open(log, "w"))}
    services["enrol"] = fleet.spawn("enrol", "hosts", "--listen", "127.0.0.1:9401", "--token-file", "join.key", stdout=subprocess.DEVNULL, stderr=open(log, "w"))
    services["minter"], _ = start_minter(fleet, log)
    host = Host(fleet, "127.0.2.1", "paris")
    has_joined = host.start()
    fleet.stop("frankfurt/0")
    time.sleep(15)
    say(verdict := (fleet.call("paris", "london") or {}).get("event"))
    ended = {name: it.poll() for name, it in services.items() if it.poll() is not None}
    return ended or not has_joined, f"these ended: {ended}; a host {'joined' if has_joined else 'could not join'}, and a call was {verdict}"


main(requests, full_log)
