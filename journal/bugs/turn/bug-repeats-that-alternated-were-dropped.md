# TURN dropped a client's own packets if their repeats alternated

Status: mended

**Found by** a tester, on real processes. It came with [dropping copies of other data](bug-copies-of-other-data-passed.md), and was never released.

**How it showed.** With no fault, a client sent raw G.711: speech, and then a tone of two frames in turn. Only 6 of its 200 frames arrived.

**Cause.** Only the last copy was remembered, so a third sending was missed if another repeat came between.

**Fix** (`rtp/src/duplicates.rs`). The last 64 copies are remembered. More than 64 in a row also end the filtering, for a longer cycle. They do not expire, or a slow heartbeat's third sending would be missed.

**What it cost.** Up to 512 bytes for a call that has such repeats. A cycle's second round is still lost, up to 64 packets. If an uplink repeats a longer burst of such data, the rest of it passes.

**Tests.** `packets_that_are_repeated_in_turn_pass_from_their_third_round` (TURN stories) and `a_cycle_of_more_packets_than_are_kept_as_copies_comes_to_pass_too`.
