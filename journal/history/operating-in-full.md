# Operating a fleet, with every rare case

These rules held when 0.3.0 was written. They were moved here to keep [the manual](../../docs/operate/deploy.md) short, and the manual decides where the two differ.

## The directory

### What is signed

The first line is a comment, the *head*:

    # meshline-directory serial=7 sha256=… root=… depth=3 signature=…

The signature is Ed25519, over that line up to ` signature=`. `sha256` is the hash of the rest of the file, and is all that a backend
needs to check. `root` is the top of a hash tree over the same text. Values are in unpadded URL-safe Base64. The greater serial is the newer, and then the greater `sha256`.
A relay takes no serial above 2⁶³ plus the time in microseconds, and no command proposes one, so every directory can be followed.

### Voters

Up to five relays vote: six with two sites, and seven with seven or more. `meshline status` marks them. Each command chooses them again, and so does a running
[`meshline enrol`](../../docs/operate/deploy.md#4-add-a-host) about 15 s after one falls silent. They are spread evenly over the sites. A voter that answers stays,
and ephemeral relays vote only where the others are too few. **A fleet that loses most of its voters at once admits no new calls.**

### How a change is confirmed

A *quorum* is more than half of the voters, counting those that have [caught up](../../docs/operate/directory.md#after-a-start), or else all of them. The commands follow Paxos:

1. Fetch the newest directory from a quorum. If your file is older, `publish` refuses. `deny`, `drain` and `enrol` amend the fleet's directory instead, and publish none of your other edits.
2. A quorum promises the next version, and stores that promise.
3. One relay gets the directory. Within 10 s a quorum must have it in force and on disk. Only then does your file get the new head.
4. Wait until every relay has it, or 5 s, by when any other has lost its [lease](../../docs/operate/directory.md#after-a-pause-or-a-cut).

So of two changes made together, the later is built on the earlier, or one is refused. A change of voters takes two serials (joint consensus).

| if | then |
|---|---|
| a change is **not confirmed** | it may be in force all the same. Mend the cause, and run the command again |
| the admin ports are closed | name a tunnel with `--to URL`. That relay collects the votes |
| half of the voters are gone for good | [overrule them](../../docs/operate/directory.md#overruling) with `--serial 1` |

### Denials and removals

Every command keeps the denials and the removals of each directory that it is shown, unless you name them.

| to undo | run |
|---|---|
| a denial | `meshline deny --undo`. A file that only lacks it gets it back |
| the removal of a relay's or an issuer's key | `meshline publish --readmit london/2`, or `--readmit KEY` for an issuer. Without that, a file that lists the key is refused |
| all that a thief of the publisher's key has published | `meshline publish --serial N --after-theft`, from your last good file. No earlier directory is merged after that. Until [the key is replaced](../../docs/operate/runbook.md#rotating-keys), the thief can publish again. Make any later denial or removal of your own again. First copy any later cell, and each cell's `id`, `former` and `epoch`, or their mail is out of reach |

### Overruling

`--serial N` overrules silent voters, and any newer directory. It can undo any confirmed change but a denial, a removal or a cell's renewal. It refuses a file that lacks a cell which the fleet shows, unless that is `retiring` and the file is not older.
Silent relays may hold later serials, so it signs with the greatest of N, the time in microseconds, and a million more than any serial that it has seen.

A relay that returns with a directory which was overruled unseen takes the fleet's, and sets its own aside in `directory.toml.overruled/`. `meshline status` shows that.
The next command that reaches its admin port merges those denials and removals, and so does a running `meshline enrol` within about 15 s. **Until then they are not in force.**
A merge prints what it keeps, and may bring back a denial or a removal that you had undone. It takes only what the present publisher's key signed, so merge before you rotate that.
A cell that only those relays knew comes back as `retiring`, so its mail can be collected. If none of its proxies is listed, the command says so: list one, and the cell, again.
A removed relay that is a cell's only proxy stays listed, with keys that nobody holds.

A relay of 0.2.0 sets nothing aside, so an upgraded neighbour fetches and keeps its directory before giving it the new one. If its admin port is out of reach, it gets none until it is upgraded.
**Another relay of 0.2.0 does not wait,** so upgrade either those that were overruled, or all the rest, before they meet.

### The record

The commands keep what they must remember in comments after the head, so it does not matter whose folder is old.

| line | holds |
|---|---|
| `# replaces`, `# non-voters`, `# former-voters-differ-in`, `# fleet.voters.…` | the version before, who votes, and which overruled directories have been merged |
| `# former-issuers` | the last 16 issuers that were removed, whose admitted calls go on. Only `--readmit` lists one again |
| `# fleet.cell.N`, `# fleet.options` | what new proxies and new relays get. Edit them to lower a limit, or take an option away |
| `# fleet.removed.…`, `# fleet.former_publisher.…` | relays' keys that only `--readmit` lists again, and publishers' that sign no more. Each adds 50 bytes to a file that may have 32 MB |
| `# fleet.secret.…` | fingerprints of the voters' secrets, and their `publishers`. No new relay is given another. Guesses can be tested against them, so use random secrets |
| `# fleet.witnessed_epoch.N` | an epoch in which that cell has served. It shows if the cell [is founded again](../../docs/operate/mailbox.md#running-a-cell) |

A site that has used all 256 numbers uses them again. Such a relay has a `generation`, and so an admin token of its own.

### The list of hosts

`meshline fleet` makes only the changes that you have made in `hosts` since its last run, which it notes in `fleet/hosts.applied`. Until you publish, putting a line back undoes its change.
It refuses an older copy of `hosts`, which it knows by the serial in the first line, and [a setting that has also changed in the directory](the-runbooks-rare-cases.md#the-list-of-hosts).
To move a relay, edit its `address`. Sites' `neighbours` and `spread` follow their positions and capacities, unless you have edited them.

### How it spreads

A relay announces a new head to a few neighbours, and renewals of leases find any that missed it. Each checks the signature, walks down the hash tree,
and fetches the pieces that it lacks, at up to 32 Mbit/s and behind media.

Denials and drains are a *list* at the top of the file. A relay parses only that, and the sites that have changed. Above 64 KB it stores a small change as `directory.toml.patch`, which it joins with the file when it stops or starts.
It stores the whole directory again if either is deleted, damaged or replaced by an older one.

| a directory that is | a relay |
|---|---|
| unsigned, altered or older | refuses it |
| invalid | passes it on, since a newer program may understand it, but starts no calls |
| valid, but does not fit its configuration | uses all that it can |

`meshline status` shows the last two, and a bad disk. Only bad disks at most voters can stop a denial.

### After a pause or a cut

A relay starts calls only under a *lease* of 4 s. A voter renews its own when half of the voters name no newer directory. It passes that on to its neighbours, and they to theirs,
once a second. A lease gets no longer on its way, so relays that are cut off can't renew each other's.

Without a lease a relay sends new callers elsewhere, and `/readyz` fails. Admitted calls go on, and end for a denial only when that arrives.
A site with more than half of the voters stops the fleet if it goes dark. With three sites of two relays, none has.

### After a start

A relay's disk may be old. So it forwards at once, but serves and votes only with a lease that began after its start. That takes a second or two.
If half of the voters have not caught up, every voter must answer, which is how a whole fleet comes up.
**So once most voters have been down together, those that return wait for all the rest,** or for `--serial`.

A relay with no usable copy fetches one from its `seeds`, or from a relay that its old copy lists. If every disk is empty, put the published file beside one relay's configuration.

### Measured

With 8,400 listed and 120 running on one AMD EPYC (`JOINS=1 tests/outside/denial_cost.py`, three runs), a denial takes the median relay 4 to 17 ms of processor time, and a changed entry 42 to 48. Sixty joins at once take under 3 s.

## The mailbox

### Running a cell

[`meshline fleet` writes the files](../../docs/operate/deploy.md#a-cell-for-the-mailbox). On each of three machines, run `meshline store --config FILE`.

```toml
cell = "europe"
name = "london"     # which of [[nodes]] this is
data_dir = "/var/lib/meshline/store"
witness = "/var/lib/meshline-witness/served"     # optional, on another disk: shows a restore
listen = { client = "0.0.0.0:2379", peer = "0.0.0.0:2380", gate = "0.0.0.0:2381" }
tls = { ca = "ca.pem", cert = "london.pem", key = "london.key" }
# etcd = "etcd"   election_ms = 1000   quota_mib = 8192   shelve_above = 50000

[[nodes]]           # all three, in the same order in every file
name = "london"
client = "10.0.1.9:2379"
peer = "10.0.1.9:2380"
gate = "10.0.1.9:2381"
```

- **A new cell needs an empty file `new` in each `data_dir`,** or it starts in doubt. `meshline fleet` makes it. Run `meshline publish` once the cell serves: it deletes your own copies, and records the cell's *epoch*, which shows any second founding. A running `meshline enrol` records that too.
- **Restart or upgrade one store at a time,** and wait until it logs `serving`.
- **Only etcd 3.7.5 or 3.4.23 [is accepted](../decisions/mailbox/which-etcd.md),** the same on all three. The package has 3.7.5. To change it, make a new cell.
- Beyond loopback a store needs `tls`, or `allow_plaintext = true`. Whoever can use its ports can [delete mail](../../docs/operate/mailbox.md#what-no-cell-can-promise), but not read or forge it.
- **`tls` can't be turned on or off later:** make a new cell. To renew a certificate, replace its files. A new authority needs a restart of each store too.
- **A proxy that is removed from the fleet loses its access** for good, if each proxy has its own certificate. Each store logs `a removed proxy's certificate is revoked`, and restarts etcd in its turn. So add such a host as a new relay, and not by `--readmit`.
- Give a store twice `quota_mib` of disk, and 1 GiB for its log. Its files never shrink.

A proxy has this in [its relay's file](../../docs/operate/configuration.md):

```toml
[[mailbox]]
cell = 0            # the cell's first number, even after a renewal
backend = "etcd"    # or "redb", with path = "mail.redb" and only one proxy
endpoints = ["10.0.1.9:2379", "10.0.2.9:2379", "10.0.3.9:2379"]    # nearest first
tls = { ca = "ca.pem", cert = "proxy.pem", key = "proxy.key" }
limits = { retention_s = 600, memory_s = 86400, quota = 4096 }     # optional; as in the directory
```

### Where cells go

**Keep each cell within one region**: three machines that fail apart, within about 30 ms of each other.
The backend picks the cell nearest to party A's home, and both tokens name it. If you mint a token again, keep its `cell`, `since`, `first_exp` and `pages`.

To move a cell, add another, and publish `retiring = true` in the old one's `[[cell]]`. Take that out once its calls have ended, and `retention_s`, twice a token's lifetime and `memory_s` have passed: over a day.
A party that comes back for a cell that is gone is told at once that mail may be lost.

#### One file

Without `store=` hosts, the mailbox is one redb file. One disk can't tell that it is old, so **a file carries mail and acknowledges none**: only the other party's receipt does.
While its relay is down nothing is acknowledged. Move a damaged file away: a new one is made, and earlier calls get an error.
So they do if an old copy is put back, provided that the present `mail.redb.reached` stays beside it.
A whole disk that goes back looks like a restart. So after any restart of that relay, earlier calls get their waiting messages [marked as possible repeats](../../docs/use/control.md#the-window).

### A store that has lost mail

A cell that may have lost mail is *in doubt*. It still carries and delivers mail, but acknowledges none. Parties get an error and can't end `settled`, **also in new calls**.
The alert `MeshlineCellInDoubt` fires, and one command ends the doubt:

```sh
meshline renew --wait
```

**A running [`meshline enrol`](../../docs/operate/deploy.md#4-add-a-host) does that by itself,** within seconds, so have it start at boot.
A renewal publishes the cell under a new number, for new tokens. Earlier calls stay in doubt, and keep their mail.

No disk can tell a restore from a power cut, so only memory counts. After two or three stores were down together:

| what is found | the cell |
|---|---|
| two stores were stopped by their unit, with no reboot, and their disks are as they left them | goes on |
| all of its proxies have run since before, and it has the last write that each saw | goes on, within 10 s |
| neither, as after **a power cut of the stores and any one proxy** | is in doubt |
| two disks are empty, the cell is behind a `witness` or a proxy's `cell-N.mark`, or it was founded again | is in doubt |

So take a dead proxy out of its cell, and restart none while the stores are down. Keep `witness` files out of your backups.
A cell is also in doubt if a store sees a ledger deleted or set back, as with a stolen certificate. Its log says so: [replace that cell](../../docs/operate/runbook.md#a-stolen-relay).
If two stores' clocks were ahead at a cell's first start, renew it.

#### What no cell can promise

| limit | why |
|---|---|
| Mail that was only on two lost disks is lost. Its receiver is told, unless the memory of every store and proxy was restored too | [no copy is left](../bugs/mailbox/bug-mail-on-disks-that-are-gone.md) |
| Stores that are set up again from folders with the file `new` can hide their loss if the directory has no epoch of their cell, so delete `new` first | [it looks like their first start](../bugs/mailbox/bug-a-cell-that-is-founded-again-hides-its-loss.md) |
| A copy of a running store's files can be torn unseen, so [back up](../../docs/operate/runbook.md#backing-up-a-cell) only a stopped store or a snapshot | [etcd's pages have no checksums](../bugs/mailbox/bug-a-backup-of-running-stores-lost-later-mail.md) |
| A store of 0.2.0 can lose mail from such a copy untold, so upgrade all three before a restore | [that program can't be changed](../bugs/mailbox/bug-a-host-that-applied-its-log-twice-hid-a-loss.md) |
| The thief of a proxy's certificate can delete mail until the stores have revoked it. Receivers are told only once the stores have looked, and may not be if that proxy lies to them or all three stores are made to fail | [it can write whatever a proxy can](../bugs/security/bug-a-proxys-certificate-deletes-mail-unseen.md) |
| A certificate that `meshline fleet` of this version did not make is revoked only if its proxy has used it with this version | [nothing else says whose it is](../decisions/mailbox/revoking-a-proxys-certificate.md) |

### The rules

They are written once, in `crates/runtime/mailbox/src/rules.rs`.

| request | answer |
|---|---|
| put a new number | `Stored`, once two disks have it. `Carried` from a file, from a cell in doubt, or for a token without `since` |
| put a number again | `Stored` if the body is the same, or else `Conflict` |
| put a record, or a page's [summary](../../docs/use/pages.md#call-control) | replaces the last if it names its version, or else `Overtaken`. So is any put by a process that was replaced |
| put over 1,150 bytes, or with `quota` fragments waiting | `TooLarge`, or `MailboxFull` |
| put beyond `quota_mib`, or with two disks nearly full | `DiskFull`, until a quarter of the quota is free. Calls that have begun can still write records, and collect |
| fetch from a number | up to 32 fragments, and both records. It sees all that was acknowledged before it |

A store that is down answers nothing. Asking again is always safe.

#### Retention

| limit | default | meaning |
|---|---|---|
| `retention_s` | 600 | a fragment is kept this long, **plus its sender's token's lifetime**, rounded up to a power of two. From 600 up it counts as at least 87,000, since a party may collect for a day after `exp`. A lower setting gives that day up. A cell spares it for what a party has collected before it hung up; with pages, once both have |
| `memory_s` | 86,400 | after that, the sender's *ledger* is kept this long. It has the record, and the numbers that were stored, so a fetch is told what has expired |
| `quota` | 4,096 | fragments that one sender may have waiting. A call that outlasts its first tokens gets as many again for each lifetime of a token |

**Keep `memory_s` at a day,** since a party can come for its mail a day after `exp`. From `memory_s` after a call's `first_exp`, its parties are told that mail may be lost.
Expiry uses no wall clock, so nothing is kept too briefly.

A cell that has had over `shelve_above` ledgers is *crowded*, and [stores less](../decisions/mailbox/storing-less.md):

| once | a crowded cell |
|---|---|
| a party has hung up, or has written nothing for ten minutes | packs its ledger, with up to 10 kB of its mail, on a *shelf*: one key for many calls |
| both have hung up | deletes the packed mail that they have collected |
| the rest has expired too, and `retention_s` and a token's lifetime have passed | keeps only the call's identifier. A party that joins even later is told that mail may be lost (`Forgotten`) |

A relay of `6a4c57e6` or before gives no answer for a call with packed mail, and its party asks the next proxy. Only what an upgraded proxy has stored is packed. So keep one upgraded proxy for two days if you go back.

### Overload and faults

A cell that is offered too much serves parties with waiting mail first, and then calls that have begun. New calls get the rest.
Those that don't fit get no answer, and ask again. `meshline_mailbox_shed_total` counts those requests: add a cell if it keeps rising.

| fault | nothing is acknowledged for |
|---|---|
| a follower crashes, and returns with any disk | under 0.2 s |
| the leader crashes or pauses | 0.9 to 1.9 s |
| the leader's syncs take over 50 ms, and four times another store's | about 5 s, until it has handed over |
| two or three crash | until **all three** are back, and then 2.5 to 5 s |

#### The gate

Raft trusts a node to remember what it has acknowledged, which an old or empty disk does not. So [a gate](../decisions/mailbox/the-gate-before-etcd.md) starts etcd.
If the other two can commit a write, the node catches up before it votes. If they can't, all three compare their logs, and the highest starts first. One whose syncs take over 100 ms leaves that to the other two.

etcd has no checksums, so a proxy answers only when two nodes agree, and the stores compare their databases every ten minutes. One that is outvoted rejoins.
If they differ and none is shown to be worse, all stay, and `MeshlineStoreOut` fires.
So does one that is outvoted, but seems to have a write that the others lack. It remembers that, does not lead, and no other store copies its database.
A store advises starting the cell from its disk alone only if both other databases fail their own checksums. Copy all three disks first.
A comparison that fails is made again, and replaces nothing. With etcd 3.4.23, each one holds up the writes of a large cell for seconds.
A database whose index does not fit its log is replaced too. If no other disk will do, the index is set right, and the cell is in doubt.
No disk that may hold mail is deleted: it moves to `data_dir/aside/N` until the cell is shown to have all of it.

## Call records

Some of these rules of blame [have since changed](../decisions/operations/blame-only-what-was-measured.md).

### Stretches

    sender ─ last mile ─▶ ① its edge ══ overlay ══▶ ② the receiver's edge ─ last mile ─▶ ③ receiver

One meter runs at all three points. It reads sequence numbers, which are not encrypted, adds up the streams of each kind, and takes neither a mute for a gap nor a sender's restart for loss. It learns how long audio packets are, up to 120 ms.
Audio that came for a party while its app was down counts as lost on its last mile. So does what a sender lost as it moved between two sound edges.
The part of the way that added the most harm is blamed.

A *stretch* is the time for which one edge carried one party. The edge logs it when it ends, as a JSON object
with `"kind": "stretch"` ([its fields](../../crates/core/record/src/stretch.rs)). Later versions may add fields and kinds.
The totals so far travel in the party's ticket, so the next edge's line also has those of an edge that died. If a WebRTC party has already left, its standby logs that line.

A TURN call that has been silent for a second is logged at once, with `is_provisional`, and so is a page that has hung up. A later line replaces that one.

`trace` merges stretches in any order. It reads both log formats, also behind a collector's prefix. A name that is used again after five minutes without a leg is another call.

An edge also logs each party's `"admission"`, which `/v1/history` gives only with `?admissions`. A [`"refusal"`](../../crates/core/record/src/report.rs) has a `reason`. A party's is logged once a minute, and a lane logs ten a second after a burst of 1,000. Forged credentials are only counted.

### Stock clients

A WebRTC or TURN client's RTCP is encrypted, so there is no meter at ③. Unless it has `clients/js`, the record says what was not measured, and goes by other evidence:

    B (bob) had audio (0.0% lost, longest gap 26 ms) at its edge; it ended by a hang-up
        not measured: its downlink; 14 of 76 challenges or their answers were lost (18%)

An edge challenges a browser about six times a second, and a TURN server its client every 2 s. What the uplink's measured loss does not explain was lost on the downlink.

| evidence | `blame` |
|---|---|
| a downlink that is just usable would miss so many challenges less than 1 time in 100 | that party's last mile |
| the same, less than 1 time in 10 | `unknown` |
| all challenges were lost for 200 ms, and the uplink had no such gap | that party's last mile |
| an answer was 200 ms late, or the uplink had that gap too | `unknown` |
| its edge failed | by the time from that edge's last datagram to the next edge's first audio |
| the same, and one packet more or less would change the verdict, or a pause of the sender or the call's end could | `unknown` |
| its edge lost packets before it failed, and what that did on the way down could change the verdict | `unknown` |

### A client's own report

A page or phone with [`clients/js`](../../clients/js/README.md) tells its edge its `packetsReceived` and `packetsLost`, each second and as it hangs up:

    A (ada) had audio (0.0% lost, longest gap 26 ms) at its edge; it ended by a hang-up
        by its own report: it lost 10.2% of 1003 packets of audio

That replaces the challenges as the evidence of loss, if it covers all but 3 s or a tenth of the call. Gaps and delay still go by challenges. A packet counts as lost even if [redundant audio](../../docs/use/pages.md#a-lossy-last-mile) made up for it.

| the reported loss makes the media unusable, and | `blame` |
|---|---|
| most of the harm came after the party's edge | that party's last mile |
| most of it came earlier, or that party's edge has failed | as the edges' counts say, or `unknown` if those show a usable call |

While a page is reloaded, the other browser sends nothing for a moment. That gap is blamed on the page that was reloaded.
So a client that lies can take the blame for what it received, or clear its own downlink. It can blame nobody else. Its counts are cut down to what its edges passed on, unless one of those has failed.

### Limits

- A leg is logged and counted when it ends, and a WebRTC party 20 s after it falls silent. A page's record is there within 2 s. It is counted twice if its party is given up and comes back, and can be if a fault strikes as it ends.
- Without a client's report, challenges are a sample. In a call of 12 s they show a downlink that loses 10%, and in one of five minutes about 2%. By TURN it takes twelve times as long. pion and other stacks that get few challenges show less.
- A WebRTC party that changes site when its edge fails is given a gap of 300 ms, which is the least that this takes, and no loss.
- A length goes by two edges' dates if a party is admitted again, or if it loses its site and the other party's edge can't tell the end.
- An unanswered call has no record.
- A TURN call has one for each pair of relayed addresses that it used, and none if both clients use one server.
- When an edge dies, its counts since its last ticket are lost: those of up to 10 s, or 30 s for WebRTC, or of 1 s if the media was unusable.
- A library that restarts forgets its counts since its last ticket, or all of them without its state, but only its last second's harm. Being down for under 0.5 s counts as no loss. If it comes back at another edge, only the record has that loss, and the counters do not.
- Video is judged by packets, and not by frames. Video that a sender was told to withhold is no loss.
- `is_hit` is what relays noticed. It includes false alarms, and leaves out a call whose audio already went both ways.
- An edge that other relays hear, and that does not hear its WebRTC party, can't be told from that party's uplink, which gets the blame. If the party moves to a site that has no trunk to its edge, the overlay does.
- Once a party's edge has failed, harm on its downlink is blamed on the overlay. For a stock client, harm on its uplink is then `unknown`.
- A relay that loses packets too lightly or too briefly to find that out looks like its parties' last miles.

`tests/outside/records_agree.py` holds 1,000 calls' records against a judge that saw every packet ([results](../decisions/operations/records-without-keepers.md)).

## Sizing

`meshline plan calls.csv` offers a table of calls to your directory, by the relays' own admission rules. It says how many fit after any single failure,
what is full first, and what the bytes cost. It exits with 1 unless all fit. Delays are guessed from positions. `--measured` asks the running fleet, and leaves out links that are down.
Routes go by the relays' [`price_ms`](../../docs/design/routing.md): that of the running relays with `--measured`, and otherwise that in their folders beside the directory. `--price-ms` tries another.

    from,to,calls,video_share,video_kbps
    london,new-york,2000,25%,1500

`calls` are those up at once, at most 20 million in all. The last two columns may be left out. A column of remarks is passed over, and named. A drained relay is no room, and a backup that shares a risk with its primary is none. Processor time counts only where relays have `packets_per_s`.
On [six simulated worlds](../decisions/operations/a-plan-by-the-relays-own-rules.md) it was within 5% of the calls admitted, but a third off in a heavy overload.

The rest is arithmetic on the figures in [performance](../../docs/test/performance.md), which were taken over
veth. Run `meshline bench relay` on your own hardware.

| one direction of one call | reserved | packets a second |
|---|---|---|
| audio | 86 kbit/s, or down to 68 on a link busy enough to bundle it | 50 |
| video, with its audio | 1,740 kbit/s | 215 |
| the mean, with a quarter video | 500 kbit/s | 91 |

**Links.** Up to 88% of a link's rate can be reserved, by its primaries and by the backups that the worst single failure would send it. So a pair of
sites with one way round needs both ways to hold everything, and with *n* equal ways round each needs capacity for 1/*n*.
A thin link allows less: while video shares it, 2.4 Mbit/s stay free for key frames, and 0.5 more for parity if it is over 50 ms long.

**Relays, by bytes.** A site can reserve 88% of all its relays but one, and leaves at least 3 Mbit/s of each free. The last relay is lent to backups.
Each caller costs it two streams where every relay is a gateway ([small sites and meshes](../../docs/design/routing.md#links-and-gateways)); elsewhere it costs four, and 80% can be reserved. A call passing
through costs the same. Have at least two relays at a site, and three if you can: with two, a WebRTC party whose edge dies hears nothing for [a round trip of its whole path](../decisions/failover/video-on-a-link-too-long-for-repair.md#an-edges-death-from-london-to-sydney).

**Relays, by processor.** At half of [its limit](../../docs/test/performance.md#whole-calls-beside-coturn), which leaves headroom for a sibling's failure, one core serves about
350 WebRTC callers of whom a quarter have video, or 580 with audio alone. It serves 450 or 800 of the library's. Transit is cheaper:
twice for video, and thirteen times for audio. Set `lanes` to the number of cores. Each lane measures its own load, and [refuses calls in time](takeovers-in-full.md#how-many-calls-a-lane-admits).

Between two sites of eight, a core [admitted](../../docs/test/performance.md#failures-at-peak-load) 490 to 570 such WebRTC callers in a mesh, and about 350 where four relays were gateways.
So give a busy link its true `mbps`, which decides [how many gateways it has](../../docs/design/routing.md#links-and-gateways).

So 3 million calls, a quarter with video, take 17,000 edge cores by WebRTC, and 6 Tbit/s, or twice that with large sites. Callers are not spread evenly, so size each site by its own.

### TURN

Count only the calls that are relayed. With [`fleet_only`](../../docs/use/turn.md#setting-up), one that finds a direct path holds allocations and nothing else.

| | takes |
|---|---|
| a relayed call | one reservation, however many pairs ICE tries |
| its audio | 86 kbit/s each way, as above. New calls leave room for what richer audio is seen to cost: Firefox's is about 140 |
| its video | the user name's `video_kbps` at first, and never more. Without that, 1.5 Mbit/s once it is seen, and up to 5. Either then follows what is sent, with half as much again. Chromium sends 720p at up to 2.5 Mbit/s |
| a browser, relayed or not | an allocation for each URL and network: four with the minting service's list, or eight with both families, and as many again in an ICE restart |

So mint video calls with `video_kbps`, and give `meshline plan` the same figure. Without it, a full link admits calls that then get no video, so plan with 1.5 times the rate that your clients send.

A server has 4,096 allocations by default, which is about a thousand browsers. For more, raise [`rules.allocations`](../../docs/operate/configuration.md#turn), and keep `ports` four times as large.
A call that its users' own sites have no room for is refused, and does not use their second site. A TURN party costs its relay more processor time than one with the library: [performance](../../docs/test/performance.md) has both. Traffic to peers outside the fleet is limited by `direct_mbps`, and is not in the plan.

### Cells

**Plan one [cell](../../docs/operate/mailbox.md) on four cores for each 170 calls that begin in a second.** So 17,000 need 100. Such a cell fills 5 GB of its `quota_mib`, mostly with missed calls.
This assumes that one call in five is missed, and that each begins with a message of 200 bytes.

| a call that rings for 8 s, with 12 messages | puts | fetches | left in each store once both have hung up |
|---|---|---|---|
| the library | 8 | 21 | 430 bytes for 78 minutes, and then 12 for two days |
| the same with state files | 19 | 21 | the same |
| pages | 18, and 2 for the admission | 21 | 770 bytes for 78 minutes, and then 12 for two days |
| the library, and nobody answers | 4 | 9 | 470 bytes for 25 hours, and then 190 for a day |
| a page, and nobody answers | 4 | 6 | 790 bytes for 25 hours, and then 350 for a day |

Those times are for tokens of an hour. A page's own offer is never stored.

| if your calls differ | plan |
|---|---|
| the app's first message is longer | it stays for the day in each missed call. With 4 kB, a cell holds about 50 calls a second, by arithmetic |
| a party never hangs up | its call stays for a day, and for two if it had mail |
| a party stores over 10 kB, or over 20 fragments | each further fragment has two keys, for 78 minutes if it is collected and otherwise for 25 hours. A cell slows down at about two million keys |

With [`retention_s`](../../docs/operate/mailbox.md#retention) below 600, no message stays for the day. A party that comes later then gets `Expired`.

`meshline bench store --rate 170 --held 51` measures a full cell. Run it on your own disks: these are single runs on four EPYC cores, where all three stores shared one virtual disk.

| | calls a second | p99 of a put | |
|---|---|---|---|
| steady, for 100 s | 170 | **251 ms** (aim: 150), and about 50 between compactions | 2.5 cores, and 1.1 GB of heap in each store |
| the same, with a second cell on that disk | 170 | **500 ms** | 47 calls of 18,020 were turned away |
| `--surge 510`, for a minute | 490 to 520 until a compaction, and then **63** | up to 0.2 s, and then **2.6 s** | 2,076 of the run's 61,370 were turned away |
| `--fault crash` of the leader | | silent for 1.2 s | all three served again after 25 s |

No answer was wrong. Compactions now go in batches a tenth as large as in these runs, which [was measured only on a smaller cell](../decisions/mailbox/storing-less.md#compaction).

## From three empty hosts to a first call

### 4. Add a host

Keep `meshline enrol hosts --token-file FILE` running beside `fleet/`. It listens on TCP port 9401, and also replaces silent voters.
`meshline keygen --kind shared FILE` makes the token. On the new host:

```sh
meshline join http://198.51.100.7:9401 --token-file FILE 192.0.2.4 paris mbps=2000
chown -R meshline: /etc/meshline && systemctl start meshline-relay
```

`join` makes the host's private key, which never leaves it. The host gets its configuration and the fleet's secrets, encrypted under the token.
`join` exits with 1 if the fleet did not confirm it. `meshline leave` takes the host out for good.

**Under an autoscaler, run `join --ephemeral` before each start of the relay.** It then leaves by itself on SIGTERM, and is taken out after five minutes of silence (`--forget-after`).
It gets no line in `hosts`, and is no proxy. Keep other hosts at three sites, to vote. Silence counts only while `enrol` reaches a quorum of the voters.

After a crash, the same `join --ephemeral` gives the host its entry back, with any `mbps` that you have lowered there.
If its address, its site or another setting differs from that entry, it gets a new key and name, and the old entry is taken out once it has been silent.

If `fleet/directory.toml` has a typo, `enrol` logs that, leaves the file alone, and goes by the last valid one, which the commands keep beside it.
If it changes the fleet meanwhile, `publish` asks you to repeat your edit in a copy of a relay's `/v1/directory`.

### In a container, or under an autoscaler

One command does that `join --ephemeral`, and then runs the relay:

```sh
meshline relay --join http://198.51.100.7:9401 --token-file FILE --site paris mbps=2000
```

| | |
|---|---|
| its address | the one that the registrar sees, so a one-to-one NAT needs no setting. If that is not public, the command fails and asks for `--address`. Give that too if hosts share a gateway, or a proxy is in front of the registrar |
| its files | all in `--dir`, by default `/var/lib/meshline`. For [browsers](../../docs/operate/deploy.md#browsers), put the certificate there |
| if it can't join | it exits with 1, so run it under something that starts it again. After a crash it goes on with its last configuration if the registrar does not answer |

[`deploy/daemonset.yaml`](../../deploy/daemonset.yaml) runs it on the nodes of a Kubernetes cluster, on the host's network. **That file was checked against Kubernetes' schema, and never run.**

## The dashboard

![The demo's dashboard, just after the edge of its browser call was killed](../../docs/operate/dashboard.png)

```sh
meshline demo                                         # prints its address, as `meshline lab up` does
meshline dashboard --directory fleet/directory.toml   # a real fleet, at http://127.0.0.1:8080
```

| view | shows |
|---|---|
| the map | links by delay, loss or load, each by its worse direction. A dashed link is down, slow, lossy, congested or on trial. An amber site has a relay that is not ready, and a red one is dark. Beyond 16 sites it draws only near, busy and troubled links |
| trouble now | cells that are down, in doubt or short of a store; then sites and links. A site without relays is left out |
| a site, a link | its relays and links; its calls |
| a call | party A's path and backup, both last miles, and the parties' *moves*, which are changes of edge or path. Afterwards, its [record](../../docs/operate/records.md). Search by its name or id |
| a user | the last 50 of their calls that have ended. Search by the exact name. The search also finds sites and relays |
| failures and reroutes | each event once, by its relay's clock |

| a link is | when |
|---|---|
| *80 ms slower* | its delay has risen by 20 ms or more. After an hour that is its usual delay. A relay that started meanwhile does not know of it |
| *loses 5%* | it loses over 2% before repair. An idle link is seen to be mended within about 20 s |
| *on trial* | it has just failed or worsened, and routing takes it only as a last resort. That lasts 5 s, and doubles with each relapse, up to 80 s |

A site's new leader is *electing* for about 3 s, while it learns the reservations. It carries calls, so the dashboard counts it as ready, though `/readyz` does not.
A call whose page has hung up is shown so at once. A bare WebRTC client hangs up by falling silent, so its call is shown as *silent* until its edge gives it up.

The page's address names what is chosen, so it can be shared.

### On a real fleet

It only reads, through the directory's `admin` URLs, with tokens from `--token-file` or `admin.key`, as that file is at each request. Restart it when sites or relays are added. It asks nothing while no page is visible.

| what | who is asked | with 140 sites of 60 relays |
|---|---|---|
| links | one relay that answers | every 4 s |
| relays, notices and a sample of calls | 48 relays a second, in turn | each every 3 minutes |
| the chosen site or call | its relays; a search asks every relay once | every second |

So in a large fleet, totals and one relay's death can be minutes old. Use [the alerts](../../docs/operate/runbook.md#alerts) to page people.

### Who can use it

On loopback it answers only to a loopback host name, and no page of another origin can call or frame it. Other users of the machine can reach it.
With `--listen` on another address, visitors must give a token as their password, which changes with the admin secret only at a restart. Other hosts must use HTTPS. Its certificate is self-signed and new at each start, so a browser warns of it, and can't tell an impostor. An SSH tunnel to loopback is safer.

## The app's backend

The minting service gives your backend each call's credentials. Copy `issuer.key`, `ice.key`, `publisher.pub`, `directory.toml` and any `turn.secret` to `fleet/` on its host:

```sh
meshline keygen --kind shared minter.key
meshline minter --token-file minter.key & sleep 3
curl 127.0.0.1:9402/v1/calls -H "Authorization: Bearer $(cat minter.key)" -d '{
  "a": {"user": "ada", "position": {"latitude": 51.8, "longitude": -1.3}, "video_kbps": 2500},
  "b": {"user": "bob", "site": "new-york"}, "pages": true}'
```

Give the answer's `a` to one party, and `b` to the other. [`/openapi.json`](../../crates/runtime/minter/src/openapi.json) has the details.

| `POST` | gives |
|---|---|
| `/v1/calls` | a call. With `"pages": true` it is for [any WebRTC party](../../docs/use/joining.md). Without, it is for [the library](../../docs/use/clients.md), or for WebRTC with the app's own signalling |
| `/v1/rooms` | a call between a newcomer and each member of [a room of up to four](../../docs/use/rooms.md) |
| `/v1/renewals` | a `credential` again, with a new expiry and today's relays |
| `/v1/turn` | one `user`'s `iceServers`, for [TURN](../../docs/use/turn.md). For a call between two users, add `"fleet_only": true` for each, and `video_kbps` if it has video. A relay that serves a `wss:` URL gets TLS there. `--turn-url` gives other URLs |

- It listens on loopback by default, and keeps no state. Other hosts must use [HTTPS](../../docs/operate/configuration.md#tls), on the same port. Run one beside each backend. One EPYC core mints 4,960 to 5,020 calls a second (`meshline bench minter`, which places none).
- Every second it rereads its keys, and asks three relays for a newer directory. After a start or a new `publisher.pub`, it and its `/readyz` answer 503 until it reaches a ready relay. With no admin URL listed, it follows only the file.
- It leaves out relays that are drained or fail `/readyz`, unless too few remain. It asks 128 a second. If a whole site is out, a neighbour is the home.
- It [places each call](../../docs/design/routing.md#placement) on relays that have room, and on a wide link on two that face each other.

A backend can also [mint by itself](../../docs/operate/configuration.md#credentials).
