# Refusing for want of processor time

*Written at `6d452e7`, with figures from working copies of that time.*

**The problem.** Relays admitted by the rates that they were told. A relay told of 25 Gbit/s would admit calls until its lanes were
full, and then degrade them all.

| what to go by | why not, or why |
|---|---|
| the directory's `packets_per_s` alone | it is optional, and a packet costs 0.4 µs in transit and 6 at an edge |
| how late the lane is | a noisy machine makes an idle lane late, and by the time that load does, calls are harmed |
| processor time over wall time | a lane that can get only half of a core never looks more than half busy |
| **processor time, over the same plus the time asleep** | waiting for a core counts as neither, so noise hardly moves it, and a lane that never sleeps is full |

Only the last was built, so the choice rests on these reasons.

**The rule.** The least of four readings, a quarter of a second apart, is what counts, so a burst of handshakes or a replay refuses nobody.
(A lasting flood of handshakes did, so they are [no longer counted](../security/a-flood-of-hellos.md).)
To it is added an equal part of a dead mate's work, less the 15% that waking costs whatever the load. Over `policy.most_busy`,
90%, the lane is *strained*. As an edge it refuses new calls. As a gateway it tells its steward, who puts no new call on a link most of whose
gateways are strained, and lets none move there by choice. So a flood at one relay does not close its site. Calls that flee a failure are always taken.

**Measured,** on real processes, in `big-edge.toml` with other counts. With 10,000 calls the busiest lane was at 39 to 45%, none was refused in seven runs,
and every call survived the edge's death. With 13,000 there were 3,649 refusals, but a lane still reached 58%; the generator was late too, and 57% survived.

**Limits.** It answers a second late, so a sudden surge gets past it. It takes a site's relays to be equally busy, and does not count the
backups that a failure elsewhere would bring. It was not tried on real processes as a gateway, only in virtual time.

The rule was later [replaced](admitting-against-the-burst.md) by one that counts the failover itself.
