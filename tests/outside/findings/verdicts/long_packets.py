"""A WebRTC party's uplink is dead for 0.42 s, in a call of a minute whose audio has a packet every 60 ms.  --control: every 20 ms"""
import json
from office import RELAYS, main
from rig.base import CONTROL, drop
from rig.stock import Ice, connected, loop, now


def story(f):
    f.found(RELAYS[:4])
    a, b = (Ice(json.loads(file.read_text()), address=(f"127.0.7.{n + 1}", 0)) for n, file in enumerate(f.mint("c")))
    a.peer, b.peer = b, a
    for party in a, b:
        loop.every(0.02 if CONTROL else 0.06, lambda party=party: party.emit(0, 81))
    connected([a, b])
    began = now()
    loop.run(10)
    heal = drop("ip saddr 127.0.7.1")
    loop.run(0.38)
    heal()
    loop.run(55)
    gap = round(b.gap(began) * 1000)
    a.close(), b.close()
    loop.run(25)
    record = json.loads(f.sh("trace c", quiet=True).stdout)
    f.sh("trace c --explain")
    return record["blame"] is None and gap > 300, f"B heard a gap of {gap} ms; the record has {record['parties'][1]['at_edge']['audio']}, and the blame {record['blame']}"


main(story)
