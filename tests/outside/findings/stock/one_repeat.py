#!/usr/bin/env python3
"""WebRTC parties with a last mile of 90 ms each way send ONE audio packet again after 350 ms, as for a NACK. 3 s later their site's only relay is killed.
Control: no packet is sent again. Run it under clients/js/test/isolated."""
from rig.stock import *
E = lambda k, d: type(d)(os.environ.get(k, d))
class Far(Ice):
    """Its last mile takes DELAY ms each way. `queue` adds to its uplink's, in order."""
    d, queue, free = E("DELAY", 90) / 1000, 0, 0
    def send(self, data, to):
        self.free = max(self.free + 1e-6, now() + self.d + self.queue); loop.at(self.free, lambda: self.is_open and Ice.send(self, data, to))
    def handle(self, data, source, at): loop.at(at + self.d, lambda: Ice.handle(self, data, source, at + self.d))
def repeat(p, lag):
    """One packet of audio is sent again after `lag`."""
    def put(d, put=p.put):
        del p.put; put(d); loop.at(now() + lag, lambda: p.put(d))
    p.put = put
def story():
    with Fleet(sites=("london", "paris", "frankfurt")) as f:
        calls = [pair(Far(a), Ice(b)) for a, b in (f.call("london", "paris") for n in range(6))]
        connected(sum(calls, [])); loop.run(9)
        if not CONTROL: [repeat(a, E("LAG", 0.35)) for a, _ in calls]
        loop.run(E("LATER", 3)); t = now(); f.kill("london/0"); loop.run(8)
        gaps = [round(b.gap(t), 2) for _, b in calls]
        return max(gaps) > 1, f"gaps {gaps}"
play(story)
