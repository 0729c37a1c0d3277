"""Usage, from a checkout's root: PYTHONPATH=tests python3 sidecar_cases.py CASE [--control]

late-data    The sidecar is paused for 0.9 s while a data channel's records come.   --control: it is not paused
wrong-start  It is killed, started once with `--overlay-side ::`, and at once again as before.   --control: both starts are as before
few-files    The same, but that one start has a limit of 324 open files.
"""

import os
import signal
import struct
import subprocess

from rig.base import CONTROL, MESHLINE, need, start_process
from rig.sidecars import Sidecar
from rig.stock import Fleet, connected, loop, main, now


def late_data():
    with Fleet(relays=2) as fleet:
        sidecar, sent, ages = Sidecar(), [], []
        server, browser = connected(sidecar.call(fleet))
        take = server.take

        def send_record():
            browser.put(struct.pack("!BHHHIH", 23, 0xFEFD, 1, 0, len(sent), 60) + os.urandom(60))
            sent.append(now())

        server.take = lambda data, at: ages.append(at - sent[int.from_bytes(data[7:11])]) if data[0] == 23 else take(data, at)
        loop.every(0.02, send_record)
        need(loop.run(5, lambda: len(ages) > 50), "no records came")
        for _ in range(3):
            if not CONTROL:
                sidecar.process.send_signal(signal.SIGSTOP)
            loop.run(0.9)
            sidecar.process.send_signal(signal.SIGCONT)
            loop.run(4)
        late, audio = sum(age > 0.45 for age in ages), sum(age > 0.45 for _, age in server.ages)
        return late, f"{late} of {len(ages)} records came late, the oldest after {max(ages):.2f} s; {audio} packets of audio did"


def one_bad_start(command):
    with Fleet(relays=2) as fleet:
        sidecar = Sidecar()
        calls = [connected(sidecar.call(fleet)) for _ in range(4)]
        sidecar.kill()
        usual = [MESHLINE, "sidecar", "--dir", sidecar.folder]
        sidecar.process = start_process(usual if CONTROL else command(usual), stdout=subprocess.PIPE)
        sidecar.process.stdout.readline()
        loop.run(1)
        sidecar.kill()
        sidecar.start()
        loop.run(8)
        codes = [sidecar.ask("GET", server.name)[0] for server, _ in calls]
        heard = [server.heard(now() - 2) for server, _ in calls]
        return not all(heard), f"after the right start, GET gave {codes}, and in 2 s the connections heard {heard} packets"


main({
    "late-data": late_data,
    "wrong-start": lambda: one_bad_start(lambda usual: [*usual, "--overlay-side", "::"]),
    "few-files": lambda: one_bad_start(lambda usual: ["prlimit", "--nofile=324", *usual]),
})
