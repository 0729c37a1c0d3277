# Setting two stores' clocks right invented a loss

Status: mended

**Found by** a tester.

**How it showed.** Right clocks dated a history, behind proxies of an earlier version. Two stores later booted 20 s behind, and were stepped right. When the proxies were upgraded, waiting calls were told of a loss.

**Cause.** Every gate added its clock's steps to [the history's date](bug-a-token-from-the-future-hid-a-loss.md), though it had started after that was set.

**Fix.** Only the two gates that began the history do so, for as long as their processes run.

**Tests.** `clocks_that_were_slow_only_after_a_restart_invent_no_loss_…` (store), and the case `restores/steps.py set-right`.
