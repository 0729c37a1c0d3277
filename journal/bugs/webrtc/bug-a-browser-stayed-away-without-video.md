# A browser stayed away from home although its video had stopped

Status: partly mended

**How it showed.** A WebRTC call [has no place at its full home](../admission/bug-calls-return-to-a-full-relay.md), and stays at the next site. The link between the two narrows, or its edge begins to lose packets.
Its video stopped for 2.7 s, or for the 8 s until the run ended, though it could have gone home. The advice to stay away had caused this.

**Cause.** A library caller ignores that advice when its trunk is poor. A browser has no trunk, so its edge heeded the advice for as long as some challenges were answered within 250 ms.

**Fix.** The edge hands such a party home when its echoes keep being 40 ms late, or lost (`ice/election/edge.rs`). Of 32 runs with narrow or lossy paths, 12 broke promise 1 before, and 3 do now.

**What it cost.** The party then shares a home that is full, as a library caller does. A last mile that queues for 160 ms or more can also send it there. Jitter of 20 ms, 2% loss and stalls of 120 ms did not.

**What is left.** Those three lose 40% of packets. The party is taken over after up to 2.5 s, and its video stops for up to 1.4 s. That has not been traced; the handover's own messages cross the same loss.

**Tests.** `a_call_that_has_no_place_at_home_goes_there_if_the_link_to_its_edge_narrows` in `sim/tests/found/admission.rs`. `known_issue_a_browser_that_is_away_leaves_a_lossy_edge_within_a_second` is expected to fail.
