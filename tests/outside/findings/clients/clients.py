#!/usr/bin/env python3
"""Usage, from the root of a checkout: python3 PATH/clients.py CASE [--control]. Exits 1 if the bug shows, 0 if not, and 2 if its set-up failed."""

import re

from rig.parties import *


def list_secrets(fleet, *files):
    for relay in fleet.relays:
        file = fleet.home / relay / "relay.toml"
        draft = file.with_suffix(".new")
        draft.write_text(re.sub(r"(?m)^fleet_secret_files = .*", f"fleet_secret_files = {json.dumps(files)}", file.read_text()))
        draft.chmod(0o600)
        draft.rename(file)
    sleep(3)


def rotated_secret(folder, control):
    """The fleet secret is rotated by the runbook during a call that outlives its token. Then A is killed, and run again with its state."""
    fleet = Fleet(folder, cell=True)
    a, b = fleet.call("--valid-s", 20)
    a.start("--state", a.state), b.start(), admit(a, b), a.talk(), b.talk()
    sleep(3)
    if not control:
        run(PROGRAM, "keygen", "--kind", "fleet", folder / "next.key")
        for relay in fleet.relays:
            shutil.copy(folder / "next.key", fleet.home / relay / "next.key")
        list_secrets(fleet, "fleet.key", "next.key"), list_secrets(fleet, "next.key", "fleet.key")
    sleep(62)
    if not control:
        for relay in fleet.relays:
            shutil.copy(folder / "next.key", fleet.home / relay / "fleet.key")
        list_secrets(fleet, "fleet.key")
    need(lambda: b.hears(now() - 1) > 40, 2, "the call did not outlive the rotation")
    a.kill()
    killed = now()
    a.start("--state", a.state), b.write(send="hello")
    until(lambda: a.saw("ended") or b.hears(killed + 1) > 200, 80)
    return b.hears(killed + 1) <= 200, f"{now() - killed:.0f} s after the restart B had heard {b.hears(killed + 1)} packets; A printed {a.story()}"


def removed_issuer(folder, control):
    """The issuer's key is removed during a call, as if stolen. Then A is paused for 40 s. The control keeps the key."""
    fleet = Fleet(folder)
    a, b = fleet.call()
    a.start(), b.start(), admit(a, b), a.talk(), b.talk()
    if not control:
        key = re.search(r"[\w-]{43}", run(PROGRAM, "keygen", "--kind", "issuer", folder / "next.key")).group(0)
        directory = fleet.home / "directory.toml"
        directory.write_text(re.sub(r"(?m)^issuers = .*", f'issuers = ["{key}"]', directory.read_text()))
        os.chdir(folder), run(PROGRAM, "publish", "--wait")
    sleep(5)
    need(lambda: b.hears(now() - 1) > 40, 5, "the call did not outlive the removal")
    a.process.send_signal(signal.SIGSTOP), sleep(40), a.process.send_signal(signal.SIGCONT)
    back = now()
    until(lambda: b.saw("ended") or b.hears(back) > 200, 60)
    return b.hears(back) <= 200, f"{now() - back:.0f} s after A was back, B had heard {b.hears(back)} packets, and printed {[(it['event'], it.get('reason')) for it in b.story()]}"


def restart_on_a_full_link(folder, has_state, kbps, wait):
    fleet = Fleet(folder, "--link-mbps", 8)
    a, b = fleet.call("--video")
    flags = ["--state", a.state] * has_state
    a.start(*flags), b.start(), admit(a, b)
    for party in (a, b):
        party.talk(lambda party=party: party.last("rate", "video_kbps") * 0.9)
    sleep(2)
    if kbps < 1500:
        a.write(video_kbps=kbps), b.write(video_kbps=kbps)
        need(lambda: a.saw("video_granted") and b.saw("video_granted"), 5, "the rate was not lowered")
        sleep(3)
    for rate in (1500, 300, 0):
        for _ in range(12):
            c, d = fleet.call("--video-kbps", rate)
            c.start(), d.start()
            need(lambda: c.saw("admitted") or c.saw("refused"), 10, "a call had no answer")
            if c.saw("refused"):
                break
    sleep(wait)
    need(lambda: a.last("rate", "video_kbps") == kbps, 1, "A did not keep its rate")
    a.kill(), a.start(*flags), admit(a)
    sleep(40)
    rates = [(event["video_kbps"], event["reason"]) for event in a.saw("rate")]
    return rates[-1][0] < kbps, f"A had {kbps} kbit/s reserved. In the 40 s after its restart it was told {rates}; B got {b.hears(now() - 5, stream=1)} video packets in the last 5 s"


