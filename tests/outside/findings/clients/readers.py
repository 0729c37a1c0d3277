#!/usr/bin/env python3
"""Usage, from the root of a checkout: python3 PATH/readers.py CASE [--control]. Exits 1 if the bug shows, 0 if not, 2 if its set-up failed."""

import base64, random, select

from rig.parties import *


def line_from(fd, seconds=5):
    """Reads one line, and not a byte more."""
    line = b""
    while not line.endswith(b"\n"):
        if not select.select([fd], [], [], seconds)[0] or not (byte := os.read(fd, 1)):
            return None
        line += byte
    return json.loads(line)


def up_to(fd, kind):
    while (event := line_from(fd)) and event["event"] != kind:
        pass
    if not event:
        raise SetUp(f"no {kind}")
    return event


def has_a_message(end):
    """Takes other lines, and leaves a message in the socket."""
    while select.select([end], [], [], 5)[0]:
        if end.recv(30, socket.MSG_PEEK).startswith(b'{"event": "control"'):
            return
        line_from(end.fileno())
    raise SetUp("no message came")


def pair(kind):
    if kind == "unix":
        return socket.socketpair()
    with socket.create_server(("127.0.0.1", 0)) as server:
        theirs = socket.create_connection(server.getsockname())
        return server.accept()[0], theirs


def filtered(folder, control, kind="unix"):
    """As under inetd or `socat EXEC`, one socket is the input and output of `FILTER | meshline connect`. The app dies with a message unread.
    In the control the filter reads something else."""
    fleet, lost, rounds = Fleet(folder, cell=True), 0, 5
    for _ in range(rounds):
        a, b = fleet.call()
        ours, theirs = pair(kind)
        # The filter ends without ending the input, so that the call goes on.
        script = f'(cat {"</dev/null" * control}; sleep 100) | "$@"'
        b.process = spawn(["sh", "-c", script, "sh", *b.command("--state", b.state)], stdin=theirs, stdout=theirs, stderr=subprocess.DEVNULL)
        theirs.close(), a.start(), up_to(ours.fileno(), "admitted"), admit(a)
        a.write(send="one"), has_a_message(ours), sleep(0.3), ours.close(), sleep(1)
        told = a.last("delivered")
        b.kill(), b.start("--state", b.state), a.write(send="two")
        need(lambda: "two" in b.bodies(), 10, "the call did not resume")
        a.write(hangup=True), until(lambda: b.saw("ended"), 10)
        print(f"A was told delivered {told} before the restart; the app got {b.bodies()}; settled {b.last('ended', 'settled')}")
        lost += "one" not in b.bodies()
    return lost > 0, f"{lost} of {rounds} unread messages were lost"


def read_then_gone(folder, control, kind="unix"):
    """One socket is connect's input and output. The app reads a whole message, gives its receipt and dies at once; in the control, 50 ms later."""
    fleet, repeats, rounds = Fleet(folder, cell=True), 0, 5
    for _ in range(rounds):
        a, b = fleet.call()
        ours, theirs = pair(kind)
        b.start("--receipts", "--state", b.state, stdin=theirs, stdout=theirs), theirs.close()
        a.start(), up_to(ours.fileno(), "admitted"), admit(a)
        a.write(send="one"), has_a_message(ours), sleep(0.3)
        assert line_from(ours.fileno())["body"] == "one"
        ours.sendall(b'{"done": 1}\n'), sleep(0.05 * control), ours.close()
        until(lambda: b.process.poll() is not None, 3), b.kill(), b.start("--state", b.state), until(lambda: b.saw("ended"), 3)
        repeats += "one" in b.bodies()
        a.kill(), b.kill()
    return repeats > 0, f"{repeats} of {rounds} messages that had been read were printed again"


def resumed_received(folder, control):
    """`while :; do meshline connect --state; done | app`. connect is killed while the app is busy for 3 s; in the control, for 0.3 s."""
    fleet = Fleet(folder, cell=True)
    a, b = fleet.call()
    ours, theirs = os.pipe()
    b.start("--state", b.state, stdout=theirs), a.start(), up_to(ours, "admitted"), admit(a)
    a.write(send="one"), up_to(ours, "control"), a.write(send="two"), a.write(send="three"), sleep(0.3)
    b.kill(), b.start("--state", b.state, stdout=theirs), sleep(0.3 if control else 3)
    seen = []
    while event := line_from(ours, 1.5):
        seen += [(event["event"], event.get("seq", event.get("received")))] * (event["event"] in ("control", "resumed"))
    at = [kind for kind, _ in seen].index("resumed")
    return seen[at][1] != ([("", 1)] + seen)[at][1], f"after message 1 the app read {seen}"


def bad_line(folder, control):
    """The app is busy, and a message waits for it. It writes a message that is too large, and then a good one and a hang-up."""
    fleet = Fleet(folder, cell=True)
    a, b = fleet.call()
    b.start(reads=False), a.start(), up_to(b.process.stdout.fileno(), "admitted"), admit(a)
    a.write(send="one"), sleep(1)
    b.write(send="x" * (100 if control else 20000)), b.write(send="good"), b.write(hangup=True)
    until(lambda: "good" in a.bodies(), 10)
    return "good" not in a.bodies(), f"10 s later A had {[it[:5] for it in a.bodies()]}"


