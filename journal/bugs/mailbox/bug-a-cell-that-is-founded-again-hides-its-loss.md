# A cell that is founded again from its first files can hide its loss

Status: partly mended. If the directory goes back too, no fix is possible

**Found by** an attack on paper, in [the design of epochs](../../decisions/mailbox/an-epoch-in-place-of-a-date.md#what-is-left).

**How it shows.** All three stores get their first folders again, with the file `new`. Two of their clocks are behind a call's `since`, and no proxy remembers the cell. That call's receiver ends `settled` without its mail.

**Cause.** Every disk, memory and clock of the cell is as at its first start, after which it must acknowledge.

**What would mend it.** No number is good until a renewal has bound it to an epoch. Every new cell would then give its calls errors until a command or a registrar had run, with no fault.
That breaks the released procedure, and the promise that a cell needs no separate first step. An operator gets that rule by deleting `new`.

**Tried** in that way, on real processes. A new fleet with no fault acknowledged 0 of 3 messages, and its first call got the error, until `meshline renew` was run. So it is not the default.

**No rule has both.** If the directory is from the first files too, every input of the second founding is one that a first founding can have. So whatever acknowledges at a first start hides this loss.
Two rules would make it rarer, and were not built. The proxies' clocks could date the founding too, but one that is ahead would then put a sound cell in doubt. A running registrar could write the first epoch into the directory, which needs a new field there.

**Made rarer.** `meshline fleet` left a copy of each `new` in the operator's folder for good, and so in its backups. `meshline publish` now deletes those, once one of the cell's proxies has seen it serve (`fleet/first_start.rs`).
To delete them at the first publication, with no such sign, would put a cell in doubt whose folders are copied out afterwards. What is left takes a copy from before that.

**Tests.** `a_cell_that_is_founded_again_with_slow_clocks_and_new_proxies_hides_its_loss_only_with_the_file_new` (store), and `the_operators_copies_of_the_file_new_go_once_their_cell_has_served` (fleet).

**Opened again** by a second reader. It is [a true limit](../../decisions/testing/twelve-limits.md#every-copy-is-gone) only if the directory goes back too.
Otherwise `publish`, which already learns that the cell has served, could write its first epoch there. That is not built.
