# A party's only tab ended as `superseded` when the mailbox returned

Status: no fix is possible for what is left

**Found by** a tester.

**How it showed.** A's tab was closed, and the mailbox went down. A joined in a new tab, sent a message and reloaded. When the mailbox returned, that tab dropped the message and ended as `superseded`.

**Cause.** Storage with unacknowledged messages gives them up if it has not heard of the log's last writer, which may have run after them. The new tab could only hear of the closed one from the log.

**Fix.** A note names the last load of its receiver's party that is known to have taken over (`predecessor`). A fresh load that carries nothing over remembers that name, as it would from the log.
A load that must still give up ends as `lost`, not `superseded`, if the writer's name is less than that of its messages' load.

**Cost.** Notes without a fragment have one more field, which 0.2.0 ignores.

**What is left.** The tab is reloaded before it has heard the mailbox or the other page, or that page does not know the writer, or is of 0.2.0. It then ends as `lost`, counts the message as `unacknowledged`, and may join again.
Its storage and the log look just as they would if the writer were a later tab with a slow clock, whose messages this one must not follow. To go on would [let clocks decide](../../decisions/call-control/only-a-fresh-start-takes-over.md) again.

**Tests.** "a new tab that is reloaded with a message…" and "if it had heard nobody…" in `clients/js/test/truth.test.mjs`, and `pages/reload-in-outage.mjs` among [the findings' cases](../../../tests/outside/findings/README.md).
Tests of the limit: "a new tab that is reloaded with a message before it has heard anyone ends lost, with nothing acknowledged".

**Closed** as a true limit: [two runs with no witness](../../decisions/testing/twelve-limits.md#two-runs-with-no-witness).
