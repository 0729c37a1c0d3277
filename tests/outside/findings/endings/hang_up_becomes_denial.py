"""A sends a last message, hangs up and ends settled, while B (`--state`) is down. Only then is A's user denied (control: it is not), and A's app is opened again without state.
B resumes. Its call was ended by a hang-up."""
from rig.clocks import *
def story():
    f = Fleet(cell=True); L = threading.Lock()
    def one(k):
        ca, cb = f.mint("--users", f"alice{k}", f"bob{k}"); a, b = Party(ca), Party(cb, state=True)
        a.say("hi"); until(lambda: a.last("delivered"), 20, "delivery"); time.sleep(2)
        if k % 2: b.kill(); a.say("bye")
        need(a.hang_up() == {"reason": "hung_up", "settled": True}, "A's end"); k % 2 or need(b.ended(30)["reason"] == "peer_hung_up", "B's end"); b.process.wait()
        with L: CONTROL or f.run("deny", "--user", f"alice{k}")
        time.sleep(1); Party(ca).ended(30); b = Party(cb, state=True); end = b.ended(30); say("B was down:" if k % 2 else "B had ended peer_hung_up:", brief(b), "exit", b.process.wait()); return end["reason"] != "peer_hung_up"
    out = together(one, range(6)); return any(out), f"{sum(out)} of 6 calls that were hung up are reported as denied"
main(story)
