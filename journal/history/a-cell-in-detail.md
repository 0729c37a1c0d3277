# A cell in detail

*Moved here from [the manual](../../docs/operate/mailbox.md) at `6e0b1b14`. It has the rare conditions and repairs, which were in force then.*

## A store that has lost mail

A cell that may have lost mail is *in doubt*. It still carries mail and delivers all that it has, but acknowledges none. Parties get an error and can't end `settled`, **also in new calls**.
The alert `MeshlineCellInDoubt` fires, and one command ends the doubt:

```sh
meshline renew --wait
```

That publishes the cell under a new number, which is good until its next possible loss. Backends put it in tokens as soon as they have the directory. Calls under earlier numbers stay in doubt, and keep their mail.
No host is touched. Every relay must be later than `61ee3f41`.

No disk can tell a restore from a power cut, so only memory counts. After a *cold start*, when two or three stores were down together:

| what is found | the cell |
|---|---|
| two stores kept running, or were stopped by their unit with no reboot, and their disks are as they left them | goes on |
| all of its proxies have run since before, and it has the last write that each of them saw | goes on. It answers nobody until they have voted, for 10 s at most |
| neither, as after **a power cut of the stores and any one proxy** | is in doubt, though it may have lost nothing |
| two disks are empty; or three, with no file `new` | is in doubt |
| its log is behind a `witness` file, or lacks a write that any proxy remembers in its `cell-N.mark` | is in doubt |

A proxy of `61ee3f41` can't vote. Wherever a vote is needed, it tells earlier calls of a loss.

Put a cell's proxies at several sites, and don't restart them while its stores are down. Keep `witness` files, and folders that still have the file `new`, out of your backups.

A clock can't end a doubt, and can cause one in only one way. A cell knows nothing of calls under its first number whose `since` is before its founding.
That catches a cell that is set up again from its first files. If two stores' clocks were ahead at the founding, renew the cell.

## The rules

They are written once (`crates/runtime/mailbox/src/rules.rs`), for redb, etcd and the simulator.

| request | answer |
|---|---|
| put a new number | `Stored`, once it is synced to two disks and two nodes have it. `Carried` from a file, from a cell in doubt, or for a token without `since` |
| put a number again | `Stored` if the body is the same, and its retention starts afresh; else `Conflict` |
| put number 0 with a claim | replaces the party's [record](../../docs/use/control.md), if the claim names the present version; else `Overtaken`. Before the first record that is 0, or 2⁴⁴ after mail from the library of `84367a9` |
| put a page's [summary](../../docs/use/pages.md#call-control) | replaces its last one, if the claim names the highest number that the party has used; else `Overtaken` |
| put by another stream than the record's; or, with no record, under a new claim that misses stored fragments | `Overtaken` |
| put over 1,150 bytes, or with `quota` fragments waiting | `TooLarge`, or `MailboxFull` |
| put beyond `quota_mib`, or on full disks | `DiskFull`, even for a repeat. Fetches still work, and a cell still takes the records of calls that it holds |
| fetch from a number | up to 32 fragments, and then `Fetched`, with both parties' records. It sees every fragment that was acknowledged before it |
| anything, when the store is down or 16,384 requests behind | nothing, after about 3 s |

A put that gets no answer, or `DiskFull`, may have been stored. Asking again is always safe.

**Space.** Give a store twice `quota_mib`, and 1 GiB for its log. A full cell takes mail again once a quarter of `quota_mib` is free, and its files do not shrink.
With under 256 MiB free (or a sixteenth), a store gives up its 16 MiB `reserve`, and a cell that lacks two stores with space says `DiskFull`. A store with no space at all exits, and loses nothing.

### Retention

| limit | default | meaning |
|---|---|---|
| `retention_s` | 600 | a fragment is kept this long after it was last acknowledged, **plus its sender's token's lifetime**, rounded up to a power of two |
| `memory_s` | 86,400 | after that, the sender's *ledger* is kept this long. It lists the numbers that were stored (512 runs at most), so a fetch is told what has `expired` |
| `quota` | 4,096 | fragments that one sender may have waiting |

**Keep `memory_s` at a day,** since a party can come for its mail a day after `exp`. Set `retention_s` to a day if it must find the messages too.
From `memory_s` after a call's `first_exp`, its parties are told that mail may be lost. After you raise `memory_s`, earlier calls go by the former value.

**Tokens need `since`.** Without it, one that is minted again looks like a new call's, and its holder could not be told that mail has expired. So such mail is only carried, and `MeshlineTokensUndated` fires.

