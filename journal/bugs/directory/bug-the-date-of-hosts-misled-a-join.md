# The date of `hosts` misled a join

Status: mended

**Found by** a tester.

**How it showed.** After a restore with `tar` and a join, taking a line out removed no relay. After a join, an old `hosts` was no longer refused. A date in the future had every edit refused.

**Cause.** A join forgot all lines if the list's date had gone back, by as little as a nanosecond, and then gave it a new date.

**Fix.** A list with the same text is never old. A join leaves an old list its date, and forgets nothing. A date in the future is not noted.

**Tests.** `a_list_is_not_refused_for_a_date_that_a_backup_or_a_wrong_clock_gave_it` and `a_join_does_not_make_an_old_list_pass_for_an_edit` (fleet). Among [the findings' cases](../../../tests/outside/findings/README.md): `fleet/two_operators.py tar-then-join`, `old-list-then-join` and `list-from-the-future`.
