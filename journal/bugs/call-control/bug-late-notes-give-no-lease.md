# While the cell is down, no message is handed over on a path that is slower than the media's deadline

Status: no fix is possible for what is left

**Found by** a tester, who attacked the lease on handing over. It is that fix's bug: `cc437d93` delivers them.

**How it shows.** Both last miles grow to 230 ms, so that all media is late, and the cell goes down. A message then does not come, with no error. It is not acknowledged, and both parties end unsettled.

Unread messages also waited if the cell was down and their sender had gone.

**Cause.** A note that was older than the media's deadline was no proof that this run is the latest. And only the mailbox or the sender could give a proof.

**Fix.** Once a read has had no answer for a second, any note counts, unless [a relay has seen another run](../../decisions/call-control/relays-order-a-partys-runs.md).
A late note does not count sooner, since it may have waited in the socket of a run that was paused and replaced. The read is now retried until it is answered, so that a run does not take an old outage for a present one.

**Cost.** The first such message waits for 1 s.

**What is left.** If the sender has gone, unread messages wait for the cell. If the call ends meanwhile, it ends unsettled, and the next run collects those that were acknowledged.

**Tried, and undone.** After 5 s without the mailbox and the sender, the relays' own answers counted. That [let a replaced run repeat its backlog unmarked](bug-a-cut-passed-for-an-outage.md).
To mark such messages would not do either: a replaced run could then hand over one that has expired, after its successor has had later ones.

**Tests.** `and_on_a_path_that_is_too_slow_for_media` in the caller's `leases.rs`, and `endings/late_notes.py`.
Tests of the limit: `if_the_sender_has_gone_it_waits_for_the_mailbox`, `endings/sender_gone.py alone` and `endings/runs.py resumed`.

**Closed** as a true limit: [wait or mark](../../decisions/testing/twelve-limits.md#wait-or-mark).
