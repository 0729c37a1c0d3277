# WebRTC video overfills a small relay

Status: partly mended

**How it showed.** At a site of eight relays of 10 Mbit/s, with no fault, one relay sent 94% of its rate, and a video call there had a gap of 300 ms. In another world a call had no video at all.

**Cause.** An edge that has more than its share tells a new caller to move, as it is admitted. A WebRTC party has not checked that sibling yet, so nobody could take it, and it was asked again only 6 s later.

**Fix.** The agent remembers the sibling for 1.6 s, and hands the party over as soon as that has offered. A new call's handshake waits for the move.

**Cost.** Such a call connects up to 1.6 s later.

**What is left.** Where one call takes a third to a half of a relay, calls that fit the site may not fit its relays, and a sibling that is chosen by its last report may have filled meanwhile.
Admission would have to reserve on one relay, and not on the site.
And a party that was moved does not stay moved. In `late-in-the-receivers-stall`, where hosts stall, the first edge takes it back within a second, and is then full while its sibling is idle. The election of an edge knows nothing of load.

**Test.** `new_calls_move_to_the_sibling_that_has_capacity_for_them` in `crates/testing/sim/tests/found/webrtc_recovery.rs`. `known_issue_webrtc_video_overfills_a_small_relay`, in `admission.rs` beside it, has `late-in-the-receivers-stall`, whose hosts also stall.
The first test's world still degrades a call on 4 of 60 seeds. Three of them did before [ufrags were signed](../security/bug-a-thiefs-calls-outlive-its-removal.md). Any change of timing flips some seeds, so `known_issue_video_stutters_among_small_relays_on_some_seeds` searches for one.
