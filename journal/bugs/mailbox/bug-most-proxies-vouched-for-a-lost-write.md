# Most proxies vouched for a cell that had lost a write

Status: mended

**Found by** an attack on paper, in [the design of epochs](../../decisions/mailbox/an-epoch-in-place-of-a-date.md#what-is-left).

**How it showed.** One proxy of three acknowledged a message, and died with the stores. Those were restored. The other two had not seen the write, since they were cut off or it was under 250 ms old. The receiver ended `settled` without it.

**Cause.** A majority of the proxies passed the check after a cold start. Only the proxy that acknowledges a write is sure to have seen it.

**Fix.** Every proxy must vote yes (`etcd/check.rs`). One that is taken out of the directory while the cell is down still counts.

**Cost.** A cold start with any proxy down or restarted now gives earlier calls an error, and needs [a renewal](bug-a-power-cut-needed-an-operator.md). If that proxy is down, mail also waits 10 s, and not 1 s.
A proxy of 0.2.0 still closes a check with a majority, so the rule holds once all are upgraded.

**Tests.** `a_lost_write_that_only_one_proxy_of_three_had_seen_is_told` and `a_cold_start_is_no_loss_only_if_all_proxies_have_run_throughout` (store).
