#!/usr/bin/env python3
"""`meshline connect`. Usage, from a checkout's root: reruns.py CASE [--control]"""
from rig.parties import *


def end(party, seconds=80):
    need(lambda: party.saw("ended") and party.process.poll() is not None, seconds, "it did not end")
    return party.saw("ended")[0]


def dropped(folder, is_control, kind="cell"):
    """B is away. A is restarted with its state (control: it is not), sends three messages and hangs up."""
    a, b = Fleet(folder, cell=kind == "cell").call()
    a.start("--state", a.state), b.start("--state", b.state)
    admit(a, b)
    a.write(send="first")
    need(lambda: a.last("delivered") == 1, 10, "no delivery")
    sleep(1), b.kill()
    if not is_control:
        a.process.terminate(), a.process.wait()
        a.start("--state", a.state)
    sleep(3)
    for n in range(3):
        a.write(send=f"last words {n}")
    a.write(hangup=True)
    ended = end(a)
    b.start("--state", b.state), end(b)
    missing = 3 - len(b.bodies())
    return missing > ended["unacknowledged"], f"A: status {a.process.returncode}, {a.story()}\nB got {b.bodies()}, settled {b.saw('ended')[0]['settled']}"


def read_line(fd, seconds=10):
    """One line, and not a byte more."""
    line, limit = b"", now() + seconds
    while not line.endswith(b"\n") and now() < limit:
        with contextlib.suppress(BlockingIOError):
            line += os.read(fd, 1)
            continue
        sleep(0.005)
    return json.loads(line) if line.endswith(b"\n") else None


def fifo(folder, is_control):
    """As `while :; do meshline connect --state F; done > FIFO`: the shell keeps the FIFO open (control: each run opens it).
    The app dies with message 1 unread, and is started again."""
    a, b = Fleet(folder, cell=True).call()
    os.mkfifo(path := folder / "events")
    reader, shell = os.open(path, os.O_RDONLY | os.O_NONBLOCK), os.open(path, os.O_WRONLY)
    a.start(), b.start("--state", b.state, stdout=shell)
    is_control and os.close(shell)
    while read_line(reader)["event"] != "rate":
        pass
    a.write(send="pay 10")
    limit = now() + 10
    while now() < limit and not a.saw("acked"):  # The app takes all but the message.
        if b'"control"' in peek(reader):
            break
        read_line(reader, 0.01) if peek(reader).endswith(b"\n") and b'"control"' not in peek(reader) else sleep(0.01)
    os.close(reader)
    need(lambda: b.process.poll() is not None, 10, "connect did not exit")
    sleep(1)
    reader = os.open(path, os.O_RDONLY | os.O_NONBLOCK)
    b.start("--state", b.state, stdout=os.open(path, os.O_WRONLY) if is_control else shell)
    events, limit = [], now() + 6
    while now() < limit:
        events += filter(None, [read_line(reader, 1)])
    got = [it for it in events if it["event"] in ("control", "resumed")]
    return sum(it["event"] == "control" for it in got) != 1, got


def shared_errors(folder, is_control):
    """`connect --state F 2>&1 | app` (control: without `2>&1`). The app writes a bad line while message 1 waits, reads that message, and dies."""
    a, b = Fleet(folder, cell=True).call()
    reader, writer = os.pipe()
    os.set_blocking(reader, False)
    b.process = spawn(b.command("--state", b.state), stdin=subprocess.PIPE, stdout=writer, stderr=subprocess.DEVNULL if is_control else writer)
    a.start(), admit(a), a.write(send="pay 10")
    limit = now() + 10
    while now() < limit and b'"control"' not in (waiting := peek(reader)):
        read_line(reader) if waiting else sleep(0.01)
    b.write(nonsense=1), sleep(0.5)
    bodies = [read_line(reader)["body"]]
    sleep(0.5), os.close(reader), sleep(0.5), b.kill()
    b.start("--state", b.state), sleep(4)
    return len(bodies + b.bodies()) != 1, bodies + b.bodies()


