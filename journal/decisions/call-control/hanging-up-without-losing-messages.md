# Hanging up without losing an acknowledged message

*Written at `2348a82`, with figures from working copies of that time.*

**The problem.** Party A hangs up while B is offline. B comes back, gets no receipt, stores its messages and sees
them acknowledged. A has gone, so they are never delivered. No store is at fault, and no retry helps.

**Options.**

1. *Acknowledge whatever is stored.* The property test in `crates/core/caller/tests/stories/control.rs` plays random
   restarts, outages and hang-ups. With the fence taken out, it found a lost message in its seventh case.
2. *Have A linger and poll.* It is right only for outages shorter than the linger, and makes every hang-up on an absent
   party that slow. Not built.
3. *A fence.* Each side writes and then reads, so one of them sees the other (docs/control.md). The same test passed
   12,000 cases. A can leave as soon as the other has been silent for 2.5 s and the store has answered twice.

**Chosen: the fence.** It costs a stored message a second trip to the store, shared by all that are waiting: in
`control-chaos.toml` (simulator, seeds 101 to 103), 5,834 to 6,092 fences for 12,389 to 12,699 writes. What B sends
after A's goodbye is stored is never acknowledged, which is the truth; 1.2 to 1.3% of that scenario's messages stay
unacknowledged. It needed nothing new of the store, being a fetch from beyond the last letter.

**What failed on the way.** At first, letters that had once been overdue went on being put in the mailbox even after the
other party was back. With the store down, those retries took the whole of the rate that edges allow, and only 8 of 33
waiting messages had crossed directly after 8 s. Now storing stops when receipts resume, and direct resends shrink to
four letters while they don't.
