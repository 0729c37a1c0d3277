# A message once stayed unacknowledged after a mailbox of one file had gone back

Status: mended, as far as is known. It was never reproduced

[The protocol in which it was seen is gone](../../decisions/call-control/one-protocol-for-every-mailbox.md).

**How it showed.** In one seeded history of some thousands, a message was not acknowledged though all was well again. Nothing was lost or repeated.
The mailbox was one file that went back to an old copy three times, the parties had `always_store`, and replaced incarnations ran on in a split network. It also happened without [the wait of carried messages](bug-carried-messages-came-again-with-one-file.md).

**Cause.** Not known. The histories had been altered for that run, and the alteration was not kept.

**What was tried.** Over 60,000 more histories had one file that often went back, `always_store`, a split network and marks with equal tags. Each ended with the check that messages flow, and none stalled.

Then such histories became a test of their own, `messages_that_are_always_stored_flow_…` in `crates/core/caller/tests/stories/histories.rs`. Its file goes back about once a step, to any earlier copy, also while messages are under way.
It fails on 45 seeds of 200 if a party does not read its record again after a refused put. But it did not stall in 78,000 histories of four variants, nor in 8,000 at `bc7c8d5`, a commit that had shown the stall.
An expected failure needs a history that fails, so there is none.

In 44,000 of those, each message of the final check was timed. The parties were quiet for over a second before three of 140,000 acknowledgements, and for 2.7 s at most.
Twice that fits the 1.2 s for which a new stream waits for a file. The third time a replaced incarnation had been left running, and the test's edge gave it the other's packets.
The check takes one quiet second, at the end of its eight, for a stall. So it may have been such a wait in a backlog, or [the pause](bug-a-pause-in-a-backlog.md) that is now mended. That is a guess.
