"""London and Paris are joined only through Brussels (one relay) and through Amsterdam (two, idle, and every call's backup).
For 12 s the relay at Brussels, which has WebRTC calls of its own, gets 40% of the processor time that it needs.
Do the library calls that only pass through it flow again within 1 s? With --control that relay is killed instead.

The lab runs the relays as processes. It needs three quiet cores: on two, runs are often invalid.
"""
import re
import os
import subprocess

from rig.base import CONTROL, MESHLINE, children, named_case, need, play, scratch_folder, start_process

SCENARIO = """
seed = 1
duration_s = 26
calls = [
  { name = "through", count = 60, from = "london", to = "paris", ramp_s = 2 },
  { name = "local", count = 250, from = "brussels", to = "brussels", client = "webrtc", start_s = 2.5, ramp_s = 2 },
]
fault = [{ at_s = 10, target = "brussels/0", for_s = 12, FAULT }]
[world]
sites = ["london", "paris", "brussels", "amsterdam"]
relays_per_site = 2
relay_mbps = 2000
link_mbps = 1000
link = [{ between = ["london", "paris"], mbps = 0 }]
site = [{ name = "brussels", relays = 1 }]
"""


def story():
    share, folder = named_case({"audio": 0.4}), scratch_folder()
    open(f"{folder}/it.toml", "w").write(SCENARIO.replace("FAULT", 'kind = "crash"' if CONTROL else f'kind = "starve", load_share = {share}'))
    start_process([MESHLINE, "lab", "run", f"{folder}/it.toml", "--redb", "--pin", "brussels", "--out", f"{folder}/out"], stdout=open(f"{folder}/text", "w"), stderr=subprocess.STDOUT).wait(150)
    text = open(f"{folder}/text").read()
    print(text[max(text.find("  gaps"), 0) :])
    need(children[-1].returncode in (0, 1) and os.path.exists(f"{folder}/out/report.json"), "the run was invalid")
    # The calls that pass through have the lowest numbers, so the report lists them first.
    gaps = {call: int(ms) for call, ms in re.findall(r"call (\d+) \(london and paris\): a gap of (\d+) ms", open(f"{folder}/out/report.json").read())}
    return gaps, f"the report's first gaps of over 1 s in calls from London to Paris, in ms: {list(gaps.values())}; {re.search(r'reroutes +([0-9,]+)', text)[1]} reroutes"


play(story)
