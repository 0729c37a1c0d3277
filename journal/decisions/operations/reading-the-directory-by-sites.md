# Reading the directory one site at a time

Code: `daemon/listing/sections.rs`, `directory/pieces.rs`.

**The problem.** With 8,400 listed, any change below [the list at the top](the-list-at-the-top-of-the-directory.md) made each relay parse 1.9 MB of TOML, with 30 MiB of scratch memory. The registrar did that many times for each batch of joins.
And a denial cost 9 to 16 ms, where the aim is 5.

| option | |
|---|---|
| a binary format | a second format, which backends and `61ee3f41` can't read |
| a parser of our own for the usual layout | probably the quickest, but two parsers of one file can disagree |
| **cut the file at each `[[site]]`, and keep what the last file's sections said** | the same parser. Any section that is not valid by itself sends the whole file to it |

The registrar also edits only the sites that change, and checks a listing without writing it out. Apart from that, a hash tree's index is now a sorted list, and not a map.

## What each gained

`tests/outside/denial_cost.py 20`, in release builds on shared, busy cores. Each figure is the median relay's. There were two runs of each program, so these are only rough.

| | `161ee140` | now | gained by |
|---|---|---|---|
| a denial | 10 to 18 ms | 4 to 14 | the index |
| one entry changes | 83 to 141 ms | 38 to 75 | the sections |
| peak memory after that | 77 to 92 MiB | 54 to 73 | the sections |
| sixty joins, one run | 5.7 s | 4.0 | the sections |

On a quiet machine, with 120 running and only the new program, three runs gave:

| | run 1 | run 2 | run 3 |
|---|---|---|---|
| three denials, ms | 5.1, 6.4, 4.2 | 11.6, 14.8, 16.9 | 9.1, 8.7, 6.3 |
| one entry changes, ms | 44 to 47 | 42 to 45 | 43 to 48 |
| 8,280 relays are added, with the dials to them, ms | 192 | 165 | 174 |
| sixty joins, s | 2.6 | 2.4 | 2.8 |

**A denial still misses 5 ms.** The guess was that the index was most of it. Now no function in the profile takes over 0.5 ms, and nearly half of the time is the kernel's: waking threads, page faults and two syncs.
Why one run cost three times another was not traced. All 120 relays sync to one disk at once. The command also asks every one of them, where it would ask 120 of 8,400.

A changed entry still costs each relay three hashes of the whole text, and a check of every entry against the others.

## Lanes

A lane's longest turn, as 8,340 absent relays are listed, was 1.7 to 2.4 ms in six runs of a site of three, and 1.3 to 1.9 in three of a site of 60.
[The 7.1 ms of one earlier run](bounded-work-for-each-relay.md#dials-and-directories) did not come back. Nothing here changed a lane's work, so that is no gain. A profile shows about 1.2 ms for the update itself.

**The leader and the directory's messages are still on the first lane.** Only the carrying of those messages is done there. A thread for the leader would need its own copy of the trunks' health and of link state, to spare 2.4% of one core in each site. It was not built.

## In the simulator

A scenario's `deny` and `publish` now spread by the shipped replicas (`sim/operator.rs`), as one piece of text and with no vote.
The world of 8,400 had been thought never to start. It only has some 400,000 real handshakes to make, and half of its start is X25519.
With 100 calls for 7 s it took 13 core-minutes in the dev profile, and over 6 GB. A denial was in force at all 8,400 after 1.1 s. The whole of `fleet-whole.toml` was not simulated.
