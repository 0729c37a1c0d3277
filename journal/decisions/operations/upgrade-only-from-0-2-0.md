# Upgrade only from 0.2.0

**The problem.** The directory, the commands, the proxies and the gates each had branches for running beside `61ee3f41`, two releases back.
No test in `scripts/test` could run that program, and each change to leases or to cold starts had to reason about it. At least four bugs in the journal came from that mix alone.

| option | |
|---|---|
| keep it all | a fleet of `61ee3f41` upgrades in one step under calls. It costs the code below, for good |
| delete it, and refuse such relays | a refusal is more code for the old program, and could hold up a denial |
| **delete it, and upgrade through 0.2.0** | one more rolling upgrade for such a fleet |

**Deleted**

- Leases by announcement, the count of silent voters in each site's LSA, and the longer wait of 9 to 25 s after a confirmation.
- The refusal to publish drains or renewals while such a relay runs, the survey of every relay until an upgrade is over, and writing no patches meanwhile.
- The date that made an open check read as a loss to such a proxy, and the wait for those proxies before the first shelf.
- A store's watch for etcd's own no-space alarm, and its way of hashing under one. A cold start still clears an alarm that is on the disks.
- Four cases. Eight others, and the outside check's whole upgrade, now start from 0.2.0.

**Kept.** Every reader of stored data: old ledgers, dates, marks, directories and folders. Also what 0.2.0 looks for: `grants_leases` in a status, and two keys in the directory's record.
A date that has moved within an epoch is still a loss, since a stored cell can have one.

**The cost.** If a gate of 0.2.0 opens a check and a later proxy closes it, the date keeps its three numbers until the next loss. Every version reads the last. Its copy is then older, so only the other two nodes show a flipped bit in it.
