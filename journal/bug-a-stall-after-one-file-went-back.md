# A message once stayed unacknowledged after a mailbox of one file had gone back

Status: open. It was seen once, and has not been reproduced, so no test shows it.

**How it showed.** In one seeded history of some thousands, a message was not acknowledged though all was well again. Nothing was lost or repeated.
The mailbox was one file that went back to an old copy three times, the parties had `always_store`, and replaced incarnations ran on in a split network. It also happened without [the wait of carried messages](bug-carried-messages-came-again-with-one-file.md).

**Cause.** Not known. The histories had been altered for that run, and the alteration was not kept.

**What was tried.** Over 60,000 more histories had one file that often went back, `always_store`, a split network and marks with equal tags. Each ended with the check that messages flow, and none stalled.
