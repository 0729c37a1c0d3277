# A restore in the middle of an upgrade goes untold

Status: open

**Found by** a tester.

**How it showed.** The stores were upgraded from `61ee3f41`, and the relays not yet, which is the changelog's order. Three messages were acknowledged. Then every host went back to an earlier snapshot.
The receiver got no message and no error, and ended `settled`. With stores of `61ee3f41` it is told, if the snapshot is older than `longest_outage_s`. With upgraded relays it is told too.

**Cause.** The gates no longer judge a disk by its age. They open a check (`store/gate/hosting.rs`), which only a proxy can fail (`etcd/check.rs`).
A proxy of `61ee3f41` does not know of checks, and goes on answering. So a cold start in the middle of an upgrade [ends in doubt](../../decisions/mailbox/an-epoch-in-place-of-a-date.md#the-price) only once a proxy is upgraded.

**Untried fix.** Have the gates record a loss if a check is not closed in time. Earlier proxies must be kept out until then, or they end calls `settled` meanwhile.

**Tests.** Expected to fail: `restores/half_upgraded.py` among [the findings' cases](../../../tests/outside/findings/README.md).
