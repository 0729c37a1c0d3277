#!/usr/bin/python3
"""Sends datagrams from one of the guest's hosts to another, and compares their delay and loss with what was asked."""

import argparse
import ctypes
import math
import socket
import statistics
import struct
import threading
import time

COUNT, INTERVAL_S = 5000, 0.003  # Farther apart than the jitter, so that none waits behind another.
LATE_MS = 1  # By how much an emulated kernel's timers may be late, typically.
SO_TIMESTAMPNS, CLONE_NEWNET = 35, 0x40000000


def socket_on(host):
    with open(f"/run/netns/host{host}") as namespace:
        assert ctypes.CDLL(None).setns(namespace.fileno(), CLONE_NEWNET) == 0
    return socket.socket(type=socket.SOCK_DGRAM)


def receive():
    while True:
        sent, [(_, _, stamp)], _, _ = receiver.recvmsg(100, 100)
        seconds, nanoseconds = struct.unpack("qq", stamp)
        delays.append((seconds * 10**9 + nanoseconds - int(sent)) / 1e6)


parser = argparse.ArgumentParser(description=__doc__)
for name in ("source", "destination"):
    parser.add_argument(name)
for name in ("--delay-ms", "--jitter-ms", "--loss-percent"):
    parser.add_argument(name, type=float, required=True)
asked, delays = parser.parse_args(), []

sender, receiver, address = socket_on(asked.source), socket_on(asked.destination), (f"192.0.2.{asked.destination}", 9)
receiver.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
receiver.bind(address)
threading.Thread(target=receive, daemon=True).start()
for _ in range(COUNT):
    sender.sendto(b"%d" % time.time_ns(), address)
    time.sleep(INTERVAL_S)
time.sleep(1)

loss, twentieths = 100 * (1 - len(delays) / COUNT), statistics.quantiles(delays, n=20)
print(
    f"  host {asked.source} to {asked.destination}: asked for {asked.delay_ms:g} to {asked.delay_ms + asked.jitter_ms:g} ms"
    f" and {asked.loss_percent:g}% loss. Least {min(delays):.2f}, p5 {twentieths[0]:.2f}, median {twentieths[9]:.2f},"
    f" p95 {twentieths[18]:.2f} ms; {loss:.2f}% of {COUNT} lost"
)
# A busy host only ever adds delay, so the upper end is not judged.
assert 0 <= min(delays) - asked.delay_ms < LATE_MS
assert 0 <= twentieths[9] - asked.delay_ms - asked.jitter_ms / 2 < LATE_MS
assert abs(loss - asked.loss_percent) <= 4 * math.sqrt(asked.loss_percent * (100 - asked.loss_percent) / COUNT)
