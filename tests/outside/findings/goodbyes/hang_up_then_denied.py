#!/usr/bin/env python3
"""A party writes 120 kB of messages and hangs up, and its user is denied at once. The control denies it before it hangs up."""
from world import *
def story():
    w = World(); _, (a, b) = w.new_call("--users", "mallory", "bob")
    A, B = Run(a), Run(b); until(lambda: A.saw("admitted") and B.saw("admitted"), 20, "the call")
    for n in range(8): A.send(f"{n}".ljust(16000, "x")); time.sleep(.02)
    CONTROL or A.tell(hangup=True); time.sleep(.2)
    say("deny", w.deny("--user", "mallory").returncode); at = time.time()
    end = B.ended(80); took = time.time() - at; A.ended(10); say("A:", A.brief()); say("B:", B.brief())
    return end["reason"] == "lost", f"B ended with {end} after {took:.0f} s; A with {A.ended()}"
main(story)
