# While the cell is down, no message is handed over on a path that is slower than the media's deadline

Status: mended

**Found by** a tester, who attacked the lease on handing over. It is that fix's bug: `cc437d93` delivers them.

**How it shows.** Both last miles grow to 230 ms, so that all media is late, and the cell goes down. A message then does not come, with no error. It is not acknowledged, and both parties end unsettled.

Unread messages also waited if the cell was down and their sender had gone.

**Cause.** A note that was older than the media's deadline was no proof that this run is the latest. And only the mailbox or the sender could give a proof.

**Fix.** Once a read has had no answer for a second, any note counts, unless [a relay has seen another run](../../decisions/call-control/relays-order-a-partys-runs.md). After 5 s without the sender too, the relays' own answers count.
A late note does not count sooner, since it may have waited in the socket of a run that was paused and replaced. The read is now retried until it is answered, so that a run does not take an old outage for a present one.

**Cost.** The first such message waits for 1 s, or 5 s if its sender has gone. With relays of 0.2.0, [behind a cut](bug-a-cut-passed-for-an-outage.md), or if the run has lost all its sessions at home meanwhile, the latter still waits for the cell.

**Tests.** `and_on_a_path_that_is_too_slow_for_media` and the three after it, in the caller's `leases.rs`. `endings/late_notes.py` and `endings/sender_gone.py`.
