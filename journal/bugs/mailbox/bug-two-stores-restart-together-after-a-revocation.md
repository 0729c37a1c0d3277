# After a revocation, two stores restart etcd at the same moment

Status: mended.

**Found by** a tester of the operator's tools, on real processes at `bf85ed7c`.

**How it showed.** One store was paused for 15 s, and a proxy was removed meanwhile. When that store went on, the other two restarted etcd within 0.13 s of each other, in 4 runs of 4.
Nothing was acknowledged for 3.6 to 5.6 s, in an almost empty cell. If the removed relay was no proxy, the longest pause was 1.3 s. [The manual](../../../docs/operate/mailbox.md#overload-and-faults) allows under 2 s for one store's fault.

**Cause.** `drop_connections_in_turn` in `mailbox/src/store/gate/inside.rs`. Both stores are past their turn. Each has read that the other serves, and waits for the paused store's report. Both get that together, and neither looks again before it stops etcd.

**Fix.** A store that finds another out of service takes its place in the order afresh, so two that have both waited are 4 s apart again (`drop_connections_in_turn`). The race needs real stores, so only its case tests it.

**Tests.**  Expected to fail: `runbook/two_stores_restart_together.py paused`.
