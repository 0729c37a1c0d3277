# A restore in the middle of an upgrade goes untold

Status: mended

**Found by** a tester.

**How it showed.** The stores were upgraded from `61ee3f41`, and the relays not yet, which is the changelog's order. Three messages were acknowledged. Then every host went back to an earlier snapshot.
The receiver got no message and no error, and ended `settled`. With stores of `61ee3f41` it is told, if the snapshot is older than `longest_outage_s`. With upgraded relays it is told too.

**Cause.** The gates no longer judge a disk by its age. They open a check (`store/gate/hosting.rs`), which only a proxy can fail (`etcd/check.rs`).
A proxy of `61ee3f41` does not know of checks, and goes on answering.

**Fix.** A gate that opens a check also writes the date so that such a proxy [records the loss itself](../../decisions/mailbox/an-epoch-in-place-of-a-date.md#proxies-that-dont-vote), before it answers anybody.
The case also held with only one store upgraded, and with two (once each).

**This fix,** with its test and its case, was deleted with [the code for running beside that release](../../decisions/operations/upgrade-only-from-0-2-0.md).
