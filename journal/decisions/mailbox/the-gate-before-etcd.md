# The gate before etcd

## The problem

C is paused, A and B acknowledge, A dies, B returns with an empty or old disk, C resumes. On etcd 3.4.23
as shipped, of 16,000 letters acknowledged during the pause, the cell then denied having **12,429**
(empty disk) and **12,441** (old disk). The rest were waiting in C's socket buffers, which is why the
test sends so many: a test with one letter would pass without any gate. Behind the gate it denied none,
and answered nothing until A was back (`crates/runtime/cli/tests/store/forgetful_quorum.rs`).

## What the design left open

**Learning a stopped node's log.** etcd answers no client before it has a quorum, so the gate reads the
write-ahead log itself. That also gives the membership, which turned out to matter more than the index.

**"The two highest start first" is not enough** when a crash falls in the middle of a rejoin: the second
highest may be a learner, or hold a seat that has been removed, and the pair never elects anybody. Options:

| option | verdict |
|---|---|
| `--force-new-cluster` on the highest log | drops entries past its commit index, which can be acknowledged ones, and serves from one disk for a while. Not built |
| never change the membership: let a returning node in as a voter once the others have committed and changed leader | safe by argument, but it votes before it has caught up. Not built |
| the highest voter's log is the host, and invites one guest that its log knows as a voter | chosen |

Any one guest is safe, since no election can be won without the host's vote. Two guests are not: they
could elect each other. So the invitation names one visit to the gate, and the guest leaves the gate
before it checks that the invitation still stands.

One case needs a write to etcd's log. A learner may hold acknowledged writes before it hears that its
own promotion was committed; as the highest log it would neither stand nor vote for another. The host
therefore marks its last change of membership as committed. This was found by argument, not by a
failure, and has a unit test but no test that forces it on a real etcd.

**`strict-reconfig-check` is off.** It wants every link to have been up for 5 s. A committed write says
more, and a rejoin of a small cell then takes 0.2 to 0.7 s.

**A new cell or three lost disks?** The disks can't say. A flag for the first start would be a manual
step, and left on it protects nothing. An optional witness file on another disk needs no step.
One log that the gate can't read counts as a lost disk, but two stop the cell. At first they counted as empty,
so three of them and no witness founded a new cell over the old.

## Random faults

`random_faults.rs` plays eight kinds of fault with random timing and disks, under load, fetching each
acknowledged letter through another office at once and again at the end. The machine's load average
was between 40 and 130 on 32 cores.

| gate | rounds | letters acknowledged | missing | longest silence |
|---|---|---|---|---|
| first version, seed 1 | 8 | 56,354 | 0 | 5.8 s |
| promotion by disk, seeds 1 to 3 | 48 | 241,083 | 0 | 14.0 s |
| with the mark of a rejoin, seeds 2, 4 and 5 | 72 | 515,179 | 0 | 9.3 s, in a fault that lasted 5.7 s |
| at `4084659`, seeds 11 to 13, load average about 35 | 72 | 598,611 | 0 | 9.9 s, in a fault that lasted 1.0 s |
| at `f567c85`, seeds 14 and 15 | 48 | 365,079 | 0 | 6.6 s, in a fault that lasted 2.0 s |
| at `8a5fc73`, which keeps disks, seeds 21 and 22 | 48 | 343,806 | 0 | 6.8 s, in a fault that lasted 2.1 s |
| with each founding named at random, seeds 31 and 32 | 48 | 316,719 | 0 | 9.9 s, in a fault that lasted 2.1 s |

## Wrong guesses

- That a learner could be asked whether it has caught up. In 22 of 82 rejoins etcd failed to announce
  itself to the cell at its first try, presumably because the entry reached it inside a snapshot, and took
  no questions until it tried again 7 s later. The gate now reads the learner's disk, so the node has its
  vote in that time. It still answers no office, and another node's rejoin has to wait for it.
- That when the disks don't say whose a free vote is, trying both guests in turn would do. Faults of that
  kind were silent for 12.9 and 14.0 s. A rejoining node now leaves a mark on its disk and is tried last,
  and the same kind of fault was silent for 8.2 s at worst.

## Two ways to stay down

Neither lost a letter. Both need a voter to die while the third node is a learner, which random faults
seldom arrange. `mid_rejoin.rs` holds a node there, by freezing its gate as its etcd starts.

