#!/usr/bin/env python3
"""trial.py ROUNDS JOB...: runs the next jobs of the list, four at once. A job is ROW,CALLS,K=V,..."""
import time, os, subprocess, sys, random, shutil
rounds, jobs = int(sys.argv[1]), []
rows, variants = sys.argv[2].split(), sys.argv[3].split()
for rep in range(9):
    some = [(r.rstrip('!'), 'old' if v == 'OLD=1' and r.endswith('!') else v, rep) for r in rows for v in variants]
    random.Random(rep).shuffle(some); jobs += some
at = int(open('/tmp/at').read()) if os.path.exists('/tmp/at') else 0
new = os.path.abspath('../candidate/target/release/meshline')
old = os.path.abspath('../start/target/release/meshline')
lines = []
for _ in range(rounds):
    running = []
    for slot in range(4):
        row, variant, rep = jobs[at]; at += 1
        row, calls = row.split(':')
        env = dict(os.environ, **{'XP_' + k: v for k, v in (kv.split('=') for kv in variant.split(',') if '=' in kv)})
        out = f'/tmp/o{slot}'; shutil.rmtree(out, ignore_errors=True)
        cmd = ['taskset', '-c', f'{slot*8}-{slot*8+7}', 'clients/js/test/isolated', '--keep-root', 'timeout', '60', new, 'bench', 'peak', row, '--calls', calls, '--seed', str(rep + 1), '--out', out]
        if variant == 'old': cmd += ['--relays', old]
        running.append((row, variant, rep, out, subprocess.Popen(cmd, env=env, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)))
    for row, variant, rep, out, p in running:
        text = p.communicate()[0]
        line = next((l for l in text.splitlines() if l.startswith(row)), text[-150:])
        try:
            t = [l.split('\t') for l in open(f'{out}/{row}-{rep+1}/lanes.tsv')]
            b = [float(l[3]) for l in t if l[1] == 'london/1' and float(l[0]) > 13]
            after = round(100 * sum(b) / len(b))
        except Exception: after = '?'
        lines.append(f"{variant} {' '.join(line.split())[:95]} a{after}")
open('/tmp/at', 'w').write(str(at))
print('\n'.join(sorted(lines, key=lambda l: l.split()[1::-1])))
