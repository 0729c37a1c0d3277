"""No mailbox. A sends three long messages, hangs up, and is killed before they have all left. It joins again without state, and talks.
Control: A is not killed until it has ended."""
from rig.clocks import *
def story():
    f = Fleet()
    def one(k):
        files = f.mint(); [f.mint_again(it, cell=None) for it in files]
        a, b = [Party(it, talks=True) for it in files]; until(lambda: a.saw("admitted") and b.saw("admitted"), 10, "admission"); time.sleep(2)
        a.say(*[f"{n}".ljust(15000) for n in range(6)]); a.tell(hangup=True); time.sleep(.4 + .15 * k)
        if CONTROL: a.ended(20)
        a.kill(); t = time.time(); a2 = Party(a.credential, talks=True)
        for n in range(18):
            if a2.ended(5): break
            a2.say(f"n{n}")
        say(k, "A2:", brief(a2)[:100], "..", brief(a2)[-100:], "| hears", a2.hears(t), "\n   B:", brief(b)[-150:]); return not b.ended() and a2.hears(t) < 50
    out = together(one, range(6)); return any(out), f"{sum(out)} of 6 receivers neither end nor carry media for 90 s"
main(story)
