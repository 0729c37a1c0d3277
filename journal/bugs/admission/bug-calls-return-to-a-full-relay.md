# Calls that go home after a fault can find no room there

Status: partly mended

**How it showed.** A site's only relay has room for two calls. It is paused, and they move to the next site. It wakes and admits two more. Then the first two return, and lose their video, on 6 seeds of 6.

**Cause.** A caller goes home without asking, and held nothing there while it was away.

**Fix.** The edge of a caller that is away keeps its share of the home site's relays, as soon as that site can be reached (`relay/edge/place_at_home.rs`). It ranks as a backup: new calls can't have it, and calls that have lost their reservation can.

**What it cost.** That share is idle until the caller returns, some 5 to 8 s after its home has. In the world that first showed this, five seeds admitted 390 calls where they had admitted 399.
A caller that [never returns](../webrtc/bug-a-browser-keeps-a-place-it-never-takes.md) gives it up after 20 s.

**Calls that begin away** are admitted by what the other site has. If more began there than fit at home, they all went home, some lost their video, and the home's ledger stayed over its capacity.
Now such a call's edge asks the home's leader for a place, as for a new call, and tells the caller to stay (`StayAway`) until it has one. It takes two grants in a row, since the place of a caller that is on its way home seems free for a moment.
So it goes home a few seconds later, or stays away for good. It goes without a place if its edge fails or its media is late, or if its video has been cut, or its access is queueing, and the leader has not yet said no.

**What is left.** [The way home](bug-no-way-home.md) is kept from new calls only, and not for a call that began away.
A place grows without a grant if its call's video does while it is away. The pinned world `away-from-a-full-home` passes only by timing. A browser on Wi-Fi is kept away there, and its edge drops packets as late whenever an echo is overdue, since that may be a queue: 9 in a run that passed, and 19 in one that failed.

**A pinned world that the change of timing broke.** In `joined-behind-a-full-link`, calls are admitted while all of a site's links are narrow and very slow, and some are silent, as they were before.
The judge now finds a link overfilled then, and so no longer excuses them. That is chance: of 100 other seeds of that world, 28 failed before and 24 do now. Of 80 more, 18 fail without the request for a place and 24 with it.
On its own seed the two runs part by a tenth of a millisecond. That seed passes again since a later change of timing, so the expected failure now tries up to 60 others.

**Tests.** `a_caller_that_is_away_keeps_its_place_at_home_and_no_more` and `calls_that_began_away_from_home_go_there_only_if_they_fit`, in `sim/tests/found/admission.rs`.
`known_issue_a_call_that_goes_home_finds_its_way_there_full`, in `sim/tests/degraded`, is expected to fail. So is `known_issue_a_call_that_joins_behind_narrow_and_slow_links_is_silent`, beside it.
