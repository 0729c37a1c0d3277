# A cell that is founded again from its first files can hide its loss

Status: open

**Found by** an attack on paper, in [the design of epochs](../../decisions/mailbox/an-epoch-in-place-of-a-date.md#what-is-left).

**How it shows.** All three stores get their first folders again, with the file `new`. Two of their clocks are behind a call's `since`, and no proxy remembers the cell. That call's receiver ends `settled` without its mail.

**Cause.** Every disk, memory and clock of the cell is as at its first start, after which it must acknowledge.

**What would mend it.** No number is good until a renewal has bound it to an epoch. Every new cell would then give its calls errors until a command or a registrar had run, with no fault.
That breaks the released procedure, and the promise that a cell needs no separate first step. It was not built. An operator gets that rule by deleting `new`.

**Test.** Expected to fail: `known_issue_a_cell_that_is_founded_as_new_again_with_slow_clocks_and_new_proxies_hides_its_loss` (store).
