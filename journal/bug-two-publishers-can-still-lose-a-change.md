# Two publishers can still lose a change, in two rare ways

Status: open

**How it shows.**

1. A fleet is cut into exact halves, and an operator on each side removes a relay of the other. Both are told that the change is confirmed, and only one can last.
2. A relay gives a promise, and restarts before it has stored it, as when its disk is full. It can then confirm an older directory, which the publisher who holds the promise replaces unseen.

**Cause.** Half the voters are enough to publish, and a relay that a change removes has no say in confirming it. A promise is stored after it is given. Both were chosen so that dead relays and hung disks stop no denial or removal.

**What was tried.** Nothing has been built. Confirming from more than half of all the old voters would mend the first, if a command that is run again also remembered them. A fleet of two could then remove a relay only with `--serial`.
Counting only stored promises would mend the second, and bad disks would then stop a denial.

**Tests.** `known_issue_two_halves_of_a_fleet_each_remove_a_relay_of_the_other` and `known_issue_a_relay_gives_a_promise_that_it_has_not_stored`, in `cli/tests/fleet/confirming.rs`. The second shows the lost promise, not the whole race.
