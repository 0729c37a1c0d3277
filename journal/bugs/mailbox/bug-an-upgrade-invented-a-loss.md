# An upgrade from `84367a9` invented a loss

Status: mended

**Found by** a tester.

**How it showed.** The stores and then the relays were upgraded, with no fault. Calls from before got the error that mail may be lost, and ended unsettled.

**Cause.** Such a cell has no history, so the first upgraded store gives it one that begins at 0. It also [counted that history's age](bug-a-token-from-the-future-hid-a-loss.md), and the first proxy moved the date to the time of the upgrade.

**Fix.** No clock has dated such a history, so no age moves it (`etcd/history.rs`).

**Tests.** `no_age_moves_a_history_that_was_never_dated` (`etcd/`), and the case `upkeep/upgrade_invents_a_loss.py`.
