"""A sidecar's party is given a renewal with a wrong password. It should get 422, and the call should go on with the old credential.

needs_server: before its server is described.     seeking_server: before its server has answered.     restarted: while it waits for
the other party, just after the sidecar's restart.     Control: the same renewal comes once the call is admitted.
"""

from rig.base import CONTROL, need
from rig.sidecars import PASSWORD, Connection, Sidecar
from rig.stock import Fleet, Ice, connected, loop, main, pair


def story(state):
    with Fleet(relays=2) as fleet:
        sidecar, (ours, theirs) = Sidecar(), fleet.call("london", "paris")
        bad = {"ice": ours["ice"] | {"pwd": "A" * len(ours["ice"]["pwd"])}}
        server = sidecar.connections["it"] = Connection(sidecar, "it", ours)
        ip, port = sidecar.sock.getsockname()
        described = {"ufrag": "it", "pwd": PASSWORD, "candidates": [f"candidate:1 1 udp 1 {ip} {port} typ host"]}
        need(sidecar.ask("PUT", "it", credential=ours)[0] == 200, "the party was not taken")
        if state != "needs_server":
            sidecar.ask("PUT", "it", server=described)
        if state == "restarted":
            need(loop.run(5, lambda: server.status()["state"] == "waiting"), "it does not wait")
            sidecar.kill(), sidecar.start()
        answer = None if CONTROL else sidecar.ask("PUT", "it", credential=bad)[0]
        sidecar.ask("PUT", "it", server=described)
        call = pair(server, Ice(theirs))
        if CONTROL:
            connected(call)
            answer = sidecar.ask("PUT", "it", credential=bad)[0]
        before = len(server.ages)
        loop.run(10)
        heard = len(server.ages) - before
        return answer != 422 or heard < 100, f"the bad renewal got {answer}; then {heard} packets came in 10 s, and the party is {server.status()['state']}"


main({state: lambda state=state: story(state) for state in ("needs_server", "seeking_server", "restarted")})