def slow_at_the_end(folder, control, who="b", cell="cell", state="", pause="40"):
    """A says 20 things. `who` hangs up while B's reader is busy for 40 s; in the control, for 2 s."""
    fleet = Fleet(folder, cell=cell == "cell")
    a, b = fleet.call()
    b.start(*["--state", b.state] * (state == "state"), reads=False), a.start(), up_to(b.process.stdout.fileno(), "admitted"), admit(a)
    for n in range(20):
        a.write(send=str(n))
    sleep(2), dict(a=a, b=b)[who].write(hangup=True), sleep(2 if control else int(pause))
    background(b.read, b.process.stdout, b.events), until(lambda: b.saw("ended") and a.saw("ended"), 40), sleep(0.3)
    ends = [(it.last("ended", "reason"), it.last("ended", "settled"), it.process.poll()) for it in (a, b)]
    return len(b.bodies()) < 20 or not b.last("ended", "settled"), f"acked {a.last('acked')}, delivered {a.last('delivered')}; B's app got {len(b.bodies())} of 20; A and B ended {ends}; errors {a.saw('error') + b.saw('error')}"


def tcp_pace(folder, control):
    """The app echoes each of 200 messages, on one TCP socket. The control has a Unix socket."""
    fleet = Fleet(folder)
    a, b = fleet.call()
    ours, theirs = pair("unix" if control else "tcp")
    b.start("--receipts", stdin=theirs, stdout=theirs), a.start(), up_to(ours.fileno(), "admitted"), admit(a)
    def echo():
        for line in ours.makefile("rb"):
            if (event := json.loads(line))["event"] == "control":
                ours.sendall(json.dumps({"send": event["body"], "done": event["seq"]}).encode() + b"\n")
    background(echo)
    began = now()
    for n in range(200):
        a.write(send=str(n))
    until(lambda: len(a.bodies()) == 200, 40)
    return now() - began > 5, f"{len(a.bodies())} echoes in {now() - began:.1f} s"


def tcp_busy(folder, control):
    """One message waits 5 s for a TCP reader. The control has a Unix socket."""
    fleet = Fleet(folder)
    a, b = fleet.call()
    ours, theirs = pair("unix" if control else "tcp")
    b.start("--receipts", stdout=theirs), a.start(), up_to(ours.fileno(), "admitted"), admit(a), a.write(send="one"), has_a_message(ours)
    used = lambda: sum(map(int, open(f"/proc/{b.process.pid}/stat").read().split()[13:15]))
    before = used()
    sleep(5)
    return (share := (used() - before) / 5) > 20, f"connect used {share:.0f}% of a core while it waited"


def closed_parent(folder, control):
    """`--state` is relative, and a folder above the working one can't be searched, as after `sudo -u`."""
    fleet = Fleet(folder)
    a, b = fleet.call()
    (work := folder / "home" / "work").mkdir(parents=True)
    script = f'chmod {700 if control else 0} .. && exec setpriv --bounding-set=-all --inh-caps=-all "$@"'
    b.process = spawn(["sh", "-c", script, "sh", *b.command("--state", "state")], cwd=work, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    background(b.read, b.process.stdout, b.events), a.start(), a.write(send="one"), until(b.bodies, 5)
    (folder / "home").chmod(0o700)
    return not b.bodies(), f"B got {b.bodies()}, and its exit status is {b.process.poll()}"


def kills(folder, control, kind="pipe", seconds="40"):
    """Random bytes, and random deaths of connect, of its reader, or of both in either order. The state file is a link."""
    fleet, dice, said, got, deaths = Fleet(folder, cell=True), random.Random(), [], [], 0
    a, b = fleet.call()
    a.start(), b.state.symlink_to(folder / "elsewhere")
    def take(line):
        if line.endswith(b"\n") and (event := json.loads(line))["event"] == "control":
            got.append(event["body"].encode() if "body" in event else base64.b64decode(event["body_base64"]))
    def read(fd, seconds):
        line = b""
        while not line.endswith(b"\n"):
            if not select.select([fd], [], [], 5 if line else seconds)[0] or not (byte := os.read(fd, 1)):
                return False
            line += byte
        return take(line) or True
    end = now() + int(seconds)
    while True:
        ours, theirs = os.pipe() if kind == "pipe" else [it.detach() for it in pair(kind)]
        b.start("--state", b.state, stdout=theirs), os.close(theirs)
        if now() > end:
            break
        for _ in range(10 * (len(said) - len(got) < 20)):
            said.append(len(said).to_bytes(2) + dice.randbytes(dice.choice([0, 1, 20] * 3 + [16382])))
            a.write(send_base64=base64.b64encode(said[-1]).decode())
        for _ in range(dice.randrange(3, 14)):
            read(ours, 0.3)
        sleep(dice.choice([0, 0, 0.001, 0.01, 0.1]))
        who, deaths = dice.randrange(3), deaths + 1
        if who == 0:
            b.kill()
            while read(ours, 5):
                pass
            os.close(ours)
        elif who == 1:
            b.kill(), sleep(dice.choice([0, 0.02])), os.close(ours)
        else:
            os.close(ours), sleep(dice.choice([0, 0.02])), b.kill()
    while len(set(got)) < len(said) and read(ours, 5):
        pass
    return got != said, f"{deaths} deaths, {len(said)} messages, {len(set(said) - set(got))} lost, {len(got) - len(set(got))} repeated, {len(set(got) - set(said))} altered"


main({it.__name__.replace("_", "-"): it for it in (filtered, read_then_gone, resumed_received, bad_line, slow_at_the_end, tcp_pace, tcp_busy, closed_parent, kills)})
