"""A cell loses acknowledged mail, records that, and tells a first receiver. Then a clock is wrong, and a second receiver joins when all are right.

in_turn    Each of the three stores and one proxy is an hour behind for 3 s, one after the other. Never are two clocks wrong at once.
together   All four are, for the same 3 s.
set_right  Every clock, the backend's too, was a minute ahead from the start, and is set right after the loss.
The control steps no clock.
"""
from rig.stores import *
import struct

def run(case):
    with Fleet() as fleet:
        library = fleet.folder / "clock.so"
        subprocess.run(["cc", "-O2", "-shared", "-fPIC", "tests/rig/clock.c", "-o", library, "-ldl"], check=True)
        file = lambda name: fleet.folder / f"{name}.clock"
        def clock(name, offset_s):
            with open(file(name), "r+b" if file(name).exists() else "wb") as it: it.write(struct.pack("qq", offset_s * 10**9, 0))
        wrapper = lambda name: ["env", f"LD_PRELOAD={library}", f"CLOCK_OFFSETS={file(name)}"]
        hosts = [*fleet.address, "backend"]
        for name in hosts: clock(name, 60 * (case == "set_right"))
        fleet.run = lambda *words: subprocess.run([*wrapper("backend"), PROGRAM, *map(str, words)], check=True, capture_output=True)
        def start(names):
            for name in names: fleet.start(name, wrapper=wrapper(name))
            need(fleet.serving(), "the fleet did not start"); time.sleep(3)
        start(fleet.address)
        leave_mail(fleet); time.sleep(1)
        fleet.kill(*fleet.stores)
        for name in fleet.stores: shutil.copytree(fleet.data(name), fleet.home(name) / "backup")
        start(fleet.stores)
        first, second = leave_mail(fleet), leave_mail(fleet)
        fleet.kill(*fleet.stores)
        for name in fleet.stores:
            shutil.rmtree(fleet.data(name)); (fleet.home(name) / "backup").rename(fleet.data(name))
        time.sleep(3); start(fleet.stores)
        date = lambda: int(fleet.keys(fleet.stores[0], b"h")[b"h"]) - int(time.time())
        say("first receiver", told := collect(fleet, *first, 4), "the loss is dated", date())
        need(told[1] and not told[2], "the loss was not told")
        four = [*fleet.stores, fleet.relays[0]]
        if not CONTROL and case == "set_right":
            for name in hosts: clock(name, 0)
        elif not CONTROL:
            for group in [[name] for name in four] if case == "in_turn" else [four]:
                for name in group: clock(name, -3600)
                time.sleep(3)
                for name in group: clock(name, 0)
                time.sleep(1)
        time.sleep(6)
        got, errors, settled = collect(fleet, *second, 5)
        return settled and got < 3, f"3 acknowledged, the second receiver got {got}, errors {errors}, settled={settled}; the loss is dated {date():+} s from now"

main({case: lambda case=case: run(case) for case in ("in_turn", "together", "set_right")})
