# After a power cut, new calls were not acknowledged until an operator came

Status: partly mended

**Found by** a tester, who compared the promises with those of `61ee3f41`.

**How it showed.** The stores and the proxies lost power. The cell was then in doubt, also for new calls, until someone ran `meshline renew`.

**Cause.** A power cut looks like a restore, and a call whose mail was lost looks like a new one. Only a name that is drawn after the cut tells their tokens apart, and only the holder of the publisher's key can put one in the directory.

**Fix.** `meshline enrol` has that key, and runs beside the fleet anyway. It asks the proxies each second, and renews a cell that is in doubt (`cli/src/renew.rs`). Earlier calls are still told.

**Not taken.** To judge a token by its `since`, as `61ee3f41` did. Slow clocks then [hide a loss](../../decisions/mailbox/an-epoch-in-place-of-a-date.md#the-problem).

**Cost.** One request to each proxy a second. A true loss no longer keeps `MeshlineCellInDoubt` up, and shows in the logs of the registrar and the proxies.

**What is left.** A fleet with no running registrar still needs the command.

**Tests.** `the_registrar_renews_a_cell_after_a_power_cut_and_earlier_calls_are_told` (fleet). `after_each_power_cut_of_everything_one_command_has_the_cell_acknowledge_again` shows what is left.
