"""Usage, from a checkout's root: PYTHONPATH=tests python3 denied.py CASE [--control]

The other party of a server's call is denied. The sidecar's state must then be `refused`.

paused     The sidecar is paused for 7 s as that happens.   --control: for 2 s
killed     It is down for those 7 s.                        --control: for 2 s
restarted  It says `refused`, and is restarted 7 s later.   --control: it is not restarted
successor  The app gives the credential again as soon as it sees `refused`. Another user joins 10 s later, and must be heard.
           --control: the app first waits for 7 s
"""

import signal

from rig.base import CONTROL, need
from rig.sidecars import Sidecar
from rig.stock import Fleet, Ice, connected, loop, main, now

AWAY_S = 2 if CONTROL else 7


def paused(sidecar, deny):
    sidecar.process.send_signal(signal.SIGSTOP)
    deny()
    loop.run(AWAY_S)
    sidecar.process.send_signal(signal.SIGCONT)


def killed(sidecar, deny):
    sidecar.kill()
    deny()
    loop.run(AWAY_S)
    sidecar.start()


def restarted(sidecar, deny):
    deny()
    loop.run(7)
    need(sidecar.ask("GET", "party0")[1]["state"] == "refused", "the party was not refused")
    if not CONTROL:
        sidecar.kill()
        sidecar.start()


def story(harm):
    with Fleet(relays=2) as fleet:
        sidecar = Sidecar()
        server, _ = connected(sidecar.call(fleet, "--users", "server", "bob"))
        loop.run(5)
        harm(sidecar, lambda: fleet.run("deny", "--user", "bob", "--wait"))
        loop.run(30)
        need(not server.heard(now() - 20), "the denial did not end the call")
        status = server.status()
        return status["state"] != "refused", f"30 s later the state is {status['state']}, and `why` is {status['why']!r}"


def successor():
    with Fleet(relays=2) as fleet:
        sidecar = Sidecar()
        server, bob = connected(sidecar.call(fleet, "--call", "seat", "--users", "server", "bob"))
        _, carols = fleet.call("london", "paris", "--call", "seat", "--users", "server", "carol")
        fleet.run("deny", "--user", "bob")
        need(loop.run(10, lambda: server.status()["state"] == "refused"), "the party was not refused")
        bob.close()
        loop.run(7 if CONTROL else 0)
        code, answer = sidecar.ask("PUT", server.name, credential=server.credential)
        loop.run(10)
        carol = server.peer = Ice(carols)
        carol.peer = server
        server.seen.clear()
        carol.talk()
        loop.run(10)
        heard = [it.heard(now() - 2) for it in (server, carol)]
        return not all(heard), f"PUT gave {code} and {answer['state']}; the two then heard {heard}, and the state is {server.status()['state']}"


main({it.__name__: lambda it=it: story(it) for it in (paused, killed, restarted)} | {"successor": successor})
