# What a cell keeps for a day

**Since this was written.** Real calls ring first, and cost far more. So [shelves now hold mail too](storing-less.md).

## The problem

At `61ee3f41` a finished call left 12 keys, 2.5 kB of database and 7 kB of heap in each node. Each party had a ledger, a copy of it, its record as fragment 0, and a mark for the expiry of each.
Eight of the keys stayed for 25.4 hours, so a default cell was full at 54 calls a second. At 2.1 million keys a compaction took 10 s, and p99 was 0.85 to 1.7 s.
A day at 400 calls a second is 36 million calls. Even at one key for each party, that would be about 40 GB of heap.

## What is owed

| who comes late | needs |
|---|---|
| a party whose token is good | everything: fragments, both records and both ledgers |
| a party of a call that one has not left, for a day after that | the records and ledgers, to go on, or to be told what has expired |
| a party of a call that both have left, once its mail has expired | only that the call does not pass for new. With a token that was minted again, it could else have a message acknowledged that its `settled` peer never gets |

## The options

Only the last was built. The figures of the others are arithmetic.

| option | why not, or why |
|---|---|
| one key for each party, for a day | 73 million keys |
| delete an ended call's keys with its mail | 3.8 million keys, and the call then passes for new |
| the same, and doubt each vacant call whose first token has expired | a token without `first_exp` counts as expired after 300 s, so a call that is joined late would get an error |
| pack ledgers into pages by the token's `since` | a wrong clock, or a backend that changes `since`, would hide a ledger |
| have callers say that they have settled | a new message, which released callers would never send. The first byte of a record already shows a goodbye |
| **pack idle ledgers into 2¹⁸ *shelves*, by the call's identifier** | a look-up is exact, and needs no clock. It costs a read of 4 kB at a call's start, and a write at its end |

A ledger with a goodbye is shelved after about 20 s, and any other after ten idle minutes. Its next write gives it a key again, so shelving changes no answer.
Once both have said goodbye and the mail has expired, 11 bytes stay, and the cell answers `Unknown`. That is the one answer that has changed: such a party used to find its goodbye, or `Expired`, and now gets `Forgotten`.

## Expiry without marks

A ledger now carries its lifetimes, after the bytes that earlier readers decode. One key is the cell's clock: pairs of a revision and the seconds served, thinned to a sixteenth of their age. etcd's own revision of a key then dates it.
The leader's store walks through the ledgers. Each deletion is conditional on the clock's value and the ledger's, so a damaged leader can't make the others drop anything.
We first meant to date each tick by the leader's present revision. One flipped bit there would have dated all later writes as old. A tick now uses the revision of the clock's own last write, which every node checks.

## Released proxies

A proxy of `61ee3f41` would take a shelved call for a new one. So a cell shelves only once it has over 50,000 ledgers, and no such proxy has written one for ten minutes.
It first writes its date in a form that such a proxy can't parse, after which that answers nobody. It can still write a ledger afresh, so one in the earlier form counts only if it follows the shelved one.
`restores/upgrade.py` upgrades a cell and its proxies under eight calls (832 of 832 messages), and rolls the relays back beside a shelf.

## The result

`meshline bench store --rate 400 --held 26` writes those shelves directly, and 140,000 ledgers of calls that go on. The stores shared four cores of a 32-core EPYC.

| run | calls/s | p50, p99, longest (ms) | cores | database |
|---|---|---|---|---|
| 50 s | 400 | 19, 41, 106 | 2.3 | 1.42 to 1.56 GB |
| 85 s, with a compaction | 400 | 17, 50, 279 | 2.0 | 1.42 to 1.57 GB |
| `--rate 1000 --held 1`, 45 s | 1,000 | 18, 140, 659 | 2.9 | 2.0 GB |

A compaction now rests for up to 30 times as long as it took, and not three, unless the database has grown by a quarter. That was not measured by itself.

## What is left

- No cell has run for a real day. Memory, and the time to rejoin at this size, were not measured.
- A stored fragment is still two keys for 78 minutes. The cell above held only those of its own run. If every call stored one, that would be 3.8 million keys.
- A page's goodbye is sealed, so its ledger stays whole for the day. So does that of a call which nobody answered.