def lapsed_ticket(folder, control):
    """Other calls fill the link. 80 s into its call, A is killed and run again at once. The control has no state file."""
    return restart_on_a_full_link(folder, not control, 1500, 80)


def lowered_rate(folder, control):
    """Both parties lower their video, and other calls fill the link. A is killed and run again at once. The control has no state file."""
    return restart_on_a_full_link(folder, not control, 300, 3)


def failed_sync(folder, control):
    """B appends to a file, whose first sync fails. What was not synced is then lost, as the kernel allows. The same command is run again."""
    fleet = Fleet(folder, cell=True)
    a, b = fleet.call()
    a.start()
    with open(path := folder / "output", "ab") as output:
        fault = ["strace", "-f", "-o", "/dev/null", "-P", path, "-e", "trace=fdatasync,fsync", "-e", "inject=fdatasync,fsync:error=EIO"]
        b.process = spawn(fault * (not control) + b.command("--state", b.state), stdin=subprocess.PIPE, stdout=output, stderr=subprocess.DEVNULL)
        need(lambda: '"rate"' in path.read_text(), 15, "the call was not admitted")
        os.fsync(output.fileno())
        synced = path.stat().st_size
        a.write(send="one")
        until(lambda: b.process.poll() is not None, 3)
        b.kill()
        if not control:
            output.truncate(synced)
        b.start("--state", b.state, stdout=output)
    a.write(send="two"), until(lambda: a.last("delivered") == 2, 15), a.write(hangup=True)
    need(lambda: b.process.poll() is not None, 20, "B did not end")
    got = [event["body"] for event in map(json.loads, path.read_text().splitlines()) if event["event"] == "control"]
    return got != ["one", "two"], f"A was told that {a.last('delivered')} were delivered; B's file has {got}; B's exit status is {b.process.poll()}"


def reader_dies(folder, control):
    """B's app is busy, and crashes with lines unread in its pipe. The same command is then run again. In the control the app reads them first."""
    fleet = Fleet(folder, cell=True)
    a, b = fleet.call()
    a.start(), b.start("--state", b.state, reads=False), admit(a)
    said = [f"message {number}" for number in range(1, 101)]
    for text in said:
        a.write(send=text)
    need(lambda: a.last("acked") == 100, 20, "the messages were not acknowledged")
    until(lambda: a.last("delivered") == 100, 10)
    told, got = a.last("delivered"), []
    while control and len(got) < 100:
        got += [event["body"] for event in [json.loads(b.process.stdout.readline())] if event["event"] == "control"]
    b.process.stdout.close()
    a.write(send=(said := [*said, "the last"])[-1])
    until(lambda: b.process.poll() is not None, 5)  # It exits with 2 at its next line.
    b.kill(), b.start("--state", b.state)
    until(lambda: "the last" in b.bodies(), 30)
    a.write(hangup=True)
    need(lambda: a.saw("ended") and b.saw("ended"), 20, "the call did not end")
    got += b.bodies()
    return got != said, f"A was told that {told} were delivered before B's app had read any, and {a.last('delivered')} in the end; the app got {len(got)} of {len(said)}; B ended with settled={b.last('ended', 'settled')}, status {b.process.wait()}"


def gives_up(folder, control, linger="5", count="2900"):
    """A is given a file of short messages, and hangs up at its end. B joins a little later. No fault. In the control A has a long `--linger`."""
    fleet = Fleet(folder, cell=True)
    a, b = fleet.call()
    said = [f"{number}" for number in range(int(count))]
    (folder / "input").write_text("".join(json.dumps({"send": text}) + "\n" for text in said))
    a.start("--linger", 600 if control else linger, stdin=open(folder / "input"))
    need(lambda: a.last("acked") >= len(said) - 900, 120, "the messages were not acknowledged")
    b.start()
    need(lambda: a.saw("ended") and b.saw("ended"), 400, "the call did not end")
    return b.bodies() != said or a.last("acked") < len(said), (
        f"A left {a.last('ended', 'at') - a.last('delivered', 'at'):.2f} s after its last receipt, with status {a.process.wait()}, {a.last('delivered')} delivered and {a.last('acked')} of {len(said)} acknowledged; "
        f"B got {len(b.bodies())}, and ended {b.last('ended', 'reason')} with status {b.process.wait()}"
    )


