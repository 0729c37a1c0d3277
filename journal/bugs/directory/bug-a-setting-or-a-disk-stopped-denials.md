# A setting that did not fit, or a hung disk, stopped denials

Status: mended

**How it showed.** With `tcp=` in `hosts` and no `[tcp]` table yet, `deny` published that edit too. Every relay refused the directory, admitted the user, and could not start again.
With a hung disk a denied call went on, and `status` showed nothing. A relay with no copy and a full disk exited, though its seeds had answered.

**Cause.** A directory was taken whole or not at all, and was written before it was applied, in the task that also read the keys.

**Fix.** A port or a store that the relay lacks is an alert. An entry that needs a restart is kept as it was, and the rest is applied. Directories are applied first, and stored by a task of their own,
which reports a write that takes 2 s. The relay's other files are looked at on another thread. A relay that hears no neighbour asks its seeds. `deny` amends the fleet's directory, not the draft.

**What it cost.** A relay now runs with a listed port at which it does not listen. Callers who try that port use their next edge.

**Tests.** `a_setting_that_does_not_fit_stops_neither_a_denial_nor_a_restart` and `a_denial_is_in_force_whatever_the_disks_do_but_is_confirmed_only_from_most_of_them` in `cli/tests/fleet/confirming.rs`;
`a_relay_that_has_no_copy_and_can_store_none_runs_with_that_of_its_seeds` in `returning.rs`.
