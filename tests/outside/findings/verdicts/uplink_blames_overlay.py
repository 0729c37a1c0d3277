"""A WebRTC party's own uplink is dead for 0.4 s, and no relay or link fails.  --control: it reaches only one relay, so its edge stays"""
import json
from office import RELAYS, main
from rig.base import CONTROL, drop
from rig.stock import Ice, connected, loop, now


def story(f):
    f.found(RELAYS[1:4] if CONTROL else RELAYS[:4])
    if CONTROL:
        drop("ip saddr 127.0.7.1 ip daddr != 127.0.1.2")
    a, b = (Ice(json.loads(file.read_text()), address=(f"127.0.7.{n + 1}", 0)) for n, file in enumerate(f.mint("c")))
    a.peer, b.peer = b, a
    for party in a, b:
        loop.every(0.02, lambda party=party: party.emit(0, 81))
    connected([a, b])
    began = now()
    loop.run(10)
    heal = drop("ip saddr 127.0.7.1")
    loop.run(0.38)
    heal()
    loop.run(10)
    gap = round(b.gap(began) * 1000)
    a.close(), b.close()
    loop.run(25)
    record = json.loads(f.sh("trace c", quiet=True).stdout)
    f.sh("trace c --explain")
    gaps = {point: record["parties"][1][point]["audio"]["worst_gap_ms"] for point in ("at_far_edge", "at_edge")}
    return record["blame"] == "overlay", f"B heard a gap of {gap} ms; recorded {gaps}; A moved {record['parties'][0]['moves']} times; blame {record['blame']}, is_hit {record['is_hit']}"


main(story)
