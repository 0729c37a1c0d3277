# A cell that is founded again from its first files can hide its loss

Status: mended

**Found by** an attack on paper, in [the design of epochs](../../decisions/mailbox/an-epoch-in-place-of-a-date.md#what-is-left).

**How it shows.** All three stores get their first folders again, with the file `new`. Two of their clocks are behind a call's `since`, and no proxy remembers the cell. That call's receiver ends `settled` without its mail.

**Cause.** Every disk, memory and clock of the cell is as at its first start, after which it must acknowledge.

**What would mend it.** No number is good until a renewal has bound it to an epoch. Every new cell would then give its calls errors until a command or a registrar had run, with no fault.
That breaks the released procedure, and the promise that a cell needs no separate first step. An operator gets that rule by deleting `new`.

**Tried** in that way, on real processes. A new fleet with no fault acknowledged 0 of 3 messages, and its first call got the error, until `meshline renew` was run. So it is not the default.

**No rule has both.** If the directory is from the first files too, every input of the second founding is one that a first founding can have. So whatever acknowledges at a first start hides this loss.
The proxies' clocks could date the founding too, but one that is ahead would then put a sound cell in doubt.

**Made rarer.** `meshline fleet` left a copy of each `new` in the operator's folder for good, and so in its backups. `meshline publish` now deletes those, once one of the cell's proxies has seen it serve (`fleet/first_start.rs`).
To delete them at the first publication, with no such sign, would put a cell in doubt whose folders are copied out afterwards. What is left takes a copy from before that.

**Tests.** `a_cell_that_is_founded_again_with_slow_clocks_and_new_proxies_hides_its_loss_only_with_the_file_new` (store), and `the_operators_copies_of_the_file_new_go_once_their_cell_has_served` (fleet).

**Opened again** by a second reader. It is [a true limit](../../decisions/testing/twelve-limits.md#every-copy-is-gone) only if the directory goes back too.

**Fix.** `meshline publish`, and a running registrar, write the epoch that the proxies have seen into the directory, once. Only a founding begins an epoch that counts no loss.
So a proxy that finds such an epoch, and has another in its directory, records a loss in the cell. Proxies of earlier versions then tell it too. A renewed cell has an epoch in the directory already, which now counts in the same way.

It is a comment, `# fleet.witnessed_epoch.N`, since relays of `6a4c57e6` refuse a key that they do not know. The relays' votes could have carried the epoch, so that `deny` would record it too. That was not built: a large fleet asks only a sample for votes, which may have no proxy.

**What is left** is a fleet that has had neither since its cell first served. Its directory is then one of the first files. That is the true limit.

Test: `the_directory_shows_a_cell_that_is_founded_again_from_its_first_files` (fleet).
