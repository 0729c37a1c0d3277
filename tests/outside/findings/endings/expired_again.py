"""Tokens last 8 s. Cases (add `file` for one file):
twice:  A rang with --state, and was killed. After exp: echo '{"send":"x"}' | connect --state, twice (--control: once). Then new tokens.
minted: the first run ever has an expired token and --state. Its app closes stdin on `refused` (--control: it does not). Then both get new tokens.
carry:  the same, but with stdin open, and B has left mail for A before the second run (--control: x is said in the second run).
busy:   an admitted B's reader is busy, so a message waits. B's expired credential is run a second time (--control: it is not).
renewed: an expired run with state says x and collects; then a new token. (It holds, as do carry and healed.)
healed: B was cut off once and has had that message. Then the second run.
"""
from rig.clocks import *
CELL = "file" not in WORDS
def twice():
    f = Fleet(cell=CELL); files = f.mint("--valid-s", 8)
    a = Party(files[0], state=True); time.sleep(3); a.kill(); time.sleep(7); runs = []
    for n in range(2 - CONTROL):
        runs.append(a := Party(files[0], "--linger", 8, state=True)); n or a.say("x"); a.process.stdin.close(); a.ended(20); a.process.wait()
    f.mint_again(files[1], exp=int(time.time()) + 3600)
    b = Party(files[1]); time.sleep(5)
    return bool(b.got() or b.ended()), f"A: {[brief(it) for it in runs]}; B got {b.got()}: {brief(b)}"
def minted():
    f = Fleet(cell=CELL); calls = [f.mint("--valid-s", 2) for _ in range(6)]; time.sleep(4)
    class App(Party):
        def read(self):
            for line in self.process.stdout:
                self.events.append(event := {**json.loads(line), "at": time.time()})
                if event["event"] == "refused" and not CONTROL: self.process.stdin.close()
    def one(files):
        first = App(files[0], state=True); first.ended(20); first.process.wait()
        for file in files: f.mint_again(file, exp=int(time.time()) + 3600)
        a, b = Party(files[0], state=True), Party(files[1]); time.sleep(5)
        say(brief(first), "| new tokens: A:", brief(a), "| B:", brief(b))
        return bool(a.ended() or b.ended())
    bad = together(one, calls)
    return any(bad), f"{sum(bad)} of 6 calls with new tokens ended"
def carry():
    f = Fleet(cell=CELL); files = f.mint("--valid-s", 8); f.mint_again(files[1], exp=int(time.time()) + 3600)
    a = Party(files[0], state=True); time.sleep(3); a.kill(); time.sleep(20)
    one = Party(files[0], state=True); CONTROL or one.say("x"); one.ended(20); one.process.wait()
    b = Party(files[1]); b.say("hello"); time.sleep(3)
    two = Party(files[0], state=True); CONTROL and two.say("x"); two.ended(20); time.sleep(2)
    return bool(b.got()), f"A: {brief(one)} | {brief(two)}; B got {b.got()}"
def renewed():
    f = Fleet(cell=CELL); files = f.mint("--valid-s", 8); f.mint_again(files[1], exp=int(time.time()) + 3600)
    a = Party(files[0], state=True); a.say("w"); time.sleep(3); a.kill(); time.sleep(20)
    b = Party(files[1]); b.say("hello"); time.sleep(3)
    one = Party(files[0], state=True); one.say("x"); one.ended(20); one.process.wait()
    f.mint_again(files[0], exp=int(time.time()) + 3600)
    two = Party(files[0], state=True); two.say("y", "z"); time.sleep(5)
    return b.got() != ["w", "y", "z"], f"A: {brief(one)} | {brief(two)}; B got {b.got()}"
def busy():
    f = Fleet(cell=CELL); stuck = threading.Event()
    class Busy(Party):
        def read(self):
            for line in self.process.stdout:
                self.events.append({**json.loads(line), "at": time.time()})
                while stuck.is_set(): time.sleep(.1)
    files = f.mint("--valid-s", 8); a, b = Party(files[0], talks=True), Busy(files[1], talks=True, state=True)
    until(lambda: b.saw("admitted"), 10, "admission"); time.sleep(7)
    if WORDS[0] == "busy": stuck.set(); time.sleep(3); a.say("one"); time.sleep(3)
    else: heal = b.cut(); a.say("one"); time.sleep(4); heal(); time.sleep(4); a.say("two"); time.sleep(3)
    other = None if CONTROL else Party(files[1]); other.ended(75) if other else time.sleep(70)
    time.sleep(2); stuck.clear(); time.sleep(4)
    return bool(b.ended()), f"admitted B got {b.got()}, ended {b.ended()}; A heard {a.hears(time.time() - 2)} of 100; second run: {other and brief(other)}"
main({"healed": busy, **globals()}[WORDS[0]])
