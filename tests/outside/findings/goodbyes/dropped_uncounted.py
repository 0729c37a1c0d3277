#!/usr/bin/env python3
"""A party resumes from its state while the other is away, sends three messages and hangs up. In the control it is not restarted."""
from world import *
def story():
    w = World(); _, (a, b) = w.new_call()
    A, B = Run(a, state=a.file + ".state"), Run(b, state=b.file + ".state")
    A.send("hello"); until(lambda: A.last("delivered") == 1, 20, "the call"); time.sleep(.5)
    B.kill()
    if not CONTROL:
        A.kill(); A = Run(a, state=a.file + ".state"); until(lambda: A.saw("admitted"), 10)
    A.send("one", "two", "three"); time.sleep(1); A.tell(hangup=True); end = A.ended(80); status = A.process.wait()
    B = Run(b, state=b.file + ".state"); B.ended(30)
    say("A:", A.brief()); say("B:", B.brief())
    missing = 3 - len(B.got())
    return missing > end["unacknowledged"], f"{missing} of 3 messages never came; A ended with {end}, exit status {status}, errors {A.errors()}"
def after_goodbye():
    w = World(); _, (a, b) = w.new_call()
    if not CONTROL:
        A = Run(a); A.send("hello"); until(A.last, 20, "the call"); A.tell(hangup=True); A.ended(20)
    A = Run(a); A.send("one", "two", "three"); A.ended(3) or A.tell(hangup=True); end = A.ended(30)
    B = Run(b); B.ended(30); say("A:", A.brief()); say("B:", B.brief())
    missing = len({"one", "two", "three"} - set(B.got()))
    return missing > end["unacknowledged"] + len(A.errors()), f"{missing} of 3 messages never came; A ended with {end}, errors {A.errors()}"
main(after_goodbye if "after-goodbye" in WORDS else story)
