"""A1 joins, and loses its network before the answer to its first record. The party joins again as A2, B joins, and they talk. While the cell is down, A1's network comes back.
Control: the cell stays up."""
from rig.clocks import *
def story():
    f = Fleet(cell=True); program = None; P = lambda it: Party(it, talks=True, program=program)
    files = [f.mint() for _ in range(4)]; f.signal(signal.SIGSTOP, *f.stores)
    olds = [P(a) for a, _ in files]; time.sleep(.5); heals = [it.cut() for it in olds]; f.signal(signal.SIGCONT, *f.stores); time.sleep(4)
    news = [P(a) for a, _ in files]; time.sleep(2); bs = [P(b) for _, b in files]
    [it.say("hello") for it in news]; until(lambda: all(b.got() for b in bs), 15, "the calls"); time.sleep(2)
    if not CONTROL: f.kill(*f.stores)
    [heal() for heal in heals]; time.sleep(12)
    if not CONTROL: f.start(*f.stores); until(f.is_ready, 60, "the cell")
    time.sleep(12); bad = 0
    for old, new, b in zip(olds, news, bs):
        say("earlier:", old.ended(), "later:", new.ended(), "| B heard in the last 5 s:", b.hears(time.time() - 5)); bad += bool(old.ended() and new.ended())
    return bad, f"in {bad} of 4 calls both processes of A have ended as superseded"
main(story)