Expiry uses no wall clock, and counts only time that two stores' clocks have shown. So mail is never kept too briefly. It may be kept longer by a sixteenth, by any time that the store is down, and by 5 minutes for each restart.

### Damage

etcd has no checksums, so **no one node decides**: a proxy answers only when two nodes agree. The stores compare hashes of their databases after each start, and then every 600 election timeouts.
One that is outvoted [sets its disk aside](#disks-that-were-set-aside) and rejoins, unless it has mail that both others lack. A database that came as a snapshot outvotes nobody until all three have agreed.
If two differ, their keys' own checksums show which is damaged. If they don't, the cell serves with two stores and [says so](#when-it-stays-down).

## The gate

Raft trusts a node to remember what it has acknowledged. One that returns with an old or empty disk does not, and can't know it. So [a gate](../decisions/mailbox/the-gate-before-etcd.md) starts etcd, in one of two ways:

1. **If the other two can commit a write,** they hold everything. The node [copies what its log lacks](../decisions/mailbox/copying-the-log-between-gates.md), joins as a learner, and gets a vote when it has caught up.
2. **If they can't,** all three stop and compare logs. The highest, the *host*, starts its etcd alone. Only if that works does it invite a *guest*, and the third then joins by way 1.
   A disk that etcd can't start from gives way to one that has all of its log. A disk of another cell, or of a history that a restore has left behind, counts as empty.

So after two stores were down together, the cell waits for all three.

| fault | no fragment is acknowledged for |
|---|---|
| a follower crashes, and returns with any disk | under 0.2 s |
| the leader crashes or pauses | 0.9 to 1.9 s |
| two or three crash | until all are back, and then 2.5 to 5 s |

Those are from loopback. With nodes 16 to 86 ms apart, a store took 5 to 10 s to serve again, and 81 s at worst. Until then the cell has none to spare.

#### Disks that were set aside

The gate deletes no disk that may hold mail. It moves it to `data_dir/aside/N`, and deletes that only once the cell is shown to have all of it. You can delete one at any time.
A store keeps four at most, and needs space for a new database and 128 MiB.

**To get mail back from one,** start the cell from that disk alone. Two disks can't be merged, so the cell's later mail is then gone.

1. Stop all three stores, and rename each `data_dir`, say to `before`.
2. On the store that has the disk, rename `before/aside/N` to be its `data_dir`.
3. Start all three, and run `meshline renew`.

#### Backups of running stores

[Back up](../../docs/operate/runbook.md#backing-up-a-cell) a stopped store, or a snapshot. A copy of a running store's files has parts of different times, and the gate makes what it can of it:

| the copy has | the gate |
|---|---|
| a database that is ahead of its log | sets it aside. If it has to host, the other two set theirs aside and are sent it |
| a log that names a later snapshot than the database has | has etcd apply those entries again |
| a torn database | makes another from the log, if that goes back to the first entry. Otherwise the log counts as one that can't be read. A tear that goes unseen is [damage](#damage) |

For `etcdutl snapshot restore`, give the store's name and peer address, and all three in `--initial-cluster`.

#### When it stays down

**Stop a store before you change its `data_dir`, and start it again afterwards.**

| the log says | do |
|---|---|
| `both of the other stores must be up` | start them. Replace a machine that is gone by an empty one at the same addresses |
| `all three disks are empty, yet this cell has served` | restore a disk, or accept the loss and delete the `witness` files |
| `mail may be only on a disk that was set aside` | [start the cell from it](#disks-that-were-set-aside), or accept the loss and move it away |
| `the cell needs this disk, and etcd does not start from it` | mend the cause, which etcd has logged. If the disk is damaged, move its `data_dir` away |
| `etcd exited`, again and again | something kills etcd, as for want of memory. Mend that |
| `this store's database is damaged` | nothing, if another store starts within seconds. Otherwise move its `data_dir` away |
| `there is no room to set this store's disk aside` | make space, or move what is in `data_dir/aside` elsewhere |
| `the databases of the other two stores differ` | if you know which is damaged, move its `data_dir` away. It also heals when the damaged mail expires |
| `the other two databases lack what this one has` | move all three `data_dir`s away, and give this store a new one by [`etcdutl snapshot restore --skip-hash-check`](#backups-of-running-stores) of its `member/snap/db` |
| `fragments may be only in logs that can't be read` | if etcd was just upgraded, go back. Otherwise restore those disks, or accept the loss and empty them |
| `the disks are from different histories` | empty the `data_dir` of the one that is out of date |
| `both voters' disks are lost` | accept the loss, and empty the third `data_dir` |
