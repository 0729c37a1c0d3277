# Call control and the mailbox, tried from outside (0.3.0, `bf85ed7c`)

A tester's report on 0.3.0, as it was written. The bugs' entries say what has been mended since.

All runs used real relays, stores (etcd 3.7.5) and parties on loopback, on three cores of a busy machine. Cells were made crowded with
`shelve_above = 0`. Pages are the unchanged package under Node. No acknowledged message was lost in plain use or under one fault.

- 1: [Acknowledged mail is dropped after minutes, not a day, if `memory_s` was higher when its sender joined](../bugs/mailbox/bug-mail-expired-early-after-memory-was-lowered.md)
- 2: [A removed proxy's certificate works again after a restore, or when the cell is founded again](../bugs/security/bug-a-restore-undid-a-revocation.md)
- 3: [Removing a dead proxy while one store is down takes the cell down for 5 s or more](../bugs/mailbox/bug-a-revocation-cost-a-cell-its-quorum.md)
- 4: [A party that joins again 13 minutes after a clean hang-up is told that mail may be lost](../bugs/mailbox/bug-a-clean-call-was-forgotten-within-minutes.md)
- 5: [With a very short `memory_s`, a follower's restart puts the cell in doubt, and its log reports a theft](../bugs/mailbox/bug-a-restart-reported-a-theft.md)

## Leads

- With all three stores up, if the first one's etcd takes over 8 s to restart after a revocation, the other two wait for the same moment. Each looks at the other and then stops, with no lock, so both can restart together. Not shown.
- A proxy of 0.2.1 fails a whole batch of puts for one packed ledger (`Draft::new(..).await?`, also in 0.3.0 for a damaged one), which should delay other calls. After going back, each such proxy logged about 1,400 false "a ledger is damaged" for 8 callees.
- After going back, a packed ledger that has a key again can't be decoded by a store of 0.2.1, so its sweep never deletes it.

## Held

| what | result |
|---|---|
| Random calls with late callees, hang-ups, kills, and rejoins with and without state around the time of packing; messages up to 16 kB | 75 calls (32 of pages), 476 acknowledged messages: each came in order, and no repeat lacked its mark |
| The same with 20 kills, pauses and empty disks of stores (mostly the leader) and proxies | 73 calls (18 of pages), 530 messages: the same |
| The same with libraries and pages of 0.2.1 on either side, some upgraded between runs | 74 calls (41 of pages), 483 messages: the same |
| Calls that were idle for ten minutes, so that they were packed without a goodbye | 8 of the library and 6 of pages: all acknowledged mail came. In two more the receiving page was starved of CPU time, got nothing new for a minute, and ended unsettled. Both held in a repeat with a free core and the stores' clocks sped up |
| One flipped bit in a ledger, fragment, mark, shelf or the clock, often on the leader, and then packing | 16 trials of 7 calls: all mail came, settled, and the three stores were alike again |
| A full cell (`quota_mib = 1`) of packed missed calls | 110 calls: all acknowledged mail was collected, and the cell then had room again |
| Restore from one stopped store's backup with packed mail, and renewal | 8 calls, half of them pages: all waiting mail came, with the error for a cell in doubt |
| Going back to 0.2.1 with one proxy of six at 0.3.0 | 8 of 8 callees got their packed mail, in 4 to 8 s |
| A hand-over and a denial, with the mail packed | 8 calls: the denied user got mail only where her own record was the last |