def stuck_at_resume(folder, control):
    """A supervisor gives each run the same pipe, whose reader is stuck. B is killed and run again; in the control it is left alone."""
    fleet = Fleet(folder, cell=True)
    a, b = fleet.call()
    _, theirs = os.pipe()
    a.start(), b.start("--state", b.state, stdout=theirs), admit(a), a.talk(), b.talk()
    for number in range(8):
        a.write(send=f"{number}".ljust(16000, "."))
    sleep(10)
    need(lambda: b.hears(now() - 1) > 40, 5, "no media came")
    if not control:
        b.kill(), b.start("--state", b.state, stdout=theirs)
    sleep(10)
    heard = [party.hears(now() - 5) for party in (a, b)]
    return min(heard) < 100, f"in the last 5 s A and B heard {heard} audio packets; A printed {[it['event'] for it in a.story() if it['event'] not in ('acked', 'delivered')]}"


def cut_line(folder, control):
    """A supervisor gives each run the same Unix socket, whose buffer is shorter than a line. B is killed in the middle of a long line; in the control, after it."""
    fleet = Fleet(folder, cell=True)
    a, b = fleet.call()
    ends = socket.socketpair()
    ends[1].setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 4096)
    ours, theirs = (end.fileno() for end in ends)
    a.start(), b.start("--state", b.state, stdout=theirs), admit(a)
    b.write(send="from B")
    need(a.bodies, 5, "B's message did not come")
    os.set_blocking(ours, False)
    text = b""

    def read(most=1 << 22):
        nonlocal text
        with contextlib.suppress(BlockingIOError):
            text += os.read(ours, most)
        return text

    for number in range(3 if control else 8):
        a.write(send=f"{number}".ljust(16000, "\x01"))  # JSON makes six bytes of each, which no one write can pass.
    # The reader keeps up until the first long line has begun; in the control, until the last has ended.
    need(lambda: read().count(b'"control"') == 3 and text.endswith(b"\n") if control else b'"control"' in read(256), 20, "no long line came")
    need(lambda: a.last("acked") >= 3, 20, "the messages were not acknowledged")
    sleep(8)
    b.kill()
    if read().endswith(b"\n") and not control:
        raise SetUp("no line was cut")
    b.start("--state", b.state, stdout=theirs)
    a.write(hangup=True)
    end = now() + 30
    while b'"ended"' not in text and now() < end:
        with contextlib.suppress(BlockingIOError):
            text += os.read(ours, 1 << 22)
        sleep(0.01)
    events, bad = [], []
    for line in text.split(b"\n")[:-1]:
        try:
            events.append(json.loads(line)["event"])
        except ValueError:
            bad.append(line[:40] + b" ... " + line[-80:])
    return "resumed" not in events, f"{events.count('resumed')} `resumed` events, {events.count('control')} messages; lines that are not JSON: {bad}"


def nonblocking_input(folder, control):
    """A's input is open and idle, and has O_NONBLOCK set."""
    fleet = Fleet(folder)
    a, b = fleet.call()
    theirs, ours = os.pipe()
    a.start(stdin=theirs), b.start(), admit(a, b), a.talk()
    os.set_blocking(theirs, control)  # As any other program that shares it may do at any time.
    os.write(ours, b'{"send": "hello"}\n')
    until(lambda: b.saw("ended"), 5)
    return bool(b.saw("ended")), f"nobody hung up; A printed {[(it['event'], it.get('reason')) for it in a.story()]}"


def nonblocking_output(folder, control):
    """B's output has O_NONBLOCK set, and its reader is behind."""
    fleet = Fleet(folder)
    a, b = fleet.call()
    ours, theirs = os.pipe()
    os.set_blocking(theirs, control)
    a.start(), b.start(stdout=theirs), admit(a), a.talk()
    for number in range(6):
        a.write(send=f"{number}".ljust(16000, "."))
    sleep(8)
    heard = b.hears(now() - 2)
    return heard < 50, f"with its reader behind, B's exit status is {b.process.poll()}, and it passed on {heard} audio packets in the last 2 s"


