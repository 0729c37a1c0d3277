"""Usage, from a checkout's root: PYTHONPATH=tests python3 queued.py CASE [--control]

All that a server sends to its sidecar waits in one queue, as on a link between two hosts. Its RTP timestamps keep time.

stall   The link stops for 0.9 s, three times.
queue   The wait grows to 1 s in 5 s, and stays so for 5 s.

With --control the same queue is on the uplink of the other party, which has no sidecar.
"""

from rig.base import CONTROL, need
from rig.sidecars import Sidecar
from rig.stock import Fleet, connected, loop, main, now


class Queued:
    """A socket whose datagrams leave in order, at the time that `leaves` gives."""

    def __init__(self, sock):
        self.sock, self.leaves, self.last = sock, now, 0

    def sendto(self, data, to):
        self.last = max(self.last, self.leaves())
        loop.at(self.last, lambda: self.sock.sendto(data, to))

    def __getattr__(self, name):
        return getattr(self.sock, name)


def stall(link):
    for _ in range(3):
        end = now() + 0.9
        link.leaves = lambda end=end: max(now(), end)
        loop.run(4)


def queue(link):
    began = now()
    link.leaves = lambda: now() + min(1, (now() - began) / 5)
    loop.run(10)
    link.leaves = now
    loop.run(3)


def story(harm):
    with Fleet(relays=2) as fleet:
        sidecar = Sidecar()
        server, browser = connected(sidecar.call(fleet))
        sender, receiver = (browser, server) if CONTROL else (sidecar, browser)
        sender.sock = Queued(sender.sock)
        loop.run(6)
        began = now()
        harm(sender.sock)
        need(receiver.heard(now() - 1), "the call did not go on")
        ages = [age for at, age in receiver.ages if at > began]
        late = sum(age > 0.45 for age in ages)
        return late, f"{late} of {len(ages)} packets came over 0.45 s after they were sent, the oldest after {max(ages):.2f} s"


main({"stall": lambda: story(stall), "queue": lambda: story(queue)})
