# One proxy with a slow clock called a new cell in doubt

Status: mended

**Found by** a tester.

**How it showed.** Proxies with slow clocks reported a new cell as in doubt, while its messages were acknowledged. By the code, `enrol` would then renew it, and so give every running call an error.

**Cause.** A proxy asks whether a call that began now would be from before the founding, by its own clock. One proxy's word was enough for a renewal.

**Fix.** A cell that has recorded no loss is renewed only if more than half of the proxies that answer doubt it.

That proxy still raised `MeshlineCellInDoubt`. So the alert now has the same rule, by the new metric `meshline_mailbox_had_loss`, and `meshline status` names the proxy's clock as a possible cause.

**Turned down.** A plain majority for every doubt would hide a real loss whenever half of the proxies can't see the cell.

**If most proxies are slow,** that looks just like stores whose clocks were ahead, and the cell is renewed. Calls then get a needless error, and lose nothing.

**Tests.** `one_proxy_with_a_slow_clock_has_no_new_cell_renewed` (`renew.rs`), and `the_alert_on_doubt_takes_most_proxies_until_the_cell_has_had_a_loss` (fleet), which gives the rule to `promtool`. No slow proxy was run as a real process.
