#!/usr/bin/env python3
"""Usage, from a checkout's root: last_runs.py CASE [--control]"""
from rig.parties import *


def end(party, seconds=100):
    need(lambda: party.saw("ended") and party.process.poll() is not None, seconds, "it did not end")
    return party.saw("ended")[0]


def slowly(party, seconds):
    """Reads a line at a time, and takes so long over each message."""
    def lines(fd):
        for line in open(fd, "rb", 0, closefd=False):
            yield line
            sleep(seconds * (b'"control"' in line))
    background(party.read, lines(party.process.stdout.fileno()), party.events)


def last_words(folder, is_control):
    """A sends 40 messages and hangs up. B, which never hangs up, is killed 2 s later (control: is not) and resumes with its state."""
    a, b = Fleet(folder, cell=True).call()
    a.start(), b.start("--state", b.state, reads=False), slowly(b, 0.25), admit(a, b)
    for n in range(40):
        a.write(send=str(n))
    a.write(hangup=True), sleep(2)
    had = []
    if not is_control:
        b.process.kill(), sleep(0.5)
        had = b.bodies()
        b.start("--state", b.state)
    ours, _ = end(a), end(b)
    return ours["unacknowledged"] > 0, f"B's app has {len(had + b.bodies())} of 40; A: acked {a.last('acked')}, delivered {a.last('delivered')}, unacknowledged {ours['unacknowledged']}"


def hung_up_in_time(folder, is_control):
    """A leaves a message for B and hangs up, in time. The same command is run again after the token's expiry (control: before it)."""
    a, b = Fleet(folder, cell=True).call("--valid-s", 3600 if is_control else 6)
    a.start("--state", a.state), a.write(send="bye"), a.write(hangup=True)
    first = end(a)["reason"]
    sleep(9)
    second = end(a.start("--state", a.state))
    return second["reason"] != first, f"first {first}; then {second['reason']}, settled {second['settled']}, status {a.process.returncode}, refusals {[it['reason'] for it in a.saw('refused')]}"


def nohup(folder, is_control):
    """B collects its mail with the input that nohup(1) gives in a terminal: /dev/null, open for writing (control: for reading)."""
    a, b = Fleet(folder, cell=True).call()
    a.start(), a.write(send="mail"), a.write(hangup=True), end(a)
    done = subprocess.run(["nohup", *map(str, b.command())], stdin=subprocess.DEVNULL if is_control else os.openpty()[1], capture_output=True, text=True, timeout=60)
    return '"mail"' not in done.stdout, f"status {done.returncode}, {done.stdout.count('control')} messages, {done.stderr!r}"


def bound_reader(folder, is_control):
    """The output is TCP on loopback, to a listener with SO_BINDTODEVICE (control: without), as systemd's BindToDevice= or a VRF gives."""
    a, b = Fleet(folder, cell=True).call()
    a.start(), a.write(send="mail"), a.write(hangup=True), end(a)
    listener = socket.socket()
    is_control or listener.setsockopt(socket.SOL_SOCKET, socket.SO_BINDTODEVICE, b"lo")
    listener.bind(("127.0.0.1", 0)), listener.listen()
    b.start("--receipts", stdout=socket.create_connection(listener.getsockname()))
    background(b.read, listener.accept()[0].makefile("rb"), b.events)
    until(b.bodies, 20) and b.write(done=1)
    need(lambda: b.process.poll() is not None, 30, "it did not end"), sleep(0.3)
    return not b.bodies(), f"status {b.process.returncode}, got {b.bodies()}"


main({"last-words": last_words, "hung-up-in-time": hung_up_in_time, "nohup": nohup, "bound-reader": bound_reader})
