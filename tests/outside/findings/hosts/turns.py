"""A TURN server at its limits.

    crowd           3,000 clients at as many addresses connect by TCP within half a second, as when their own server has died
    far-crowd       2,000 do so within 1.2 s, and each has a round trip of 1 s. With --coturn, that is the server of either
    busy-ports      the default proportion of allocations to a floating address's ports (4,096 to 4,536), at a tenth of the size,
                    with calls of three minutes
"""
import base64
import collections
import contextlib
import hashlib
import hmac
import random
import resource
import socket
import subprocess
import sys
import time

from rig.base import CONTROL, need, start_process
from rig.stock import ALLOCATE, RELAYED, Fleet, Turn, attribute, attributes, loop, main, now, receive, stun

UDP = attribute(0x19, bytes([17, 0, 0, 0]))


def option(name, default):
    return next((float(it.split("=")[1]) for it in sys.argv if it.startswith(f"--{name}=")), default)


def allocate(fleet, ip, number, round_trip, outcomes):
    """The second request leaves a round trip after the challenge has come."""
    sock, name, began = socket.socket(), f"{int(now()) + 600}:user{number}", now()
    sock.bind((f"127.9.{number // 250}.{1 + number % 250}", 0))
    sock.connect((ip, 3478))
    sock.send(stun(ALLOCATE, UDP))
    fleet.held.append((sock, began))

    def again(challenge):
        password = base64.b64encode(hmac.digest(fleet.secret.encode(), name.encode(), "sha1")).decode()
        body = UDP + attribute(6, name.encode()) + b"".join(attribute(it, challenge[it]) for it in (0x14, 0x15))
        fleet.waits.append(now() - began)
        with contextlib.suppress(OSError):
            sock.send(stun(ALLOCATE, body, hashlib.md5(f"{name}:{challenge[0x14].decode()}:{password}".encode()).digest()))

    def read():
        data = next(receive(sock))[0]
        answer = dict(attributes(data[20:]))
        if 0x15 in answer:
            return loop.at(now() + round_trip, lambda: again(answer))
        outcomes["allocated" if RELAYED in answer else "refused" if answer else "closed"] += 1
        loop.unwatch(sock)

    loop.watch(sock, read)


def crowd(count, within, round_trip):
    resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
    count, within, round_trip = int(option("clients", count)), 10 if CONTROL else option("within", within), option("rtt", round_trip)
    with Fleet() as fleet:
        ip, fleet.held, fleet.waits = fleet.hosts["london/0"], [], []
        if "--coturn" in sys.argv:
            ip = "127.8.0.1"
            command = f"""turnserver -n -L {ip} -E {ip} --no-tls --no-dtls --no-cli -r meshline --use-auth-secret -l /dev/null -m 1
                --static-auth-secret={fleet.secret} --pidfile {fleet.folder}/pid --db {fleet.folder}/db"""
            start_process(command.split(), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
            time.sleep(3)

        outcomes, began = collections.Counter(), now() + 0.1
        for number in range(count):
            loop.at(began + within * number / count, lambda it=number: allocate(fleet, ip, it, round_trip, outcomes))
        need(loop.run(40, lambda: outcomes.total() == count), f"some had no answer: {outcomes}")
        took, wait = fleet.held[-1][1] - began, sorted(fleet.waits)[len(fleet.waits) // 2]
        return outcomes["closed"] > 0, f"{dict(outcomes)}; they connected within {took:.2f} s, and half asked again within {wait:.2f} s"


def busy_ports():
    with Fleet(rules={"ports": [61000, 62999 if CONTROL else 61453], "allocations": 410}) as fleet:
        live, codes = [], []
        while len(live) < 400:
            live += [it for it in [Turn(fleet, "london/0", must=False, address=(f"127.9.0.{1 + len(live) % 200}", 0))] if it.relayed]
        for _ in range(300):
            if len(live) == 400:
                live.pop(random.randrange(400)).release()
            loop.run(180 / 400)
            codes.append((client := Turn(fleet, "london/0", must=False)).code)
            live += [client] * (client.code == 0)
        return any(codes), f"with 400 of 410 allocations in use, {sum(map(bool, codes))} of {len(codes)} new ones were refused: {set(codes)}"


main({"crowd": lambda: crowd(3000, 0.5, 0.01), "far-crowd": lambda: crowd(2000, 1.2, 1), "busy-ports": busy_ports})
