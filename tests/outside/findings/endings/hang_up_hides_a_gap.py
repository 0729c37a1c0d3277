"""A, without state, sends 20 messages to a mailbox with room for 8, hangs up and ends. B then joins. Control: the usual quota."""
from rig.clocks import *
def story():
    f = Fleet(cell=True, settings={"quota": 4096 if CONTROL else 8})
    def one(k):
        ca, cb = f.mint(); a = Party(ca, "--linger", 8); time.sleep(1); a.say(*map(str, range(20))); time.sleep(2); need(a.hang_up(40), "A did not end")
        b = Party(cb); b.ended(15); say(k, brief(b)); return bool(b.saw("peer_hung_up")) and len(b.got()) < 20 and not b.errors()
    out = together(one, range(4)); return sum(out), f"{sum(out)} of 4 receivers had `peer_hung_up`, and no error, without all of the messages"
main(story)
