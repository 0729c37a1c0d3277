#!/usr/bin/env python3
"""usage: small.py twin|record|turn [--control]. Exits with 1 if the bug shows.
twin:   a party joins again while its earlier process runs, and sends no more audio. The later one's gaps are measured. Control: the earlier is killed.
record: both parties are killed and run again, and one hangs up at once. Is there a record? Control: it hangs up once admitted.
turn:   a TURN client's (TCP, no ICE) server is cut off for 3.5 s while the far server is paused. Control: that is not paused."""
import asyncio, hashlib, json, os, shutil, signal, subprocess, sys, tempfile, threading, time
from pathlib import Path
from types import SimpleNamespace
sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from check import own_network
from loopback import Loopback
from world import World
from media import Stream, reserve
from stock_clients import StockCall
M, sleep, CONTROL, FEED = os.environ["MESHLINE"], asyncio.sleep, "--control" in sys.argv, []
class P:
    def __init__(s, file, mine, theirs, *more):
        sock, s.lock = reserve(); mine.inlet = sock.getsockname(); sock.close()
        s.events, s.p = [], subprocess.Popen([M, "connect", file, "--audio-in", str(mine.inlet[1]), "--audio-out", str(theirs.outlet.getsockname()[1]), *more], stdin=-1, stdout=-1, stderr=-3, text=True, bufsize=1)
        threading.Thread(target=lambda: [s.events.append(json.loads(l) | {"at": time.time()}) for l in s.p.stdout], daemon=True).start()
    def kill(s): s.p.kill(); s.p.wait()
async def pump():
    while True: await sleep(.02); [f() for f in FEED]
async def call(W, n):
    a, b = W.folder / f"a{n}", W.folder / f"b{n}"; await W.mint("--from", "london", "--to", W.sites[1 + n // 2 % 2], a, b); ab, ba = Stream(n, 0, 0), Stream(n, 1, 0)
    FEED.append(lambda: (ab.send(), ba.send(), ab.hear(), ba.hear())); return a, b, ab, ba
async def twin(W, n):
    await sleep(n * .37); a, b, ab, ba = await call(W, n); old, B = P(a, ab, ba), P(b, ba, ab); await sleep(3)
    if CONTROL: old.kill()
    t = time.time(); new = P(a, ab, ba)
    if not CONTROL and n % 2: old.p.send_signal(signal.SIGSTOP); await sleep(.2 + n * .06); old.p.send_signal(signal.SIGCONT)
    await sleep(12); ended = [e["at"] - t for e in old.events if e["event"] == "ended"]
    gaps = [[(round(x - t, 2), round(y - x, 2)) for x, y in zip(s.arrived, [*s.arrived[1:], time.time()]) if y - x > .3 and y > t] for s in (ba, ab)]
    print("the earlier ended after", [round(x, 2) for x in ended], [(e["edge"], round(e["at"] - t, 2)) for e in old.events if e["event"] == "route"], "gaps (from, for): to the later", gaps[0], "from it", gaps[1]); [x.kill() for x in (old, new, B)]
    return any(g > 1 for x in gaps for _, g in x)
async def record(W, n):
    a, b, ab, ba = await call(W, n); sa, sb = ["--state", f"{a}.st"], ["--state", f"{b}.st"] * (n % 2)
    A, B = P(a, ab, ba, *sa), P(b, ba, ab, *sb); await sleep(5); n < 6 and A.p.stdin.close(); await sleep([0.002, .01, .3, .3][n // 2]); A.kill(); await sleep(.1); B.kill(); await sleep(.05)
    A, B = P(a, ab, ba, *sa), P(b, ba, ab, *sb); await sleep(2 * CONTROL); A.p.stdin.close(); await sleep(200)
    key = hashlib.sha256(json.loads(a.read_text())["call"].encode()).hexdigest()[:16]
    count = sum(json.loads(l)["call"] == key for l in (await W.run("trace", "--log", *W.folder.glob("*.log"), *W.folder.glob("logs/*"))).splitlines())
    print("b has state:", bool(sb), "heard", len(ab.arrived), [[e.get("reason", e["event"]) for e in x.events if e["event"] in ("admitted", "ended")] for x in (A, B)], "records:", count); return count != 1
async def turn(W, n):
    from stock_clients import Turn
    await sleep(n * .1); x, y = Turn(W, f"london/{n % 3}"), Turn(W, "paris/0", "tcp"); await x.allocate(); await y.allocate(); await asyncio.gather(x.bind(y.relayed), y.bind(x.relayed))
    c = StockCall(SimpleNamespace(world=W, others=[]), "x", [x, y], False, ""); FEED.append(lambda: c.feed(0)); await sleep(16); await c.end(); s = c.sends[1][0]; ages = [t - s.sent[i] for i, t in zip(s.numbers, s.arrived)]
    print(sum(a > .4 for a in ages), "late of", len(ages), "oldest", round(max(ages), 2)); return max(ages) > .4
async def strike(W):
    await sleep(2.4); paused = asyncio.create_task(sleep(0) if CONTROL else W.pause(["london/0", "london/1", "london/2"], 4.8)); await sleep(3.1); ip = W.hosts["paris/0"][0]
    async with W.dropping("isolate", f"ip saddr {ip}", f"ip daddr {ip}"): await sleep(float(os.environ.get("CUT_S", 3)))
    await paused
async def main(out):
    f = globals()[sys.argv[1]]; sites = ["london", "paris"]
    async with (Loopback(M, out / "w", dict(sites=sites + ["frankfurt"], relays_per_site=3, stores=0), "--turn", "--unsigned-names") if f is turn else World(M, out / "w", dict(sites=sites + ["new-york"], relays_per_site=3, relay_mbps=200, link_mbps=100))) as W:
        if f is turn: await W.start_all()
        await sleep(3); p = asyncio.create_task(pump())
        s = f is turn and asyncio.create_task(strike(W)); bad = await asyncio.gather(*(f(W, n) for n in range(8 if f is record else 32 if f is twin else 16)))
        print(sum(bad), "of", len(bad)); return any(bad)
own_network(); out = Path(tempfile.mkdtemp())
try: sys.exit(int(asyncio.run(main(out))))
finally: shutil.rmtree(out)
