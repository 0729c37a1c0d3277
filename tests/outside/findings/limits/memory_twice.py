"""`memory_s` is raised twice (a day, two days, three days) during a call that has outlived its token. Nothing expires. Control: it is raised once."""
import sys, os
if not os.environ.get("INSIDE"): os.execvpe("clients/js/test/isolated", ["isolated", sys.executable, *sys.argv], os.environ | {"INSIDE": "1"})
from rig.stores import *
def twice():
    with Fleet(limits={"memory_s": 86400}) as f:
        f.start_all(); pairs = [[f.join(it) for it in f.mint("--valid-s", "5")] for _ in range(3)]; time.sleep(7)
        for value in (172800, 172800 if CONTROL else 259200):
            for it in f.relays:
                f.configure(it, memory_s=value); f.signal(it, signal.SIGTERM); f.running[it].wait(90); f.kill(it); f.start(it); need(f.serving(None, 90), "no return"); time.sleep(3)
        [a.send(["hello"]) for a, _ in pairs]; time.sleep(2)
        out = [(b.got(), a.hang_up(70)["settled"], b.ended(70)["settled"], b.errors()) for a, b in pairs]
        return any(not it[2] or it[3] for it in out), str(out)
play(twice)
