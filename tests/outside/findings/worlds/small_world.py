#!/usr/bin/env python3
"""small_world.py CASE [--control] [--lab]: runs scenarios/CASE.toml in the simulator on six seeds, or once on real processes.

Exits 1 if a promise breaks, 0 if none does, and 2 if a run was not valid. --control leaves the trigger out.
"""
import json
import os
import pathlib
import re
import subprocess
import sys
import tempfile

NO_FAULT, NO_STALL = (r'(?m)^fault = .*', ''), (r'(?m)^stall = .*', '')
# For each case: the edit that takes its trigger out, and the one promise that counts, if it is not any.
CASES = {
    'turn-fills-one-relay': (('"turn"', '"webrtc"'), ''),
    'floating-among-stalls': (NO_STALL, ''),
    'turn-at-the-deadline': (NO_STALL, 'at_most_once'),
    'tcp-resends-late': ((', transport = "tcp"', ''), 'at_most_once'),
    'camera-is-refused': (('link_mbps = 5 ', 'link_mbps = 100 '), ''),
    'congested-link-with-room': (NO_FAULT, ''),
    'margins-on-a-long-path': (NO_FAULT, ''),
    'lone-lossy-relay': (NO_FAULT, ''),
}

case, is_lab = sys.argv[1], '--lab' in sys.argv
control, promise = CASES[case]
text = (pathlib.Path(__file__).parent / 'scenarios' / f'{case}.toml').read_text()
text = re.sub(*control, text) if '--control' in sys.argv else text
program, broken = os.environ.get('MESHLINE', 'target/release/meshline'), []
seeds = [None] if is_lab else range(1, 7)
for seed in seeds:
    with tempfile.TemporaryDirectory() as folder:
        path = pathlib.Path(folder, f'{case}.toml')
        path.write_text(text)
        options = ['lab', 'run', '--redb'] if is_lab else ['sim', 'run', f'--seed={seed}']
        try:
            subprocess.run([program, *options, path, '--out', f'{folder}/out'], capture_output=True, timeout=180)
            report = json.loads(pathlib.Path(folder, 'out/report.json').read_text())
        except (OSError, subprocess.TimeoutExpired) as error:
            report = {'valid': False, 'invalid': str(error)}
    if not report['valid']:
        print('the run was not valid:', report['invalid'])
        sys.exit(2)
    broken += [it for it in report['broken'] if it.startswith(promise)][:1]
print(f'{len(broken)} of {len(seeds)} runs broke a promise', *broken[:1], sep=': ')
sys.exit(1 if broken else 0)
