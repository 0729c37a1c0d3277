#!/usr/bin/env python3
"""A leaves more messages than the mailbox takes, hangs up and ends. B then joins. The control has the usual quota.
B must end as `peer_hung_up`, and have that event just if it has every message."""
from world import *
def story():
    w = World(limits=dict(quota=4096 if CONTROL else 4)); _, (a, b) = w.new_call()
    A = Run(a, "--linger", 8); A.send(*"123456"); time.sleep(2); A.tell(hangup=True); A.ended(40)
    B = Run(b); B.ended(30); say("A:", A.brief()); say("B:", B.brief())
    ends = [it["reason"] for it in B.saw("ended")]
    return ends != ["peer_hung_up"] or bool(B.saw("peer_hung_up")) != (len(B.got()) == 6), f"30 s after joining, B has ended {ends}, with {B.got()}, {len(B.saw('peer_hung_up'))} peer_hung_up, and errors {B.errors()}"
main(story)
