# The judge blamed relays for a last mile's loss, and for a long first path

Status: mended

**How it showed.** Most WebRTC seeds of the sweep that broke promise 4 did so only with loss on their last miles. And a call that began
while its home was dark, on the only path there was, was said to begin with a gap.

**Cause.** Leaving out the moments at which any nearby queue was full took a few of the last mile's losses away, so that queue was blamed.
The first packet was expected by the best path of a world without faults.

**Fix.** A queue is not blamed for a WebRTC call that has no gap, is not slow, and loses no more than its last miles' own share beyond the
usual 1%. The first packet is expected by the best path at that moment.

Nor is one blamed for a call's only slow packet, on a path of 150 ms or more whose link loses packets at random. In a call of a second that is over 1%, and any retransmission there is slow. `levelled-onto-a-lossy-relay` showed it.
`a_full_queue_is_not_blamed_for_one_packet_that_may_have_been_resent`, among the judge's tests, holds that excuse to those limits.

**Cost.** A queue that adds a little loss to such a call, within that share, is no longer seen.

**Test.** `crates/testing/sim/tests/found/judge.rs`.
