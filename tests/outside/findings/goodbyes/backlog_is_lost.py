#!/usr/bin/env python3
"""B is killed. A leaves it messages, hangs up and ends. B resumes from its state, and needs over 60 s for them:
`slow` (11 messages, 7 s each) or `many` (4,000, read at once). In the control there are few enough for under 60 s."""
from world import *
def story():
    w = World(); _, (a, b) = w.new_call(); count, pace = (14, 7) if "slow" in WORDS else (3000, 0); count //= 1 + 3 * CONTROL
    A, B = Run(a), Run(b, state=b.file + ".state"); until(lambda: A.saw("admitted") and B.saw("admitted"), 20, "the call"); time.sleep(1); B.kill()
    A.send(*map(str, range(count))); until(lambda: A.last() == count or time.sleep(.5), 50, "acknowledgements"); A.tell(hangup=True); A.ended(30)
    B = Run(b, state=b.file + ".state", per_message=pace); end = B.ended(250); say("A:", A.brief()); say("B:", B.brief())
    return end["reason"] != "peer_hung_up", f"B got {len(B.got())} of {count}, {len(B.saw('peer_hung_up'))} peer_hung_up, and ended with {end}, status {B.process.wait()}"
main(story)
