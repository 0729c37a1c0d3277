# A party that joins again 13 minutes after a clean hang-up is told that mail may be lost

Status: mended.

**Found by** a tester of call control and the mailbox, in 0.3.0. [The report](../../experiments/packed-mail-tried-from-outside.md) has the method.

**Promise.** "A party that joins again over an hour after both have hung up may then get `Forgotten`" (`docs/operate/mailbox.md`). A party that had joined may "collect its messages for a day" (`docs/use/control.md`).

**Trigger.** A crowded cell with default limits, tokens of 60 s, and a call that stored no message. Both end settled, and one runs again with its state.

**Seen.** After 13 minutes it gets "the mailbox may have lost messages of this call", and ends unsettled: the library in 2 of 2 runs, and a page in 1 of 1 (`forgotten.py soon`, 14 minutes). With tokens of an hour it ends settled, with no error.
Nothing was lost. By the code 0.2.1 does the same for the library, but it promised no hour. It is new for pages.

**Cause.** `Shelved::is_over` forgets at `written + mail_s`. Without mail that is `retention_s` plus the token's lifetime, and a sixteenth: 12 minutes here. The hour holds only for tokens of over 34 minutes.

**Proposed fix.** Forget no call within an hour of its last write, or give the true rule in the manual.

**Fix.** With the default retention or more, a ledger's `mail_s` is at least an hour, whatever its token (`Lifetimes::new`). That costs nothing with tokens of an hour. With tokens of a minute, a call's two ledgers stay on their shelf for 60 minutes and not 12.

**Tests.** `a_call_with_short_tokens_and_no_mail_is_whole_for_an_hour_after_both_have_hung_up`. Among [the findings' cases](../../../tests/outside/findings/README.md): `mail/forgotten.py soon`.
