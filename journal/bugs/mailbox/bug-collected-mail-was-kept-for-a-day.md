# Mail that had been collected was kept for a day

Status: partly mended

**Found by** working out the sizing, once [mail was kept for as long as it may be collected](../call-control/bug-mail-expired-before-its-token.md).

**How it showed.** On paper, a cell was full at 8 stored messages a second, and not 150. The code agrees: nothing deleted a fragment before its time.

**Cause.** Records are sealed, so a store can't tell what was collected. A fetch does not show it: the party may crash before its app has the message. Nor do two goodbyes, since a later run collects the rest.

**Fix.** A record with a goodbye says in clear how far its receipts have come (`Claim::collected`). Every later run goes on from that record, so none needs those fragments.
The stores drop them as the last day of their countdown begins, so nothing goes sooner than in 0.2.0. A call with nothing left loses its records sooner too.
An earlier client, edge or proxy leaves the number out, and the mail stays for the day.

**Checked.** The caller's stories and random histories were run with a store that drops such mail at once. With one file that did so and also went back, one history could not settle (same tags, seed 1684). So a file drops nothing.

**Cost.** About nine bytes in the goodbye of a party that had mail. Relays see how much was collected. The new limit of about 100 messages a second is computed, and not measured.

**Pages** now say the same beside their last summary, and a crowded cell [deletes such mail at once](../../decisions/mailbox/storing-less.md).

**What is left.** Mail for a party that never hangs up, from a page that never does, and in one file, stays for the day.

**Tests.** `a_party_that_hangs_up_frees_the_mail_that_it_has_had_and_its_next_run_misses_none` (caller), `only_mail_that_was_not_collected_is_kept_for_the_day` and `a_call_is_whole_for_the_day_only_if_it_has_mail_that_was_not_collected` (mailbox).
