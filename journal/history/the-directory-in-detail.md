# The directory in detail, as of `61ee3f41`

This is the text that [the manual's page](../../docs/operate/directory.md) had, with every threshold and rare condition. It still holds, except that:

- [a neighbour counts towards a lease by its probes](../decisions/operations/what-renews-a-lease-names-the-directory.md), whether or not its site's LSAs arrive
- [`hosts` names its serial, and the record lists the fleet's secrets](../decisions/operations/an-old-folder-is-not-trusted.md)
- the commands no longer allow for relays from before `61ee3f41`.

## What is signed

The file is TOML. Its first line is a comment, which is the *head*:

    # meshline-directory serial=7 sha256=… root=… depth=3 signature=…

The signature is Ed25519, over that line up to ` signature=`. `sha256` is the hash of the rest of the file, and is all that a backend needs to check.
`root` names the top of a hash tree over the same text, by which relays fetch it. Values are in unpadded URL-safe Base64.

The text is cut into *pieces* of 512 to 1,024 bytes, at places that its content picks (content-defined chunking), so an edit changes only the pieces around it.
The pieces' hashes are joined and cut in the same way, `depth` times, until one piece is left.

The greater serial is the newer. Between two with one serial the greater `sha256` wins, at every relay alike, so they can't split a fleet.

## How a change is confirmed

`publish`, `deny` and `enrol` succeed only when more than half of the *voters* have the new directory in force and on disk. The text begins with more comments:

    # replaces serial=6 sha256=…
    # non-voters paris/2 paris/3
    # former-voters-differ-in 1/0
    # former-issuers …
    # fleet.…

The last is [the record](#the-record). The one before it names up to 16 issuers that were removed. An edge can vouch for an admitted call's token only if one of those, or a present one, signed it.

Every listed relay is a voter, except one that no publisher has seen [caught up](#after-a-start) since it was listed, was overruled, or was given a new key while it was silent. So relays that have never run, or have no trunks, hold up nothing.
**Run `meshline publish` once new relays are ready,** which makes them voters.

The command locks its folder, and then follows Paxos, with versions as ballots. A *quorum* is more than half of the voters, counting only those that have [caught up](#after-a-start); or else all of them.

1. It asks every relay what it holds, and fetches the newest. A quorum of that one's voters must answer. If it is newer than the head of the operator's file, `publish` refuses:
   the file lacks somebody's change. `deny` and `join` amend the fleet's directory instead, and publish none of the file's other edits. `join --replace` is refused too. All refuse a file that is ahead of the fleet, unless its `# replaces` line shows that it was made from the fleet's directory; `deny` and `join` also refuse it if it has edits.
2. It signs the next version, and a quorum promises it and stores the promise, each saying again what it holds. Until then the directory does not leave the operator's machine.
3. It gives the directory to one relay. After 3 s it also gives it to any that still lack it.
4. It waits up to 10 s, until a quorum has it in force and synced, and has promised nothing newer. Only then does the operator's file get the new head. Meanwhile `directory.toml.unconfirmed` notes what was sent, or for an amendment an `# unconfirmed` line in the file.
   The file is read again for that, and amended in place, so comments stay, and so does an edit that was saved meanwhile.
5. It waits until every relay has it in force, or else for 5 s, by when [the lease](#after-a-pause-or-a-cut) of one that is cut off has run out. A large fleet probes idle trunks less often, and its relays have more neighbours to tell, so it waits longer: 23 s for 140 sites of 60 relays, and 35 s for 140 sites of four. It says how many it did not reach. It vouches only for voters, since a relay that was overruled may be half of the voters by its own directory. In a fleet that an earlier version founded, it does so only once one command has reached every voter. It fails if a relay that is too old to vote shows an earlier directory. `enrol` skips this if it only adds a relay.

A change of voters takes two serials (joint consensus). The first directory names the former voters too, and needs a quorum of each set, **counting the relays that it removes**. Once that is confirmed, the second names only the new ones.
If a voter is removed, the first only demotes it, and the change itself comes with the second. So its vote is needed only while it is listed.

So of two changes made together, the later is built on the earlier, or one of them is refused. One that is **not confirmed** may be in force all the same. Run the command again when the cause is mended.
Bad disks do not stop a denial: if every listed relay is a voter, promises that are only in memory will do for step 2. Otherwise, or with half of the voters down, it takes `--serial`.

A relay that is named with `--to`, and is not listed under that URL, also collects its neighbours' votes. So one tunnel is enough while no site has more than four relays. A larger fleet needs `--open-admin`, or more tunnels.

`--serial N` overrules a newer directory, and any voters that do not answer, who then stop being voters. It keeps the denials that relays show under the same publisher's key. It can undo any other confirmed change, so use it only when those relays are gone for good.

`meshline fleet` signs only a fleet's first directory. Later it puts its draft in the relays' folders under serial 0, with which a new relay can start, and which replaces nothing that was published.
Neither it nor `join` overwrites a copy that has a later change.

## The record

The commands keep in the directory what they must remember, so that it is there whichever folders are old or gone. Relays ignore these lines:

    # fleet.cell.1 = { limits = { memory_s = 86400, quota = 4096, retention_s = 600 }, nodes = [["192.0.2.7:2379", "london"], …] }
    # fleet.options = { open_admin = true, state = "/var/lib/meshline", turn = false }
    # fleet.removed."paris/1".3f2a9c0b11d4e6a7 = 2

- `cell` has what a new proxy needs, so whoever can fetch the directory sees where the stores are. `meshline fleet` also takes `limits` that have been changed in the proxies' folders in `fleet/`, and asks the running proxies when it adds one. The greatest count, leaving out folders that have the default. They lower only the default: otherwise edit this line. Its `authority` is a fingerprint of `cell-N-ca.pem`, and no other certifies a proxy.
- `options` are what new relays get. A join goes by those that are published. `meshline fleet` adds those that it is given. To take one away, edit this line. Its `draft` names the last sets of changes that `meshline fleet` made in the file.
- `removed` has a relay's name, a fingerprint of a key that it no longer has, and its site's id. No command gives out that name again, or lists that key. Only an edit of the directory can, as when you undo a removal.
- `voters.have_leases` says that no voter is left of a version without [a lease](#after-a-pause-or-a-cut). Run `meshline publish` after an upgrade, which notes that.
- `former_publisher` has a fingerprint of a publisher's key that was replaced. No command signs with that again, unless it has `--serial`.

A line that your file lacks is carried over from the fleet's directory. Earlier versions kept no record: `meshline fleet` begins one from the folders that are there. Their `deny`, `fleet` and `enrol` drop it, so have every operator upgrade.
`hosts.applied` keeps the removals that it has seen published. Also, only a join brings a host's own key, and it is refused if the host's files show that its key was once listed.

## The list of hosts

`fleet/hosts.applied` notes what `hosts` said at the last run of `meshline fleet`. The next run is a three-way merge:

| since then | `meshline fleet` |
|---|---|
| a line was added, changed or taken out, or an option changed | makes that change, and prints it. Until that is published, it makes it again if `directory.toml` has been replaced, but not if you have undone it there |
| `mbps=` or `lanes=` was taken off a line | leaves that setting to the directory |
| a cell's lines were taken out | refuses if the cell is yet to be published, and otherwise says that it is still there |
| the directory changed, by you or by a colleague | keeps that, and says where `hosts` differs |
| both changed one setting, differently | refuses, until they agree |
| a host's name has another address | keeps the first, except for a new cell's store. To move a relay, edit its `address` |

So an old `hosts` does no harm if `hosts.applied` is as old. **Restore them together:** by itself, an old `hosts` is refused if its text differs and its date shows that, and otherwise looks like an edit. If `hosts.applied` is lost, each difference is refused, and so is a new line: run the command once without it.

A relay that is added again keeps its folder. If its cells have changed, so has the folder, and the command says to copy it again. If a colleague's host has got its name, that folder is renamed, and the relay gets a new one. To undo a removal that is not published, put the line back.

`neighbours` and `spread` follow the sites' positions and capacities for as long as they are what the commands would choose. Otherwise a site's list only gains new sites, at its end. Delete it to have it chosen again.

## How it spreads

Messages go only to neighbours, on the trunks that exist anyway, in the best-effort class, which yields to all media. They are handled off the packet path.

| message | says |
|---|---|
| `Announce`, `Reply` | my head, whether I serve callers yet, my newest promise, and which voters I still wait for |
| `Want` | send me these pieces, up to 32 |
| `Piece` | one of them, which its hash identifies and proves |
| `Ballot`, `Vote` | a publisher's request and its answer, passed on for one who has only a tunnel |

- A relay announces to each neighbour, with backoff, until it hears that the neighbour serves with that directory, and knows its newest promise. While all agree, nothing is sent.
- One that hears of a newer head checks the signature. It then walks down the tree, a level each round trip, and asks only for pieces that it lacks.
  Any old directory will do as a start, however many changes it has missed.
- It asks all the neighbours that have it, at up to 32 Mbit/s in all. One that leaves a request unanswered for a second ranks behind the others.
- It announces no faster than it could send the change at 100 Mbit/s. So a large change spreads as a tree, and a small one at once. After 24 announcements in a burst, it sends one every 40 ms.

## What a relay refuses

| a directory that is | given over HTTP | offered by a neighbour |
|---|---|---|
| unsigned, forged or altered | refused | not fetched |
| older | refused | ignored, and the neighbour is told of the newer |
| another with the same serial | refused, so that its publisher hears of it | the greater hash wins |
| made to replace an older one than the relay's | refused, unless a quorum has promised it | the greater version wins |
| invalid | refused | passed on, since a newer program may understand it, but neither used nor stored |
| valid, but gives this relay a port, an address or a cell that its configuration lacks | used, with an alert | the same |
| valid, but changes what only a restart can, such as this relay's lanes | stored, and used but for this relay's own entry | the same |

Each refusal but that of a neighbour's older copy is logged with its reason, and counted in `meshline_directory_refused_total`. In the last three rows the relay also sets
`meshline_reload_rejected`, and `meshline status` shows why.

A directory is put in force before it is stored, so a disk that is full, read-only or hung delays no denial. That too sets the alert. A running relay writes its copy again if that is deleted.

## After a start

A relay starts with the copy on its disk, which is enough to open trunks. It forwards for its neighbours, but it is not ready, and answers no caller, TURN client or web page, until one of these:

- Half of the voters, **not counting itself**, have caught up, have answered, and have nothing newer. In a running fleet this takes a handshake and a round trip, or 2 s if fewer than two neighbours serve.
- After 2 s, **every** voter has answered and has nothing newer. They may be starting too, which is how a whole fleet comes up, and a fleet of one.
- In a large fleet, where not all voters are its neighbours: two neighbours that hold [a lease](#after-a-pause-or-a-cut) have nothing newer, or one does and half of the voters among them have answered.
  Relays that wait also tell each other how many voters of each site have answered, for the first two rules.

A relay can't tell that its own disk is old, so the answer of one that has only just started counts only with all the others. With the answers it also learns again what it may have promised, since relays pass promises on.
**So once more than half of the voters have been down together, those that return wait for all the rest.** In a fleet of three with one relay dead, a restart of another waits for it.

**Silence is no answer,** however long it lasts, and nor is a directory whose signature it can't check. `meshline status` says that it waits. If it has heard of a newer directory, it waits for that.
It gives that one up after 10 s only if two neighbours serve without it, or if every voter has answered and none has it.
If a relay that they wait for will not return soon, `meshline publish --serial N` is the operator's word to go on without it. Use the newest copy of the directory that you have.

A relay that has no usable copy, has not caught up, or hears none of its siblings or no other site, fetches the directory over HTTP from the `seeds` in its configuration. With no copy
and no seed it exits, and systemd tries again. If every disk is empty, put the published file beside one relay's configuration.
A relay whose new key is yet to be published starts with the `provisional.toml` that `join` left, and keeps its own copy.
A fleet's first relay has no seeds, and its first directory may list nobody else. So each relay offers its directory, over HTTP, to the first of its neighbours that is silent, and to the other silent ones in turn.

## After a pause or a cut

A running relay holds a lease of 2 s on its directory, which begins expired, and which it renews four times a second. It stops renewing while it reaches fewer than half of the voters. It counts those at the sites whose LSAs still arrive (or that it hears, if it has lost a sibling), and to which link state shows a way,
less as many as each site advertises that it has lost, and less any silent sibling, or silent neighbour at a site where it hears another. A leader that hears none of a link's gateways advertises it as down, so part of a large site that is cut off finds no way. After that, or after a pause of over a second, it asks its neighbours again, and renews the lease only once enough have answered, as above, now counting itself. Only a reply to that question counts, and not what has waited through the pause. A relay that has yet to notice its own pause is no witness.
It also stops while two neighbours announce a newer directory that it lacks, or whose signature it can't check, and while it holds one that it can't read.
Announcements yield to media, so link state also names the newest directory at each site. Voters at a site that names a newer one do not count as reached. If only one relay there has it, link state says which, and the others still count.

Without a lease it sends new callers elsewhere, keeps new WebRTC parties waiting, and makes no TURN allocations, and `/readyz` and `meshline status` say so. Admitted calls go on, and can still move to it. They end for a denial only when that arrives: from the command, by a seed, or when the cut heals.

**So a fleet that loses more than half of its voters admits no new calls.** Put no more than half of them at one site. If they are gone for good, `meshline publish --serial N` makes the rest the voters.

In a small fleet, these single failures stop new calls:

| the fleet | the failure | who admits no new calls |
|---|---|---|
| two sites, of which one has more voters | the link between them | the smaller site, even for calls within it |
| a site with more than half of the voters | that site goes dark | everybody |
| the same, with `private` addresses | that network | that site's relays, unless each is still half of the voters together with the other sites |
| one voter, and relays that have not been [made voters](#how-a-change-is-confirmed) | that voter | everybody |

With two voters or more, no one relay's death stops them. In a fleet of two, a relay that restarts while the other is out of reach [waits for it](#after-a-start).

## Measured

**Simulated,** with 8,400 relays at 140 sites, WonderNetwork's round trips. About 1,300 calls sent every packet. Each row is one run.
The directory was 1.6 to 1.8 MB, having no admin URLs. Each relay is charged 300 ms to apply it.

    meshline sim run scenarios/sim-directory.toml --sample 1000 --publish-at 4 [--rewrite] --out out/directory

| the change | calls | in force at half | at all | sent by the mean relay | calls usable | longest gap | packets lost |
|---|---|---|---|---|---|---|---|
| a relay is removed | 30,000 | 1.4 s | **2.6 s** | 58 kB | 100% | 103 ms | 27 of 72 million |
| every relay's entry changes | 3,000 | 7.8 s | **over 10 s**, when the run ended | 2.0 MB by then | 100% | 103 ms | 6 of 6 million |

So a change that touches every entry **misses** the aim of 10 s. On links of 12 Mbit/s that are full of calls, sending 1.9 MB took 8.5 s, and
left the 99th percentile of delay at 174 ms, against 172 with a small change (`sim/tests/publication.rs`).

**Real processes,** 24 on one busy machine. Twelve times, a new directory of 1.9 MB was published, and within a second 8 or all 24 were killed, and were restarted
with their own, old, truncated or missing copies. All had it within 2.8 to 5.0 s.
`cli/tests/fleet/publishing.rs` does the same on eight relays, under a call.

With 8,400 relays listed, checking a directory takes 12 ms and parsing it 51 ms, off the packet path. Putting it in force holds up each lane once, for about 2 ms.

## What was run of the deployment

[`tests/guest/run`](../../tests/guest/run) boots Debian 12 under QEMU, with Linux 6.1, systemd 252 and Podman 4.3. Its hosts are network namespaces. It takes about ten minutes, and is not part of `scripts/test`.
Each of its parts has passed, but not all in one run, and only under software emulation on an overloaded host. The image's part passed once and failed once: relays stalled for up to 186 ms, and the call began at the other site's edge.

- **The package, under systemd:** steps 1 to 5, with one relay under the unit and a second beside it. It binds port 443, keeps a redb mailbox and saves a published directory.
  A call went on through a reload, a `SIGKILL` and a reinstall, with gaps of at most 172 ms. One node of a cell ran under the store's unit, with mutual TLS, and rejoined after a restart.
- **The image, under Podman:** its relay carried a call, took a published directory, and drained when it was stopped. No registry was in reach, so the base image was a fresh `mmdebstrap` of Debian 12,
  and the package's program stood in for the first stage. **That stage, which compiles, has never run**, nor has Docker itself.
- **The dashboard:** on every change, a test runs each of its queries and the alerts on a real Prometheus that scrapes two relays. **Grafana itself has never loaded the file**, and the alerts' thresholds have met no real traffic.
- **This page and the runbook, by hand,** [under calls and with mail waiting](../experiments/the-runbook-followed-by-hand.md). That was without systemd.
- **Not run:** the package on any other release or processor, or with `[turn]`; the `scp` and `ssh` lines; an ACME client, since the tests renew a certificate that they signed themselves.
