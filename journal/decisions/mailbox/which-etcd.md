# Which etcd, and whether the gate must still write its log

## The problem

`store/wal/amend.rs` writes etcd's private log. It [copies entries](copying-the-log-between-gates.md) into it, gives it a new member's name, and marks a change of
membership as committed. We wrote it for Debian's 3.4.23, which catches up badly over a slow path, and it is the riskiest code that we have. If a current etcd passed the same
checks without it, it would go.

## Measured

etcd 3.7.5 was built from its Go module. The checks were unchanged, and each ran once, on one machine with a load average of 50 to 95 on 32 cores.

| | 3.7.5, writing nothing | 3.7.5, with the writes |
|---|---|---|
| the mailbox's backends, 8 tests | passed | passed |
| ten store stories from outside, seed 4711 | held: none of 21,268 messages lost | held: none of 19,736 |
| the store under faults, 26 tests | **9 failed** | 2 failed |
| longest silence in eight random faults | 21.3 s | 4.5 s |
| bytes to rejoin with an old disk, 0.5 MB behind (at most 1.4 MB) | 2.70 MB | 0.54 MB |
| and with an empty one (at most 2.5 MB) | 2.68 MB | 2.15 MB |

One failure in each column fell in five minutes for which the whole machine stood still. The other eight on the left:

- **Two left the cell down** for the test's whole minute. One voter lost its disk while the third node was a learner. The guests' etcd exited at each of some 1,200 starts, since the host's list of members
  was not the one that its log ends with. We take it that the host did not know its last change to be committed, which is what one of the writes tells it.
- Two are the bytes above. A node that returns must be a new member, so that it can't vote before it has caught up, and etcd gives a new member no way to keep a disk. So every restart copies the whole store.
- In two a host gave up on its guest. See below.
- Two look for effects of the writes themselves: a borrowed log, and a damaged database that outlives a restart.

No fragment was lost in any run. And **the fault that we wrote the copy for seems to be gone**: over 400 kB/s a learner on 3.7.5 took 3,000 fragments in 11 s, where 3.4.23 gets stuck.
That is the other failure on the right, of a test that insisted on seeing it stuck. It now insists on that only for 3.4.

## The decision

| option | verdict |
|---|---|
| delete the writes, and require 3.7.5 | it fails the checks |
| keep only the mark on the membership | still a write to the same private file, and each restart would copy a store of up to 8 GiB. Not built |
| keep them, and run with no version that they were not tested on | chosen (`store/version.rs`) |

The package carries 3.7.5, since 3.4 is no longer maintained and later Debians don't have it.

## A guest that is slow to start

A blank etcd 3.7 asks its peers whether a downgrade is under way, which takes a quorum to answer. A host has none until its guest has started, so the guest first waits out a timeout of over 5 s.
The host gave up meanwhile, and succeeded only when its patience had doubled. With the writes this touches only a guest that no gate can lend to, and its test passed once and failed once.
A guest now reports that it is busy until its etcd has opened a log. After that change, all 27 tests passed on both versions.

## Not measured

3.7.5 has not run between separate machines, nor under `meshline bench store`. With it, the restarts of a stuck etcd (`store/backlog.rs`) may be needless.
