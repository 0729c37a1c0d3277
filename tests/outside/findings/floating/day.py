"""An allocation at a floating address lasts for more than a day if its relay is restarted meanwhile.

    upgrade   after 20 hours the holder is stopped with SIGTERM and started again

With --control it is left alone. The relays' clocks jump by 50 minutes at a time, by tests/rig/clock.c with CLOCK_BOOTTIME added.
"""
import os
import struct
import subprocess

from floats import Client, Fleet, allocated, wait_for
from rig.base import CONTROL, named_case, need, play
from rig.stock import loop


class Hastened(Fleet):
    def start(self, relay):
        if not os.path.exists(library := f"{self.folder}/clock.so"):
            source = open("tests/rig/clock.c").read().replace("clock == CLOCK_MONOTONIC", "clock == CLOCK_BOOTTIME")
            subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-xc", "-", "-o", library, "-ldl"], input=source, text=True, check=True)
            self.offsets = open(f"{self.folder}/offsets", "w+b", 0)
            self.set_time(0)
        super().start(relay, "env", f"LD_PRELOAD={library}", f"CLOCK_OFFSETS={self.folder}/offsets")

    def set_time(self, seconds):
        os.pwrite(self.offsets.fileno(), struct.pack("qq", seconds * 10**9, seconds * 10**9), 0)


def story():
    named_case({"upgrade": 0})
    fleet = Hastened({"london": 2}, lanes=1)
    relay = fleet["london/0"]
    [client] = allocated([Client(fleet, relay.floating[0], valid_s=600)])
    for step in range(40):
        if code := wait_for(lambda then: client.refresh(then, 3600)):
            need(step >= 28, f"Refresh got {code} after only {step * 3000 / 3600:.1f} hours")
            return step > 29, f"Refresh got {code} after {step * 3000 / 3600:.1f} hours"
        if step == 24 and not CONTROL:
            need(fleet.settles(), "the addresses are not at home")
            relay.process.terminate()
            need(loop.run(40, lambda: relay.process.poll() is not None), "the relay did not stop")
            fleet.start(relay)
            need(fleet.settles(), "the address did not come home")
        fleet.set_time((step + 1) * 3000)
        loop.run(1.5)
    return True, f"Refresh still succeeded after {step * 3000 / 3600:.1f} hours, with a credential that had expired after ten minutes"


play(story)
