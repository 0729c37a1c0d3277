"""B's app crashes, and resumes from its state file 15 s later.  --control: it is paused for as long"""
import json
import signal
import time
from office import RELAYS, PROGRAM, Party, main
from rig.base import CONTROL


def story(f):
    f.found(RELAYS[:4])
    a, b = f.talk("c", state=True)
    time.sleep(8)
    began = time.time()
    b.process.send_signal(signal.SIGSTOP if CONTROL else signal.SIGKILL)
    time.sleep(15)
    b.process.send_signal(signal.SIGCONT) if CONTROL else Party(b.file, PROGRAM, True).speak()
    time.sleep(8)
    gap = a.gap(began)
    a.hang_up()
    time.sleep(4)
    record = json.loads(f.sh("trace c", quiet=True).stdout)
    f.sh("trace c --explain")
    counted = {key: sum(f.metrics(it)[f"meshline_calls_{key}_total"] for it in f.addresses) for key in ("ended", "usable")}
    points = {point: record["parties"][1][point]["audio"] for point in ("at_far_edge", "at_party")}
    return record["blame"] is None, f"silent for {gap} s of {record['seconds']}; blame {record['blame']}; legs {counted}; for B: {points}"


main(story)
