# A backend whose clock was ahead hid a store's loss

Status: mended

**Since this was written.** [An epoch](../../decisions/mailbox/an-epoch-in-place-of-a-date.md) has replaced the date. Test: `no_clock_hides_a_loss_or_outlasts_a_renewal` (store).

**How it showed.** A token's `since` was an hour ahead. Its fragment was acknowledged, and then the cell lost its disks. The receiver was told, with full assurance, that there was no mail.
A token without `since` that lasts over a day looks the same to a store.

**Cause.** A store tells a call of a loss if the call began before it, and took the token's word for when that was.

**Fix.** A proxy acknowledges no put whose `since` is more than 2 s ahead of its own clock. It answers `Carried`, so the message is delivered, and only a receipt acknowledges it.
Any later loss is then dated after `since`.

**Cost.** With a backend that is over 2 s ahead, or a proxy that has been as far behind since it started, a new call's messages are not acknowledged while the other party is away.

**Two stores behind.** The gate dated a loss by the median of three clocks. With two an hour behind, and no proxy that remembered the cell, a call from before the loss was told that it had no mail.
The stores can't tell that from one clock that is ahead, and to believe the latest would let one clock stop acknowledgements for years.
So if the latest is over 2 s ahead of the median, the gate records both. The cell answers no caller until a proxy has dated the history by its own clock, kept between the two.
With clocks that agree, nothing changes. With one store ahead, calls that began before a proxy first saw the new history get `Unknown`. If that proxy is ahead too, so do all calls until the earlier of the two wrong times.
An earlier proxy can't decide, and waits for one that can.
At first the later time was forgotten if a founding was broken off before the cell had recorded it, and the loss was hidden after all.
So such a founding now counts as a loss, which the disks remember until it is recorded. That costs it one restart of etcd.

**Three stores behind.** To date every history by the first proxy's arrival would tell calls of a loss that came before them. So the stores count the history's age on their monotonic clocks, in the key `a`.
The first proxy takes that from its own clock. If the result is over 5 s later than the stores' date, it replaces that. With clocks that agree, nothing changes.
At first any store went on with the count, so an outage or a rollback left it too low, and a proxy that was upgraded later invented a loss. Now only the two gates that began the history write it, and a proxy believes it only if it sees it written again.
If it does not, as after a restart or an hour, it has each store write its clock. It moves the date by as much as the latest of those is behind its own, which is nothing if the clocks are right.
Clocks that were set right meanwhile hid the loss after all. So until a proxy has checked the date, each of the two gates that began the history writes the date that its clock gives after a step. The proxy takes the earlier of the two, unless that has yet to come.

**Cost.** Four writes a second until a proxy of this version has seen a new history, for an hour at most. If that proxy is ahead, it dates the history too late, as it does a loss that it notices itself. The cell then answers `Unknown` [until a right clock corrects that](bug-a-loss-was-dated-in-the-future.md).

**What is left.** All of it takes a loss that no proxy which saw the cell before notices, and clocks that are behind by more than the outage lasted.
- Three stores and the first proxy are behind. No clock is left that could tell.
- Two stores and that proxy are. Every reading is the same as when the third store is ahead, which must not stop acknowledgements.
- Three stores are, and are set right before a proxy comes, but not while both of those gates still run. If all were off, by less than `longest_outage_s`, every disk and clock is as after a right date and a longer power cut.
  A tester showed that a rolling reboot is enough. There, a gate that starts could take over the age from one that still keeps it up, which was not tried.
- An error of under 8 s in all three stores' clocks is not corrected.

**A first proxy that is ahead.** Take three stores and a backend that agree, and a proxy that is an hour later. A token says that its call began just after the stores' date.
Either the proxy is wrong, and the call is new. Or it is right, the stores are behind, and a backend with the right time minted that token an hour before the loss. The proxy reads the same clocks and the same token in both.
So it reports a loss that did not happen, or hides one that did. It reports it, and no fix is possible.

**Tests.** `a_backend_whose_clock_is_ahead_hides_no_loss`, `two_stores_whose_clocks_are_behind_…` and `one_store_whose_clock_is_ahead_…` (store).
`three_stores_whose_clocks_are_behind_hide_no_loss` too. So do `…_if_they_restart_before_a_proxy_comes` and `slow_clocks_hide_no_loss_if_they_are_set_right_…`.
`an_age_that_no_gate_keeps_up_moves_no_date` (`etcd/`), and the cases `restores/two_versions.py age-outage` and `age-rollback`.

**Pages.** A page read its own record back, and took that for the store's word. Now only `stored` acknowledges, and a message whose answer was lost is put again.
Test: "a record that the store only carries…" in `clients/js/test/control.test.mjs`.

**Expected to fail:** `known_issue_slow_clocks_hide_a_loss_if_they_are_set_right_…` and `known_issue_a_first_proxy_whose_clock_is_ahead_…` (store), and the case `restores/steps.py rolling`.
