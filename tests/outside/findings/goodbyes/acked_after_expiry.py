#!/usr/bin/env python3
"""A message of six fragments meets a mailbox with room for four, while its receiver is away. The control has the usual quota."""
from world import *
def story():
    w = World(limits=dict(retention_s=4, quota=4096 if CONTROL else 4)); _, (a, b) = w.new_call("--valid-s", 4)
    A, B = Run(a), Run(b, state=b.file + ".state"); until(lambda: A.saw("admitted") and B.saw("admitted"), 20, "the call"); time.sleep(1); B.kill()
    A.send("long".ljust(6000, "x")); until(A.last, 50); A.kill()
    B = Run(b, state=b.file + ".state"); until(B.got, 5); say("A:", A.brief()); say("B:", B.brief())
    return A.last() and not B.got(), f"acked {A.last()}; the receiver came at once, and got {B.got()}, {B.errors()}"
main(story)
