# A proxy's certificate can delete acknowledged mail, and nobody is told

Status: mended

**Found by** reading, and then shown on a real cell.

**How it showed.** A client of etcd deletes a call's ledger and its fragment. An honest proxy then answers the receiver just as if nothing had been sent.

**Cause.** Proxies keep the mailbox's rules themselves, and write etcd's keys directly. Every certificate of the cell may write any key, and none was ever revoked.

**Fix.** Each store watches every change on its own node, and remembers the numbers and the record's version of each ledger with mail (`etcd/guard.rs`).
If one goes back or vanishes before its time, also from a shelf, and two nodes agree, the store begins a new epoch. So every earlier call is told. It does so again if the old epoch is put back.
A fragment that is deleted or garbled under its ledger was told already, as `Expired` or `Damaged`.

No caller may be able to set that off. A record's version could be made to wrap round, which proxies now refuse.

**Not built.** To let only stores delete would not do, since a proxy can overwrite a ledger. etcd's own previous values would not either, since any client can compact them away.

**Cost.** Each store reads every write once more, and all ledgers at each start of its etcd. By the sizes of its types it keeps about 200 bytes for each ledger with mail, and 50 once that call has ended, for a day.
A store whose machine is suspended for longer than `memory_s` may put its cell in doubt as it wakes. So may a hostile party, through a proxy of 0.2.0.

**What is left.** The loss is told, and not prevented. A receiver that comes and goes before the stores have looked, which they do every 50 ms, is not told. The memory ends with a store's process, and when its disk is replaced, and a certificate also opens Raft's own port. So a thief who can make all three nodes fail may still go unseen. That was not tried.
While a stolen proxy is listed it can also lie to callers, whatever the cell has. So [remove it](../../../docs/operate/runbook.md#a-stolen-relay).

**Tests.** `a_proxys_access_takes_no_mail_out_of_a_ledger_untold`, `shelving_is_no_loss_and_the_theft_of_a_shelf_is` and `no_puts_make_a_ledger_seem_to_go_back` (mailbox), and the cases of `databases/stolen_access.py`.
The limit itself: `a_theft_is_told_only_once_the_stores_have_looked`. Like the test that first showed this bug, it steals at once and judges the receiver's first answer. It holds the gates from before the theft, so none is halfway through recording a loss.
No fix for that window was tried. The thief can forge every key that a proxy reads, so each fetch would have to wait for a gate's word, which needs a new protocol.
A thief with a proxy's keys can send whatever that proxy sends, so this is a limit of the design, and no fault. Stores that kept the rules themselves would end the deletions, though not a listed proxy's lies.

**A proxy that has been removed** kept its access, as [a second reader](../../experiments/tests-that-changed-after-6a4c57e6.md#two-second-readings) noted. The stores now [revoke its certificate](../../decisions/mailbox/revoking-a-proxys-certificate.md).
Test: `the_stores_shut_out_a_removed_proxy_whether_or_not_it_ever_reached_them` (fleet).

For a listed proxy it is **closed** as a true limit: [thieves and forgers](../../decisions/testing/twelve-limits.md#thieves-and-forgers). Its sentence is in [the mailbox's page](../../../docs/operate/mailbox.md#what-no-cell-can-promise).
