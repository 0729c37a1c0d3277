"""The stores stall for 2 s. A sends a message then; B prints it, and A has its receipt. A then loses its network, or is killed and resumes later with its state.
Meanwhile B hangs up, ends settled, and is run once more (control: it is not). Is A told `acked`?"""
from rig.clocks import *
def story():
    f = Fleet(cell=True); V = [(sb, how) for sb in (0, 1) for how in ("cut", "kill")] * 2
    P = [[Party(x[0], state=v[1] == "kill"), Party(x[1], state=v[0])] for x, v in ((f.mint(), v) for v in V)]
    until(lambda: all(a.saw("admitted") for a, b in P), 30, "admission"); [a.say("first") for a, b in P]; until(lambda: all(a.last("delivered") for a, b in P), 30, "first"); time.sleep(3)
    f.signal(signal.SIGSTOP, *f.stores); [a.say("m") for a, b in P]; time.sleep(1.5)
    mends = [a.cut() if how == "cut" else a.kill() for (a, b), (_, how) in zip(P, V)]; f.signal(signal.SIGCONT, *f.stores)
    def one(k):
        (a, b), (sb, how) = P[k], V[k]; need("m" in b.got() and b.hang_up(40)["settled"], "B's end"); b.process.wait()
        if not CONTROL: Party(b.credential, state=sb).hang_up(30)
        if how == "cut": mends[k]()
        else: a = Party(a.credential, state=True)
        a.ended(60); end = a.saw("ended"); bad = bool(end and end[0]["unacknowledged"])
        say(V[k], brief(a)[-120:], "unacknowledged:", end and end[0]["unacknowledged"]); return bad
    out = together(one, range(len(V))); return any(out), f"{sum(out)} of {len(V)} senders call a message unacknowledged that its receiver had ended settled with"
main(story)
