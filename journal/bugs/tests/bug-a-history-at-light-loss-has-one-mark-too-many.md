# A history at light loss has one mark too many

Status: open. It is the judge's fault, and no message is lost or repeated

**How it shows.** `MESHLINE_HISTORIES=8704435..8704436 cargo test -p meshline-caller --test stories histories::` fails with "too many messages came with a warning". It was one of 2,000 fresh seeds, and is none of those that the suite runs.

**Cause.** The network loses 3%. A receiver's read of its record and the retry get no answer, though the store is up, so after a second it takes the mailbox for down. It then hands one new message over on its sender's word, with `may_be_repeat`.
That is [as designed](../../decisions/testing/twelve-limits.md#wait-or-mark). With the mark that its restart had rightly caused, it has two, and its window is one. The judge excuses such marks only in an outage, or at a loss of 25% or more.

**What would mend it.** The judge should excuse a mark when the network has in fact lost that party's read and its retry, and not go by the rate of loss. Excusing marks at any loss would make it less strict, so it was left as it is.

**Test.** `nothing_that_was_acknowledged_is_lost_repeated_or_reordered`, on that seed.
