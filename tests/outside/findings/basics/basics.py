#!/usr/bin/env python3
"""A long power cut of the stores, a join after an edit, and a message that is not text.

    basics.py outage_live | outage_rerun | edits_undone | binary_message  [--control] [--defaults]

The outages last 22 s, or 610 s with --defaults. The cell is then in doubt, with all of its mail.
"""
import ctypes, os, re, subprocess, sys, time, tomllib, urllib.request
from rig.basics import IS_CONTROL, PROGRAM, Fleet, Party, SetupFailed, kill, main, wait_for

HAS_DEFAULTS = "--defaults" in sys.argv
OUTAGE_S = 3 if IS_CONTROL else 610 if HAS_DEFAULTS else 22


def fleet_with_a_cell():
    return Fleet(["london", "london", "paris", "paris", *["london store=0"] * 3])


def start_in_doubt(fleet, names):
    for name in names * (not IS_CONTROL):
        (fleet.homes[name].parent / "data/lost").touch()  # The gate's own mark of a loss.
    fleet.start(*names)


def have_acknowledged(fleet, count):
    fleet.start()
    time.sleep(3)
    fleet.run("mint", "--from", "london", "--to", "paris", "a.json", "b.json")
    a = Party(fleet, "a.json", "--state", "a.state", "--linger", 5)
    for number in range(1, count + 1):
        a.say(send=f"message {number}")
    wait_for("acknowledgements", lambda: a.last("acked") == count)
    return a


def verdict(a, receivers, acknowledged):
    got = [event["body"] for b in receivers for event in b.of("control")]
    wanted = [f"message {number}" for number in range(1, acknowledged + 1)]
    seen = f"{acknowledged} were acknowledged; B got {len(got)}, from {got[:1]} to {got[-1:]}; A was told `delivered` up to {a.last('delivered')}"
    return got[:acknowledged] != wanted, seen


def outage_live():
    """A is restarted once, with its latest state. B joins during the outage."""
    with fleet_with_a_cell() as fleet:
        a = have_acknowledged(fleet, 3)
        kill(a.process)
        a = Party(fleet, "a.json", "--state", "a.state")
        time.sleep(2)
        fleet.stop(*fleet.stores[:2])
        time.sleep(OUTAGE_S / 2)
        b = Party(fleet, "b.json", "--state", "b.state")
        time.sleep(OUTAGE_S / 2)
        start_in_doubt(fleet, fleet.stores[:2])
        a.say(send="message 4")
        wait_for(None, lambda: len(b.of("control")) >= 4, 25)
        return verdict(a, [b], 3)


def outage_rerun():
    """A hangs up during the outage, ends unsettled, and runs the same command again."""
    with fleet_with_a_cell() as fleet:
        a = have_acknowledged(fleet, 200)
        fleet.stop(*fleet.stores[:2])
        began = time.time()
        a.say(hangup=True)
        wait_for("A to end", lambda: a.of("ended"))
        time.sleep(max(0, began + OUTAGE_S - time.time()))
        start_in_doubt(fleet, fleet.stores[:2])
        time.sleep(3)
        a = Party(fleet, "a.json", "--state", "a.state", "--linger", 5)
        wait_for(None, lambda: a.of("ended"), 20)
        receivers = []
        for _ in range(2):
            receivers.append(b := Party(fleet, "b.json", "--state", "b.state", "--linger", 5))
            wait_for(None, lambda: b.of("ended"), 45)
            kill(b.process)
        return verdict(a, receivers, 200)


def edits_undone():
    """An edit of the directory is published and confirmed. Then another host joins."""
    with Fleet(["london", "new-york", "my-basement at=48.9,2.3 mbps=100"]) as fleet:
        fleet.start()
        file = fleet.folder / "fleet/directory.toml"
        text, count = re.subn(r"\bmbps = 100(\.0)?\b", "mbps = 40", file.read_text())
        if count != 1:
            raise SetupFailed(f"no such line in {text}")
        file.write_text(text)
        fleet.run("publish", "--wait")
        in_force = lambda: urllib.request.urlopen(f"http://{fleet.address('london-0')}:9400/v1/directory").read().decode()
        if not re.search(r"\bmbps = 40\b", in_force()):
            raise SetupFailed("the edit is not in force")
        if not IS_CONTROL:
            enrol = fleet.spawn(PROGRAM, "enrol", "hosts", "--open-admin", "--listen", f"{fleet.net}.200:9401", stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
            token = next(found[1] for line in enrol.stdout if (found := re.search(r"--token=(\S+)", line)))
            fleet.run("join", f"http://{fleet.net}.200:9401", f"--token={token}", "--out", "paris", f"{fleet.net}.4", "paris")
            time.sleep(2)
        is_kept = bool(re.search(r"\bmbps = 40\b", in_force()))
        return not is_kept, f"the confirmed capacity of 40 Mbit/s is {'still in force' if is_kept else 'gone from the relays'}"


def binary_message():
    """A party with the C library sends two messages to one with `connect`. Each must come out as something of its own."""
    bodies = [b"one", b"two"] if IS_CONTROL else [bytes.fromhex("089601"), bytes.fromhex("08c801")]
    with Fleet(["london", "paris"]) as fleet:
        fleet.start()
        fleet.run("mint", "--from", "london", "--to", "paris", "a.json", "b.json")
        b = Party(fleet, "b.json")
        c = ctypes.CDLL(os.path.join(os.path.dirname(PROGRAM), "libmeshline_ffi.so"))
        c.meshline_join.restype = ctypes.c_void_p
        call = ctypes.c_void_p(c.meshline_join((fleet.folder / "a.json").read_bytes(), None))
        for body in bodies:
            c.meshline_send_message(call, body, ctypes.c_size_t(len(body)), None)
        wait_for("both messages", lambda: len(b.of("control")) == 2)
        c.meshline_free(call)
        got = [{key: value for key, value in event.items() if key not in ("event", "stream", "seq")} for event in b.of("control")]
        return got[0] == got[1], f"{[body.hex() for body in bodies]} came out as {ascii(got)}"


main({case.__name__: case for case in (outage_live, outage_rerun, edits_undone, binary_message)})
