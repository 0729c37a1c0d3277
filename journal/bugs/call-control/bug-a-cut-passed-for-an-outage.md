# Behind a cut, a replaced run repeated its backlog without marks

Status: mended

**Found by** a tester, who attacked [the relays' word](bug-late-notes-give-no-lease.md). It is that fix's bug. 0.2.0, which has no lease, repeats them too.

**How it showed.** B held twelve acknowledged messages when four sites split two and two. B joined again on the side of the sender and the cell, and got them all. The first run then handed over eleven of them too, unmarked: 3 runs of 3.

**Cause.** Only the relays that were in touch were asked. One cut silenced the mailbox, the sender and the relay that the successor had gone to.

**Tried.** A relay's word counted only if it had a path to each site of the call's cell and to the other party's home, and none counted while a relay at another site was silent.
But a cut that runs through sites can hide the successor from every relay and rendezvous point that the first run reaches, while each site still has a path. Link state does not name a far site's live relays, so it can't show such a cut.
A story showed that repeat. A try on real processes did not.

**Fix.** That fix is undone: the relays' word is never a proof. They still tell a run of its rivals, which can only make it wait.

**Cost.** While the cell is down, [unread messages wait](bug-late-notes-give-no-lease.md) if their sender has gone. `Rivals` has lost the field `has_paths`, which no release had.

**Tests.** `nor_if_the_cut_runs_through_sites` and the one before it, in the caller's `leases.rs`, and `endings/runs.py split four`.