def peek(fd):
    """What waits in a pipe, by tee(2)."""
    r, w = os.pipe()
    size = ctypes.CDLL(None).tee(fd, w, 65536, 2)
    data = os.read(r, size) if size > 0 else b""
    os.close(r), os.close(w)
    return data


def first_process(folder, is_control):
    """`connect --state` is process 1, as in a container (control: it is not), and gets SIGTERM."""
    a, b = Fleet(folder).call()
    command = a.command("--state", a.state)
    a.command = lambda: ["unshare", "--fork", *["--pid"] * (not is_control), *command]
    a.start(), b.start(), admit(a, b)
    os.kill(int(Path(f"/proc/{a.process.pid}/task/{a.process.pid}/children").read_text().split()[0]), signal.SIGTERM)
    has_ended = until(lambda: a.process.poll() is not None, 10)
    return not has_ended, f"ended within 10 s: {has_ended}"


def slow_reader(folder, is_control, wait_s="0", state=""):
    """A sends three messages, and hangs up so many seconds later. B's app reads nothing for 70 s (control: 40 s). If B ends unsettled, it is run again."""
    a, b = Fleet(folder, cell=True).call()
    flags = ["--state", b.state] * bool(state)
    a.start(), b.start(*flags, reads=False)
    admit(a)
    for n in range(3):
        a.write(send=f"order {n + 1}")
    sleep(float(wait_s)), a.write(hangup=True)
    sleep(40 if is_control else 70)
    background(b.read, b.process.stdout, b.events)
    ended, bodies = end(b), b.bodies()
    first = f"{bodies}, {ended['reason']}, settled {ended['settled']}, status {b.process.returncode}"
    if not ended["settled"]:
        again = end(b.start(*flags))
        bodies += b.bodies()
        first += f". Its second: {[it['event'] for it in b.story()]}, {again['reason']}, settled {again['settled']}"
    return len(bodies) != 3 or not ended["settled"], f"A had {a.last('acked')} acked, and status {a.process.poll()}. B's first run: {first}. In all: {bodies}"


def after_goodbye(folder, is_control):
    """A has hung up (control: was killed) before B joined. The same command is run again, with three more messages."""
    a, b = Fleet(folder, cell=True).call()
    a.start(), a.write(send="first")
    need(lambda: a.last("acked") == 1, 10, "no ack")
    a.kill() if is_control else (a.write(hangup=True), end(a))
    a.start()
    for n in range(3):
        a.write(send=f"more {n}")
    a.write(hangup=True)
    ended = end(a)
    b.start(), end(b)
    missing = 4 - len(b.bodies())
    return missing > ended["unacknowledged"] + len(a.saw("error")), f"A: status {a.process.returncode}, {a.story()}\nB got {b.bodies()}"


def who_hung_up(folder, is_control, kind="cell"):
    """A sends a message and hangs up. B's app has yet to read it when B gets SIGTERM (control: it gets none)."""
    a, b = Fleet(folder, cell=kind == "cell").call()
    a.start(), b.start("--state", b.state, reads=False)
    admit(a)
    a.write(send="bye"), a.write(hangup=True)
    sleep(2)
    if is_control:
        background(b.read, b.process.stdout, b.events)
    else:
        b.process.terminate(), b.process.wait(), b.process.stdout.close()
        b.start("--state", b.state)
    ours, theirs = end(b), end(a)
    return ours["reason"] != "peer_hung_up" or not b.saw("peer_hung_up"), f"A's reason {theirs['reason']}; B: {b.story()}"


def who_hung_up_again(folder, is_control):
    """A hangs up, and both end. A's command is run again (control: B's)."""
    a, b = Fleet(folder, cell=True).call()
    a.start("--state", a.state), b.start("--state", b.state)
    admit(a, b)
    a.write(hangup=True)
    party, other = (b, a) if is_control else (a, b)
    first, _ = end(party)["reason"], end(other)
    second = end(party.start("--state", party.state))["reason"]
    return first != second, f"first {first}, then {second}"


main({"dropped": dropped, "shared-errors": shared_errors, "slow-reader": slow_reader, "fifo": fifo, "first-process": first_process, "after-goodbye": after_goodbye, "who-hung-up": who_hung_up, "who-hung-up-again": who_hung_up_again})
