"""TURN clients. Run under clients/js/test/isolated: turn.py CASE [--control]"""
from rig.stock import *


class WithIce(Turn):
    """It checks its peer, and rejects unsigned checks, as a browser does. `queue` is the delay of its downlink."""

    queue, free = 0, 0

    def check(self):
        self.put(stun(1, attribute(6, b"ab:cd"), b"password"))

    def handle(self, data, at):
        if self.queue or now() < self.free:
            self.free = max(self.free + 1e-6, now() + self.queue)
            return loop.at(self.free, lambda: self.arrive(data, now()))
        self.arrive(data, at)

    def arrive(self, data, at):
        if data and data[0] >= 0x40 and data[4:6] == b"\0\1":
            if 8 not in dict(attributes(data[24:])):
                self.put(stun(0x111, attribute(9, bytes([0, 0, 4, 0])), None, data[12:24]))
        else:
            Turn.handle(self, data, at)


def after_queue():
    """A's downlink has a queue of 500 ms for 7 s or more, and is then sound. Control: the queue is on for only 1 s."""
    with Fleet() as fleet:
        calls = [pair(WithIce(fleet, "london/0"), WithIce(fleet, "paris/0")) for _ in range(4)]
        for party in sum(calls, []):
            loop.every(2.5, party.check)
        connected(sum(calls, []))
        loop.run(3)
        ends = [now() + (1 if CONTROL else 7) + n / 2 for n in range(4)]
        for (a, _), end in zip(calls, ends):
            a.queue = 0.5
            loop.at(end, lambda a=a: setattr(a, "queue", 0))
        loop.run(15)
        gaps = [(round(a.gap(end + 0.5), 2), round(b.gap(end + 0.5), 2)) for (a, b), end in zip(calls, ends)]
        return max(map(max, gaps)) > 1, f"silence (at A, at B) after the queue had drained, in seconds: {gaps}"


def short_pauses():
    """A client without ICE pauses eight times for 80 ms, and its timestamps stand still. Control: the pauses are of 200 ms."""
    with Fleet() as fleet:
        a, b = Turn(fleet, "london/0"), Turn(fleet, "paris/0")
        a.peer, b.peer = b, a
        assert a.bind() == 0 and b.bind() == 0
        b.talk()
        count, skip = [0], [0]

        def emit():
            if skip[0]:
                skip[0] -= 1
                return
            count[0] += 1
            packet = struct.pack("!BBHIIII", 0x80, 111, count[0], count[0] * 960, 7, a.number, len(a.sent)) + bytes(57)
            a.put(packet + zlib.crc32(packet).to_bytes(4))
            a.sent.append(now())

        loop.every(0.02, emit)
        connected([a, b])
        for _ in range(8):
            loop.run(1)
            skip[0] = 10 if CONTROL else 4
        loop.run(1)
        since = now()
        loop.run(30)
        return b.gap(since) > 1, f"B heard {b.heard(since)} of A's next 1,500 packets; its longest silence was {b.gap(since):.1f} s"


main({"after-queue": after_queue, "short-pauses": short_pauses})
