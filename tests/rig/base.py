"""What every case needs: the program, waiting, processes and folders that are cleaned up, probes, cuts and the verdict."""

import atexit
import contextlib
import itertools
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.request

MESHLINE = PROGRAM = os.path.abspath(os.environ.get("MESHLINE", "target/release/meshline"))
CONTROL = "--control" in sys.argv
WORDS = [word for word in sys.argv[1:] if not word.startswith("--")]
HTTP = urllib.request.build_opener(urllib.request.ProxyHandler({}))
BEGAN = time.time()
children, folders, tables = [], [], itertools.count()


class SetUp(Exception):
    """The case could not get as far as its trigger."""


def say(*words, **how):
    print(f"{time.time() - BEGAN:7.2f}", *words, flush=True, **how)


def need(value, what):
    if not value:
        raise SetUp(what)
    return value


def until(test, seconds, what=None, step=0.05):
    """The first true result of `test`, or its last. With `what`, the set-up fails if none is true."""
    deadline = time.monotonic() + seconds
    while not (result := test()) and time.monotonic() < deadline:
        time.sleep(step)
    need(result or not what, f"waited in vain for {what}")
    return result


def isolate():
    """Starts this script again in a network namespace of its own, unless that has been done."""
    network = os.readlink("/proc/self/ns/net")
    if "OUTER_NETWORK" not in os.environ:
        os.environ["OUTER_NETWORK"] = network
        os.execv("clients/js/test/isolated", ["isolated", sys.executable, "-Bu", *sys.argv])
    need(network != os.environ["OUTER_NETWORK"], "it needs a network namespace of its own")


def scratch_folder():
    folders.append(folder := tempfile.mkdtemp(prefix="meshline-"))
    return folder


def start_process(command, **options):
    children.append(child := subprocess.Popen(list(map(str, command)), process_group=0, **options))
    return child


def end_process(child, how=signal.SIGKILL):
    """A kill takes its own children too."""
    if child.poll() is None:
        with contextlib.suppress(ProcessLookupError):
            (os.killpg if how == signal.SIGKILL else os.kill)(child.pid, how)
    child.wait()


@atexit.register
def clean_up():
    for child in children:
        end_process(child)
    while folders:
        if os.environ.get("KEEP"):
            print("kept", folders.pop())
        else:
            shutil.rmtree(folders.pop(), ignore_errors=True)


def admin_page(ip, path, port=9400):
    """The text of a relay's page, or None if it does not answer with success."""
    with contextlib.suppress(OSError), HTTP.open(f"http://{ip}:{port}{path}", timeout=2) as page:
        return page.read().decode()


def gate_report(ip):
    """What a store says of itself, or None."""
    with contextlib.suppress(OSError, ValueError), socket.create_connection((ip, 2381), 1) as gate:
        return json.loads(gate.makefile().readline())


def node_serves(ip, is_store):
    if is_store:
        return bool((gate_report(ip) or {}).get("store_status", {}).get("serving"))
    return admin_page(ip, "/readyz") is not None


def nft(script):
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)


def drop(*matches):
    """Drops what these nft matches describe, until the function that is returned is called."""
    table, rules = f"cut{next(tables)}", "".join(f"{match} drop\n" for match in matches)
    nft(f"table inet {table} {{ chain it {{ type filter hook input priority 0;\n{rules}}}\n}}\n")
    return lambda: nft(f"delete table inet {table}\n")


def named_case(cases):
    need(WORDS and WORDS[0] in cases, f"name one case of: {' '.join(cases)}")
    return cases[WORDS[0]]


def play(story):
    """Runs `story`, which returns whether the bug showed and what it saw. Exits with 1 if it did, or 2 if it could not run."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        isolate()
        shows, seen = story()
        status, line = int(bool(shows)), f"{'BROKEN' if shows else 'held'}: {seen}"
    except Exception as error:
        if not isinstance(error, SetUp):
            traceback.print_exc()
        status, line = 2, f"set-up failed: {error}"
    clean_up()
    print(line, flush=True)
    # An ordinary exit would wait for any thread that the story has left running.
    atexit._run_exitfuncs()
    os._exit(status)
