"""The mailbox is one file (control: a cell). A's user is denied in an admitted call, and B (`--state`) ends `refused`. B is run again with its state."""
from rig.clocks import *
def story():
    f = Fleet(cell=CONTROL); L = threading.Lock()
    def one(k):
        ca, cb = f.mint("--users", f"alice{k}", f"bob{k}"); a, b = Party(ca), Party(cb, state=True)
        a.say("hi"); until(lambda: a.last("delivered"), 20, "delivery"); time.sleep(2)
        with L: f.run("deny", "--user", f"alice{k}")
        first = b.ended(30); b.process.wait(); a.ended(30); b = Party(cb, state=True); end = b.ended(30); say(first, "then", brief(b), "exit", b.process.wait()); return end["reason"] != "refused"
    out = together(one, range(4)); return any(out), f"{sum(out)} of 4 second runs call the denial a hang-up"
main(story)
