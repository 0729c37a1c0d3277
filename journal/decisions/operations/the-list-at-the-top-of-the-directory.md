# Denials and drains are a list at the top of the directory

Code: `daemon/spread/list.rs`, `daemon/listing/top.rs`, `daemon/spread/disk.rs`.

**The problem.** With 8,400 listed, a denial cost each relay about 250 ms. The hash tree already kept the *transfer* to a few pieces. But the relay then joined the text twice,
cut and hashed it again, parsed 1.9 MB of TOML, wrote it all to disk, and announced both the promise and the head to each of 68 neighbours.

| option | |
|---|---|
| a second signed document, with its own serial | The first plan, and not built. It needs a second Paxos or an order between the two, a lease that names both, and a second file for operators and backends. Relays of `61ee3f41` would not see its denials during an upgrade, and `denied_users` in the file would have to go on working |
| **one signed text, whose top is read and stored alone** | one serial, one lease, and no new format |

| step | before | now |
|---|---|---|
| check | cut and hash all of it again | each piece was checked against the signed tree as it came |
| compare | | the pieces from the end are the same allocations, so the tables are the same |
| parse | all | the keys before the first table. If any but the list has changed, all |
| memory | a second copy of every relay's entry | the sites are shared, copy-on-write. The file is joined only if someone fetches it |
| store | all | the head and the new pieces, beside the file. Beyond an eighth of the file, all |
| announce | to every neighbour, twice | to three siblings, three far neighbours, voters, and the partners of its lease |

The last step is safe because every message of the lease names a version. A relay that nobody told finds out within a second.
What remains in proportion to the fleet is one pass over 2,500 hashes, to build the new tree's index.

Drains are keys of TOML, and not comments, though `61ee3f41` refuses a key that it does not know. It could not obey a drain anyway, and backends can read a key. So the commands refuse to publish one while an old relay answers.

## What was measured

[Later figures](reading-the-directory-by-sites.md) replace these.

`tests/outside/denial_cost.py 20`: 8,400 listed and 40 running, on two cores of a busy machine, in the dev profile and under `perf`. It has not been run on quiet cores, nor beside `61ee3f41`.

| denial | in force at all 40 | the median relay's processor time |
|---|---|---|
| first | 0.9 s | 10.7 ms |
| second | 0.6 s | 8.8 ms |
| third | 0.8 s | 15.7 ms |

**That misses the aim of 5 ms.** Before lanes skipped an unchanged fleet it was 19 to 34 ms, with 60 running.
The guess was that the pass over the hashes would take 1 ms. With cold caches it takes over 3, and leads the profile. Sharing the index between versions, as the sites are shared, should end that.

A join still changes the tables, so each relay parses them all. In that run sixty joins took 16.6 s, about half of it while the 40 relays parsed two changes on the two cores.
