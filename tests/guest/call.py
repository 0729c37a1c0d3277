#!/usr/bin/python3
"""Places a call from London to Paris, and runs the arguments as a command in the middle of it.

It fails unless a message that was left in the mailbox arrives, and audio never stops for a second.
"""

import json
import socket
import subprocess
import sys
import threading
import time


def connect(credential, *ports):
    return subprocess.Popen(["meshline", "connect", credential, *ports], stdin=-1, stdout=-1, text=True, bufsize=1)


def wait_for(party, name):
    return next(event for event in map(json.loads, party.stdout) if event["event"] == name)


def talk():
    with socket.socket(type=socket.SOCK_DGRAM) as microphone:
        while True:
            microphone.sendto(bytes(80), ("127.0.0.1", 5000))
            time.sleep(0.02)


def listen(seconds, command=None):
    """The times at which audio arrives, for so long and until the `command` has ended."""
    began, arrivals = time.monotonic(), []
    while time.monotonic() < began + seconds or (command and command.poll() is None):
        speaker.recv(2000)
        arrivals.append(time.monotonic())
    return arrivals


subprocess.run("meshline mint --from london --to paris a.json b.json".split(), check=True, stdout=subprocess.DEVNULL)
speaker = socket.socket(type=socket.SOCK_DGRAM)
speaker.bind(("127.0.0.1", 6002))
speaker.settimeout(5)

a = connect("a.json", "--audio-in", "5000", "--audio-out", "5002")
print(json.dumps({"send": "ring"}), file=a.stdin)
b = connect("b.json", "--audio-in", "6000", "--audio-out", "6002")
assert wait_for(b, "control")["body"] == "ring"
assert wait_for(a, "admitted")["edge"] == "london/0"
threading.Thread(target=talk, daemon=True).start()

arrivals = listen(2)
command = subprocess.Popen(sys.argv[1:] or ["true"], stdout=subprocess.DEVNULL)
arrivals += listen(3, command)
gap = max(later - earlier for earlier, later in zip(arrivals, arrivals[1:]))
print(f"  {' '.join(sys.argv[1:]) or 'undisturbed'}: {len(arrivals)} packets, and a longest gap of {gap * 1000:.0f} ms")
a.stdin.close()
assert [a.wait(), b.wait(), command.wait()] == [0, 0, 0] and gap < 1
