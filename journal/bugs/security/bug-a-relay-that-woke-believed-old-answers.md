# A relay that woke believed what had waited through its pause

Status: mended

**How it showed.** A relay was paused just before a `deny`, and was cut off before it woke. The command said that it would start no calls. It woke, and admitted the denied user, in one run of three.

**Cause.** After a pause a relay asks its neighbours again. But it took any status for their answer, even one that had waited in its socket since the pause began. The publisher's ballot makes neighbours send just such a status.

**Fix.** An announcement carries the moment at which its sender began to doubt, and a reply repeats it. A relay in doubt counts a neighbour only after such a reply.

**What it cost.** A few bytes in each status. Relays that run an older program repeat nothing, and are believed as before.

**Test.** `a_relay_that_wakes_takes_nothing_that_waited_through_its_pause_for_an_answer`, in `crates/core/relay/tests/stories/spread.rs`.
