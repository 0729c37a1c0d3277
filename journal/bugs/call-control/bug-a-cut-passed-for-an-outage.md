# Behind a cut, a replaced run repeated its backlog without marks

Status: mended, but for a cut that link state does not show

**Found by** a tester, who attacked [the relays' word](bug-late-notes-give-no-lease.md). It is that fix's bug, and no release has it.

**How it showed.** B held twelve acknowledged messages when four sites split two and two. B joined again on the side of the sender and the cell, and got them all. The first run then handed over eleven of them too, unmarked: 3 runs of 3.

**Cause.** Only the relays that were in touch were asked. One cut silenced the mailbox, the sender and the relay that the successor had gone to.

**Fix.** A relay's word counts only if it has a path to each site of the call's cell, and to the other party's home. A successor that reaches the cell is then on the same side.
And none counts while a relay at another site is silent, or once such a one has been given up.

**Cost.** If the sender has gone, and the cell's site or the fallback's is dark, held messages wait for the cell.

**What is left.** A cut that runs through sites can hide the successor from every relay and rendezvous point that the first run reaches, while each site still has a path.
A story shows the repeat, with a successor that shares no relay with the first run. A try on real processes did not. Link state does not name a far site's live relays, so it can't show such a cut.
The cure would be never to go by the relays' word, and held messages would then wait for the cell whenever their sender has gone. That has not been done.

**Tests.** `nor_does_any_on_the_word_of_relays_that_are_on_one_side_of_a_cut` in the caller's `leases.rs`, and `endings/runs.py split four`. Expected to fail: `known_issue_one_does_if_the_cut_runs_through_sites`.