def after_ended(folder, control):
    """A's input keeps coming when B hangs up."""
    fleet, wrong = Fleet(folder), []
    for _ in range(20):
        a, b = fleet.call()
        feeder = spawn(["cat"] if control else ["yes", '{"send": "a message"}'], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        a.start(stdin=feeder.stdout), b.start(), admit(a, b), b.write(hangup=True)
        need(lambda: a.process.poll() is not None, 60, "A did not end")
        sleep(0.5), kill(feeder)
        kinds = [event["event"] for event in a.events]
        wrong += [len(kinds) - 1 - kinds.index("ended")] * (kinds[-1] != "ended")
    return bool(wrong), f"`ended` was not the last line in {len(wrong)} of 20 calls; lines after it: {wrong}"


def c_acknowledgement(folder, control):
    """A C app sends a message, and crashes a second later. In the control it takes its events first."""
    fleet = Fleet(folder, cell=True)
    a, b = fleet.call()
    b.start()
    first = Library(a, a.state)
    need(lambda: first.take(10, lambda: first.saw("admitted")), 0, "the call was not admitted")
    first.say(b"hello")
    need(b.bodies, 5, "the message did not come")
    first.take(1) if control else sleep(1)
    first.free()
    second = Library(a, a.state)
    second.take(5)
    getter = getattr(second.c, "meshline_acked_before", None)  # Either this or an event would mend it.
    before = getter and getter(second.call)
    second.c.meshline_hang_up(second.call)
    second.take(10, lambda: second.saw("ended"))
    is_told = first.saw("acked") or second.saw("acked") or before
    return not is_told, f"B got {b.bodies()}; meshline_sent_before is {second.c.meshline_sent_before(second.call)}; A's events were {[it[0] for it in first.events]} and then {[it[0] for it in second.events]}"


def largest_packet(folder, control):
    """The C library sends video packets of the largest size to `connect`."""
    fleet = Fleet(folder)
    a, b = fleet.call("--video-kbps", 5000)
    b.start()
    c = Library(a)
    need(lambda: c.take(10, lambda: c.saw("admitted")), 0, "the call was not admitted")
    taken = 0
    for _ in range(5):
        sleep(0.5)
        taken += c.media(1, bytes(65507 if control else 65535)) == OK
    sleep(0.5), b.write(hangup=True), c.take(5, lambda: b.saw("ended"))
    need(lambda: b.saw("ended"), 5, "B did not end")
    return b.last("ended", "received") != len(b.heard[1]), f"{taken} were sent, and {len(b.heard[1])} came out; B printed {b.story()[2:]}"


def port_zero(folder, control):
    """B has no use for audio, and gives `--audio-out 0`."""
    fleet = Fleet(folder)
    a, b = fleet.call("--video")
    b.outputs[0] *= control
    a.start(), b.start()
    if until(lambda: b.process.poll() is not None, 1):
        return b.process.returncode != 2, f"B exited with {b.process.returncode}"
    admit(a, b), a.talk(500), sleep(5)
    a.talking = None
    sleep(0.5)
    return len(b.heard[1]) < 0.95 * len(a.sent[1]), f"B ran, and passed on {len(b.heard[1])} of {len(a.sent[1])} video packets"


def linked_state(folder, control):
    """A's state file is a link to a lasting volume, which a start script makes anew. In the control, `--state` names the volume's file."""
    fleet = Fleet(folder, cell=True)
    a, b = fleet.call()
    (volume := folder / "volume").mkdir()
    b.start()
    for number in (1, 2):
        (home := folder / f"run-{number}").mkdir()
        (home / "state").symlink_to(volume / "state")
        a.start("--state", (volume if control else home) / "state"), admit(a)
        for text in ["one", "two", "three"][a.last("resumed", "sent") : number + 1]:
            a.write(send=text)
        need(lambda: ["two", "three"][number - 1] in b.bodies() or a.saw("error"), 10, "the messages did not come")
        sleep(1), a.kill()
    return len(set(b.bodies())) < len(b.bodies()), f"B got {b.bodies()}; the volume's file has {(volume / 'state').stat().st_size} bytes; A's second run printed {[it['event'] for it in a.story()]}"


def changed_folder(folder, control):
    """A C app names its state file by a relative path, and then changes its working folder. It talks on, and crashes."""
    fleet = Fleet(folder, cell=True)
    a, b = fleet.call()
    b.start(), os.chdir(folder), os.mkdir("elsewhere")
    first = Library(a, "state")
    os.chdir("." if control else "elsewhere")
    for number in range(1, 161):
        first.say(bytes(16000))
        need(lambda: first.take(20, lambda: len(first.saw("acked")) == number), 0, "a message was not acknowledged")
    first.free(), os.chdir(folder)
    second = Library(a, "state")
    second.take(3)
    sent = second.c.meshline_sent_before(second.call)
    return sent != 160, f"160 were acknowledged, and meshline_sent_before is {sent}; errors: {second.saw('error')}; in the other folder: {os.listdir('elsewhere')}"


main({name.replace("_", "-"): case for name, case in globals().items() if getattr(case, "__module__", "") == "__main__" and case.__doc__})
