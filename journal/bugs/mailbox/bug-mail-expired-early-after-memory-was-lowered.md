# Acknowledged mail is dropped after minutes, not a day, if `memory_s` was higher when its sender joined

Status: mended.

**Found by** a tester of call control and the mailbox, in 0.3.0. [The report](../../experiments/packed-mail-tried-from-outside.md) has the method.

**Promise.** "`acked` means that a message is kept for a day" (`docs/limits.md`). "Mail is kept this long plus its token's lifetime. From 600 up it counts as a day" (`docs/operate/mailbox.md`, `retention_s`).

**Trigger.** A crowded cell whose proxies have `memory_s = 604800`. During a call they are restarted, one at a time, with the default of a day, as the manual advises ("Keep it at a day").
The call then stores its first message, and the sender hangs up. No fault is needed. By the code, any value over about 2.1 days will do, and so will one proxy that differs from the others.

**Seen.** With `retention_s = 600` throughout and tokens of 30 s, **0 of 3** acknowledged messages came 740 s later, and the receiver got `Expired` (`lifetimes.py default`, one run, 15 minutes).
The short form also raises `retention_s` from 5 to 600, and loses all 3 after 75 s (`lifetimes.py lowered`, 2 of 2 runs). With `memory_s` unchanged, 3 of 3 came (2 runs).
**0.2.1 delivers 3 of 3 in the short form, so this is a regression.** With tokens of an hour the mail would last about 83 minutes, by the code.

**Cause.** `etcd/storing.rs`, `draft`: `lifetimes = lifetimes.max(new)`. `Lifetimes` (`etcd/kept.rs`) derives `Ord`, so `ledger_s` alone decides.
The earlier lifetimes of a ledger with no mail (long `ledger_s`, `mail_s` of minutes) beat those for its mail. Fragments used to expire by their group, which is right. Packed ones expire by the ledger's `mail_s` (`Shelf::prune_mail`).

**Proposed fix.** Take the greater `ledger_s` and the greater `mail_s` apart, and let `collection_s` go with the `mail_s` that wins.
The same `mail_s` sets a shelved ledger's `ends`, so a call with uncollected mail is forgotten as early once both have said goodbye. `audit::is_outgrown` compares lifetimes the same way.

**Fix.** The cause was as reported. `Lifetimes` has no order any more (`etcd/lifetimes.rs`). A write takes the longer of each of three spans: the ledger's, the mail's, and that of mail which has been collected.
The proposed rule, that `collection_s` goes with the winning `mail_s`, would still have shortened the third.

*What is stored already.* Nothing shows which ledgers of 0.3.0 have the wrong `mail_s`. A first idea was to suspect only those whose memory exceeds a day, but a lowered `retention_s` gives the same bug with the default memory.
What does hold is that the true `mail_s` lost to a longer `ledger_s`, and so is shorter than that. So a ledger now says whether its `mail_s` is exact, and uncollected mail in any other lasts as long as the ledger. A program of 0.3.0 drops that mark when it writes, which errs on the safe side.

*The same mistake elsewhere.* A fragment that was put again took the lifetime of that put, in a cell and in one file, so a proxy with a lower `retention_s` could shorten it. In one file a ledger could so expire before its fragments. Both now keep the longer time.
The audit compared lifetimes by the same order. It keeps that, by name, since it must also know the writes of 0.3.0.

**Cost.** One byte in each ledger. Uncollected mail that 0.3.0 had stored is kept for two days and not one, once. A store of 0.3.0 that leads still drops it early, so the fix needs the stores upgraded.

**Tests.** `no_change_of_limits_on_any_proxy_expires_mail_early` draws the limits, the token and the release of each write. `a_proxy_with_lower_limits_shortens_neither_a_ledgers_mail_nor_a_fragment_that_it_stores_again` runs on a cell. Among [the findings' cases](../../../tests/outside/findings/README.md): `mail/lifetimes.py lowered`, `mail/lifetimes.py default`.
