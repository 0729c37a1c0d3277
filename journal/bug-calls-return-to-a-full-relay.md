# Calls that go home after a fault can find no room there

Status: partly mended

**How it showed.** A site's only relay has room for two calls. It is paused, and they move to the next site. It wakes and admits two more. Then the first two return, and lose their video, on 6 seeds of 6.

**Cause.** A caller goes home without asking, and held nothing there while it was away.

**Fix.** The edge of a caller that is away keeps its share of the home site's relays, as soon as that site can be reached (`relay/edge/remote_access.rs`). It ranks as a backup: new calls can't have it, and calls that have lost their reservation can.

**What it cost.** That share is idle until the caller returns, some 5 to 8 s after its home has. In the world that first showed this, five seeds admitted 390 calls where they had admitted 399.
A caller that [never returns](bug-a-browser-keeps-a-place-it-never-takes.md) keeps it until its call ends.

**What is left.** A call that *begins* away from home is admitted by what the other site has. If more begin there than fit at home, they still all go home, and some lose their video.
The home's ledger then stays over its capacity, as in seed 7100332 of the plain sweep. No link is kept for the way home either (seed 73000885 of the second sweep, and the pinned world `away-from-a-full-home`).
The fix above was tried on the first of those, and does not help. A caller would have to ask before it leaves an edge that works, and stay if it is refused. That was not built.

**Tests.** `a_caller_that_is_away_keeps_its_place_at_home_and_no_more` in `sim/tests/found/admission.rs`.
`known_issue_calls_that_began_away_from_home_overfill_it_when_they_go_there`, in `sim/tests/degraded`, is expected to fail.
