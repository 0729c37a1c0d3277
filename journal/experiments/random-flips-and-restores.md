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
  Probably the damaged revision was compacted before the first comparison, and the wrong count in memory came out with the next write. When it was repeated, only that count differed, and the comparison ten minutes later replaced that store.

A seed fixes the choices, but not the database's layout, so it need not hit the same byte again.

## Again, with the index found from the log and the guard over ledgers

| case | runs | held |
|---|---|---|
| `databases/random_flips.py all` | 190 of 300 | 189. Seed 42 again left stores that were not alike after 150 s, with all mail delivered |
| `databases/random_restores.py all` | 188 of 200 | 188 |
| `KEYS=2000000 databases/hash_stall.py rejoin`, on three cores | 1 | the longest wait was 0.11 s. Nothing was changed to that end, so the 0.63 s was probably the machine |

## All seeds, at `6112b41e`

Seven fleets ran at once on two cores.

| case | runs | held |
|---|---|---|
| `databases/random_flips.py all` | 300 | 299. All mail was delivered in all 300. Seed 221 left [a damaged store that took itself for the best](../bugs/mailbox/bug-a-flipped-revision-outranks-two-sound-stores.md) |
| `databases/random_restores.py all` | 200 | 200 |

Seed 42 held, but it hit another field this time. Nothing was changed to that end.

## Cold starts at peak load

`at_peak.py cores`, with `--store-fault 'kill all'` ten times in each run. The cores were shared with other work. The times are from the stores' start until the proxies' check had passed, after which the cell answers.

| program | seconds | acknowledged, and lost |
|---|---|---|
| host and guest restart etcd in turn | 4.4, 6.5, 6.1, 3.8, 5.9, 3.1, 5.0, 4.6, 6.1, 4.9 | 19,837, and 0 |
| they restart it together | 3.9, 4.4, 4.0, 4.5, 4.5, 4.0, 3.3, 4.1, 4.9, 4.5 | 20,187, and 0 |

No cell came into doubt. Neither run passed as a whole. The first had no fault of a relay, and failed the judge's test of itself.
The second had one, and a load average of 70, with stalls of the checker of up to 2.7 s. It broke ten promises on media and its records, which were not traced.
