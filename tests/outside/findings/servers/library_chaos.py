"""Usage, from a checkout's root: PYTHONPATH=tests python3 library_chaos.py SEED [SECONDS]

This is no case. Apps on the C library (`app.c`) talk and send messages, while they, relays and stores are killed and paused,
and UDP is blocked. It then checks all that they printed.
"""

import itertools
import random
import signal
import subprocess
from pathlib import Path

from rig.base import PROGRAM, WORDS, drop, play, scratch_folder
from rig.parties import Fleet, kill, now, run, sleep, spawn, until

CALLS, RUNS = 5, itertools.count(1)


class App:
    def __init__(self, program, party, tag):
        self.words = [program, party.credential.read_text(), party.state, random.choice([1, 8, 256]), tag]
        self.log = party.credential.with_suffix(".log")
        self.start()

    def start(self):
        with open(self.log, "a") as log:
            self.process = spawn([*self.words, next(RUNS)], stdout=log, stderr=subprocess.STDOUT)

    def lines(self, kind):
        return [line.split()[1:] for line in self.log.read_text().splitlines() if line.startswith(kind)]


def pause(process):
    process.send_signal(signal.SIGSTOP)
    sleep(random.uniform(0.1, 2))
    process.send_signal(signal.SIGCONT)


def fault(fleet, apps):
    app, node, draw = random.choice(apps), random.choice(list(fleet.hosts)), random.random()
    if draw < 0.45:
        kill(app.process)
        app.start()
    elif draw < 0.7:
        app.process.send_signal(signal.SIGUSR2)
    elif draw < 0.82:
        pause(app.process)
    elif draw < 0.87:
        pause(fleet.running[node])
    elif draw < 0.93:
        kill(fleet.running[node])
        sleep(random.uniform(0, 2))
        fleet.start(node)
        until(lambda: fleet.serves(node), 20)
    else:
        heal = drop("ip saddr 127.0.0.1 meta l4proto udp")
        for _ in range(5):
            sleep(0.7)
            random.choice(apps).process.send_signal(signal.SIGUSR2)
        heal()
    sleep(random.uniform(0.1, 0.4))


def judge(sender, receiver):
    wrong, highest = [" ".join(it) for it in receiver.lines("wrong")], 0
    for seq, is_marked in receiver.lines("message"):
        if int(seq) > highest + 1 or int(seq) <= highest and is_marked == "0":
            wrong.append(f"message {seq} after {highest}")
        highest = max(highest, int(seq))
    media, endings = receiver.lines("media"), receiver.lines("ended")
    acked = max(int(seq) for seq, in sender.lines("acked"))
    wrong += [f"{highest} messages of {acked} came"] * (highest < acked)
    wrong += ["a packet came twice"] * (len({it[0] for it in media}) < len(media))
    wrong += [f"a packet was {age} µs old" for _, age, _ in media if int(age) > 400_000]
    wrong += [f"it ended so: {endings}"] * (endings not in ([["0", "1"]], [["1", "1"]]))
    return wrong, acked, len(media)


def story():
    random.seed(WORDS[0])
    folder = Path(scratch_folder())
    run("cc", Path(__file__).with_name("app.c"), "-Icrates/runtime/ffi/include", Path(PROGRAM).with_name("libmeshline_ffi.a"), "-lm", "-o", folder / "app")
    fleet = Fleet(folder, cell=True, extra="tcp=8443")
    calls = [[App(folder / "app", party, 2 * call + side) for side, party in enumerate(fleet.call("--video"))] for call in range(CALLS)]
    apps, faults = sum(calls, []), 0
    sleep(2)
    end = now() + float(WORDS[1] if WORDS[1:] else 60)
    while now() < end:
        fault(fleet, apps)
        faults += 1
    for call in calls:
        random.choice(call).process.send_signal(signal.SIGUSR1)
    until(lambda: all(app.process.poll() is not None for app in apps), 90)
    wrong, acked, packets = zip(*(judge(*pair) for call in calls for pair in (call, call[::-1])), strict=True)
    errors = {" ".join(it) for app in apps for it in app.lines("error")}
    return any(wrong), f"{faults} faults, {sum(acked)} acknowledged messages, {sum(packets)} packets; wrong: {sum(wrong, [])[:8]}; errors: {sorted(errors)}"


play(story)
