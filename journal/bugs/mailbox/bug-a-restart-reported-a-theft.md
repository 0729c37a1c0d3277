# With a very short `memory_s`, a follower's restart puts the cell in doubt, and its log reports a theft

Status: mended.

**Found by** a tester of call control and the mailbox, in 0.3.0. [The report](../../experiments/packed-mail-tried-from-outside.md) has the method.

**Promise.** When "a follower crashes, and returns with any disk", nothing is acknowledged for "under 0.2 s". A cell is in doubt if it "may have lost mail" (`docs/operate/mailbox.md`).

**Trigger.** Exotic: `retention_s = 5` and `memory_s = 1`, which the proxies accept, though the manual advises a day. The cell is quiet, all its calls are packed, and one follower is killed and started.

**Seen.** At the next expiry that store logs "a ledger of mail was deleted or set back ... replace the cell". A new call then gets `Forgotten`, and nothing is acknowledged.
It depends on timing: 2 of 2 runs of `false_loss.py restart` as it is, and 1 of 5 of earlier forms, two of them on overloaded cores. Without the restart it held. 0.2.1 does the same (1 of 1).

**Cause.** `etcd/guard.rs`, `see_old`, dates what it finds by the cell's clock. With only shelves that moves every 30 s (`sweep.rs`, `TICK / 10`), and `MARGIN_S` in `kept.rs` allows 10. So by the code it needs a `memory_s` under about 20.

**Proposed fix.** Count the clock's longest step into `surely_kept_s`, or refuse so short a `memory_s`.

**Fix.** The guard dates a shelved ledger 30 s earlier, which is the clock's longest step in a cell of shelves. So it guards each for 30 s less of its day.

**Tests.** `a_shelved_ledger_is_not_guarded_beyond_what_a_late_tick_allows`. Among [the findings' cases](../../../tests/outside/findings/README.md): `mail/false_loss.py restart`.
