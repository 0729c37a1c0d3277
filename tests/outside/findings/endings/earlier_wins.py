#!/usr/bin/env python3
"""A party joins while its cell is paused, has media, and is suspended. It joins again elsewhere and talks. The first wakes.
Exits with 1 if the LATER process is ended as `superseded`. --control: the cell is not paused."""
import asyncio, json, os, shutil, signal, subprocess, sys, tempfile, threading, time, contextlib
from pathlib import Path
sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from check import own_network
from loopback import Loopback
M, T0, sleep = os.environ["MESHLINE"], time.time(), asyncio.sleep
class P:
    def __init__(s, name, file, port):
        s.events, s.p = [], subprocess.Popen([M, "connect", file, "--audio-in", str(port), "--audio-out", str(port + 1)], stdin=-1, stdout=-1, stderr=-3, text=True, bufsize=1)
        def read():
            for e in map(json.loads, s.p.stdout):
                s.events.append(e)
                if e["event"] in ("admitted", "control", "acked", "ended", "error"): print(f"{time.time() - T0:5.1f} {name}", e["event"], *(e[k] for k in ("seq", "body", "reason", "message") if k in e))
        threading.Thread(target=read, daemon=True).start()
    def say(s, t): print(json.dumps({"send": t}), file=s.p.stdin)
async def main(out):
    async with Loopback(M, out / "w", dict(sites=["london", "paris"], relays_per_site=2, stores=3)) as W:
        await W.start_all(); await sleep(3); bad = 0
        for n in range(3):
            a, b = out / f"a{n}", out / f"b{n}"; await W.mint("--from", "london", "--to", "paris", a, b); B = P("b", b, 5000); await sleep(1)
            async with contextlib.nullcontext() if "--control" in sys.argv else W.stopped(W.stores):
                old = P("a-earlier", a, 5002); old.say("first"); await sleep(1.5); old.p.send_signal(signal.SIGSTOP); await sleep(float(os.environ.get("AWAY_S", 6)))
            await sleep(3); new = P("a-later", a, 5004); new.say("second"); await sleep(4); old.p.send_signal(signal.SIGCONT); await sleep(5)
            bad += any(e.get("reason") == "superseded" for e in new.events); print("b had", [e["body"] for e in B.events if e["event"] == "control"])
            for x in (old, new, B): x.p.kill(); x.p.wait()
        print(f"the later process was superseded in {bad} of 3"); return bad
own_network(); out = Path(tempfile.mkdtemp())
try: sys.exit(int(bool(asyncio.run(main(out)))))
finally: shutil.rmtree(out)