**The guest was given a seat that had been removed.** The random test did this once. A blank guest asks the
host which seat is its own. The question waits at the host's port and is answered just as the host starts
to replay its log, so the answer is the membership of the last snapshot. If the guest has rejoined since,
that seat is gone; the host then says so, and the guest exits. The timing was the same at every try. The
gate now starts a blank guest again for as long as its log is empty. Without that, the test stayed down in
6 runs of 6, and etcd's warnings named the removed seat. With no snapshot before the change of seat it
came up at the third try, which is why the test makes one.

**The learner never came to the gate.** This one was found by reading. A node stayed inside while it knew a
leader, but a learner holds no elections, so it goes on naming a leader that has died. The other two waited
for it for good. A node now stays inside only while it serves, which takes a vote.

## Giving up too soon

Between machines 16 to 86 ms apart, a cell of 15 MB acknowledged nothing for 48 s, 35 of them after the last fault (`2f26951`).
A host and its guest went back to the gate if they were not serving within six election timeouts, in case the guest had no vote.
But neither etcd answers until the guest has caught up, which there took 8 s. So the gates threw the copy away, tried the
other guest in vain, and succeeded only when their patience had doubled twice.

| sign of progress | verdict |
|---|---|
| the guest's log grows | a snapshot in flight adds nothing to it until it is whole. Not built |
| the host's log has a new term | chosen. It proves that the guest has a vote, and after that nothing is gained by starting over |

The guest now has no short limit of its own, and follows its host back.

## A voter that was no spare

In the next such run (`3fc32b1`) one follower lost power, and the cell again acknowledged nothing for 48 s, in which two more
power cuts fell. The other follower had rejoined a minute before and was serving, but was 5,200 entries behind.

`slow_copy.rs` shows how that can be. With the peers' connections held to 400 kB/s and a heartbeat of 20 ms, a megabyte of
letters had not crossed after a minute. Counting bytes at the proxy, etcd sent 18 MB for 300 letters of 1 kB, over 2.5 s of a slow
path. It seems to send its first megabyte again at each heartbeat until one copy is answered, and all the rest waits behind those.
We know of no setting for that in 3.4, and at first wrote it down as a limit.

But the queue goes with the connection. So while a node was catching up, we had its gate compare its log with the cell's at each
election timeout. If something had reached it, and then the gap twice failed to shrink, etcd was started again on the same disk.

| at 400 kB/s | before | after |
|---|---|---|
| a guest copies 1,000 letters | not in 60 s, 7 runs of 7 | 5.5 to 6.1 s for the whole test |
| a node rejoins with 1,500 to copy, and then stands in for another | not in 60 s, 2 runs of 2 | 6.8 to 8.1 s |

In 16 rounds of random faults on loopback, no node was started again for this.

**Between real machines it helped, and also did harm.** The same run on twenty machines, before and after:

| | `3fc32b1` | `30d2e60` |
|---|---|---|
| senders, of 925, not acknowledged within 30 s | 57 | 1 |
| longest stop in acknowledgements | 48 s | 22 s |
| longest time without a vote | 82 s | 255 s |

The node that took 255 s was started again 16 times, mostly 5 to 7 s apart, and once more when it already had its vote and another node had just
lost power. We guessed that loopback through a throttle stood for a long link, and it seems not to. The check still failed, so the restarts were taken out,
and [the gates now copy the log themselves](copying-the-log-between-gates.md).

## A disk from another history

"The highest log has everything" is true only among logs of one history. A cell lost its disks and was founded again; all three
nodes went down, and one came back with a backup from before. It was the host, and 75 of 75 acknowledged messages were lost.

| how to tell | verdict |
|---|---|
| name each founding at random, and let two disks outvote one | built first. But a cell that is restored from a backup keeps its name, and a later backup of the history that it left is as foreign |
| the host shows that it has the others' last committed entries | it keeps only 10,000 within reach, and a sound host can be farther ahead than that. Not built |
| a new name at each restore | nothing on a disk says that it was restored. Not built |
| the host shows that it has heard of the others' members | chosen |

Every start through the gate seats a member under a new identifier, and etcd's snapshots keep those that were removed. So the members
are a record of the history that needs no writing, and that existing disks already have. A founding still draws a random token, which makes
even its founders strangers. With the check switched off, the test of a restored cell did not come up in 60 s. With the removed members left
out of it, a sound host was outvoted by two old disks and 2,176 letters were lost, so that has a test too.

We took etcd's identifiers to be random. They come from the address and the second, and once the test restored its cell within the second
of the last rejoin: the foreign disk was the host, and the cell stayed down. That was 2 runs in 48.
Unless the cell is new, a node that finds it down now takes no seat until the next second, and 120 runs of 120 passed.

One gap is left. After a restore, the new identifier comes with the third node, a moment after the first two begin to acknowledge.
