# Random flips and restores of a cell

Real processes with etcd 3.7.5, a new fleet for each seed, and its files in memory. Nine fleets ran at once on five cores of an overloaded machine.
The program was from before [the gate's look for a later write](../bugs/mailbox/bug-a-database-applied-its-log-twice.md), and was no release build.

| case | runs | held |
|---|---|---|
| `databases/random_flips.py all` | 300 | 298. All mail was delivered in all 300, and each receiver ended `settled` |
| `databases/random_restores.py all` | 200 | 200 |
| `KEYS=2000000 databases/hash_stall.py rejoin` | 1 | the empty store began to join in time. One message waited 0.63 s, where the manual has 0.2 s |

Two flips left stores that were not alike after 150 s:

- **178** hit the name of `consistent_index`. That is the bug above.
- **42** hit etcd's count of one key's writes, which nothing reads. No store saw a difference. Three runs with a flip in that count on purpose were all mended within seconds.
  Probably the damaged revision was compacted before the first comparison, and the wrong count in memory came out with the next write. The comparison ten minutes later would find that. It was not shown.

A seed fixes the choices, but not the database's layout, so it need not hit the same byte again.

`at_peak.py` was not run, since it needs seven cores.
