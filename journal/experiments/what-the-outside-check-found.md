# What the check from outside found

[The list of promises](../../tests/outside/README.md) gives the latest verdict on each. This page keeps the earlier runs, and every failure in them. All were release builds.

## On one machine

| commit | seed | verdict |
|---|---|---|
| `2f26951` | 147240 | **failed**, three times. A receiver that was stopped as it wrote handed over packets of 560 and 801 ms. A refused party left without its acknowledged messages. A party that restarted without state went unheard for up to 3.7 s |
| `73b021a` | 147240 | all held |
| `530891a` | 794755 | all held |
| `30d2e60` | 161767 | all held |
| `7b485d5` | 840636 | all held. The longest gap was 537 ms. Of 24 calls, 2 noticed a lossy relay, 3 a congested link and 3 a link with bursts of loss |
| `7a84e66` | 906623 | **failed**: [a first message was printed twice](#a-first-message-that-was-printed-twice). The longest gap was 424 ms. Of 24 calls, 1 noticed a lossy relay and 2 a congested link; when full, 3 of 9 and 1 of 8 noticed a cut |
| `67c5af4` | 906623 | all held, in the stories of that time |
| `67c5af4` | 405246 | **failed**, in the first whole run of [the stories that were added then](#what-new-stories-found) |
| `4b7616c` | 997523 | **failed**: `silent_rot`, `slow_readers`, and `only_link` twice |
| `6e62f65` | 776673 | **failed**: `slow_readers`, `stuck_and_orphaned`, `way_round`, and `only_link` twice. No message was lost or repeated |
| `d888579` | 267796 | **failed**: `only_link` and `one_gateway`, for uneven audio. With two loosened checks restored, `etcd_at_its_quota` and `way_round` failed too, when run alone |

Later runs:

| where | commit | seed | load | verdict |
|---|---|---|---|---|
| one machine, very busy with other work | `c057ff0` | 2 | 56 stories | **failed**, in eight stories |
| one machine of eight cores | `2c7d6c6` | 267796 | 49 stories | **failed**, in `full_relays` and `strangers` |
| the same | `9160971` | 267796 | 49 stories | **failed**, in `starved`, `real_queues` and `full_links` |
| one quiet machine of eight cores | `2c0278f` | 267796 | 793 calls, 1,359,903 packets, 119,866 messages | all held |
| one machine, busy with other work | `9937519` | 267796 | the same stories | **failed**, in three stories |

At `c057ff0` the checker itself stalled 1,742 times, for up to 453 ms. Nine of 2,331 returning parties were not heard within 1 s; one of them, which the checker had stopped, died of a stray SIGHUP and left its messages uncollected.
A party had no standby to kill, the brake of `starved` did not hold, and `full_links` had a gap of 206 ms. None of that recurred on quiet machines.

One failure in that run was the check's own. Callers now ping their sites when they join, relays have long answered any ping, and `strangers` took the echoes for answers to a forged token.
Each ping now excuses its own echo, and nothing else. Someone else reviewed that change.

The first three promises held in every story at `2c7d6c6` and `9160971`. Their failures:

- `full_relays`, which held in both runs at `7ca91f2`, after `579a154`: after a crash, one call's video was held to the minimum for 9.5 s, although the dead edge was back in 1.3 s. Its sender ignored the rate, and it had a gap of 541 ms.
- `starved`: a relay admitted a call just after an overload, while shed video still hid its load. Mended in `2c7d6c6`.
- `real_queues`: behind a 2 s queue, calls kept 97.5% of their audio. [Partly mended](../decisions/one-hop/one-estimator-and-one-scheduler.md#the-drain-that-lasts-after-all) in `464b8e3`.
- `strangers` and `full_links`: one gap each, of 222 and 209 ms, while the checker or a relay was held up by its host. That is the likely cause, but it is not proved.

Of the three failures at `9937519`, one was a defect:

- `one_gateway`: calls got from 43 to 67% of their audio. A stream lost its turn when its oldest packet had expired. Three more runs of that commit were as uneven,
  and in three of `2c0278f`, on the same machine at the same time, the calls were within a point of each other.
- `full_links`: nine calls had a gap of 203 to 214 ms at one moment, for 158 to 171 ms of which the checker itself was stalled and sent nothing.
- `starved`: the brake did not hold. It reached its last step while all video still flowed, so the relay was never starved for long.

## On twenty machines

All had seed 2701.

| commit | verdict | usable, of the calls that single faults hit | longest that a store node was out | longest with no acknowledgement |
|---|---|---|---|---|
| `7071d38` | **failed**: 7 of 286 refused calls left without their messages. It also showed [two faults of the checker's own](checking-from-outside-on-many-machines.md) | | | |
| `2f26951` | **failed**: 2 of 227 did, and one party of a call was sometimes not told of its refusal | | 236 s | |
| `3fc32b1` | **failed**: 57 senders were not acknowledged within 30 s, and two messages were printed again after a kill | | 82 s | 48 s |
| `30d2e60` | **failed**: 1 sender of 925 waited over 30 s, when two nodes lost power 20 s apart. A crash and a pause of the leader each took over 4 s | 870 of 884 | 255 s | 25.2 s |
| `8a5fc73` | all held | 900 of 917 | 58 s | 14.6 s |
| `7b485d5` | **failed**: twice in 2,255 returns, a party that had restarted [was silent for over 2 s](checking-from-outside-on-many-machines.md) | 923 of 931 | 81 s | 14.5 s |
| `7a84e66` | all held | 870 of 883 | 29 s | 14.9 s |
| `d888579` | all held | 861 of 873 | 41 s | 14.8 s |

No stored letter was lost in any of them.

## What new stories found

About twenty lines of the list had said "not checked". Stories for them were first run at `67c5af4`. Those that are not mended keep their limits, and still fail.

| story | what happened | since then |
|---|---|---|
| `another_history` | A cell lost its disks and was founded again. All three nodes then went down, and one came back with a backup from before, whose log was higher. It became the host, and **75 of 75 acknowledged messages were lost** | mended by `4b7616c`. `restored` now tries the like after a restore |
| `silent_rot` | Bits were flipped in the letters on one disk of three. Receivers got **1 of 25 acknowledged messages**, and ended with `settled` true and no error | mended at `ed25164`: another copy is read |
| `state_files` | A party whose disk was full went on printing messages. Killed and resumed, it **printed 18 of them again** | mended by `4b7616c` |
| `only_link` | On a link of 60% of their load, 24 calls got from 23 to 82% of their audio, and not even shares. Through one gateway they got from 29 to 51% (`one_gateway`, at `43927a2`) | **not mended.** The documents no longer say that shares are even |
| `only_link` | At `4b7616c` and `6e62f65`, in two runs of three, some calls lost 10 to 15% of their audio while others still got video | mended at `f66ccd7`; it has held in two runs since |
| `way_round` | On a link with room for 32 of 40 calls, from 10 to 29 stayed, in nine runs | **not mended.** The documents now say so |
| `starved` | In one run of four, a relay that had been dropping video for 1.8 s admitted a new video call | mended at `bddbb99` |
| `slow_readers` | Now and then, a party that restarted just after its edge had died was silent for 1.3 s. If its pipe filled before `admitted` was printed, **media waited for the reader**. `stuck_and_orphaned` showed it in 15 calls of 16 | mended at `42f69e7` |

Six of the new checks were loosened after they first failed. Nothing acknowledged was at stake in any. A review found that two of those changes
hid real defects, and they were undone.

| first asked for | what happened | how it was loosened | now |
|---|---|---|---|
| an error within 9 s at a quota of 1 MiB | 3 MB were taken. etcd seems to notice only when it grants a lease | **the workload was changed so that it passed**, to a retention of 32 s | both workloads are run, and the first **fails** |
| that a call be admitted 2.5 s after its only link was congested | it is refused, though the link is idle | **a real defect was shown only as a figure** | a check again, which **fails** |
| that three lives without state all be acknowledged while the other party is away | the later ones were rejected | only what was acknowledged had to be delivered | the system was mended at `ed25164`. All must be acknowledged, and delivered in order |
| an error and working fetches when etcd's file system is full | etcd exits until there is space | it must only lose nothing, and come back | still so; the page on the mailbox was corrected |
| that nothing from an old state file reach the other party | messages with numbers that are still unused do, unacknowledged | no number may be repeated | still so; the page on control was corrected |
| that 95% of packets that take 385 ms arrive | 89 to 93% did | a figure, since no document promises delivery | still a figure, which has been 100% since `6e62f65` |

## A first message that was printed twice

In `stores`, `resumed-4a` was started with `--state`, was admitted, printed message 1 some 8 ms later, and was killed. Started again 4 s later,
it printed no `resumed`, as if it had no state, and printed message 1 again. It seems that a message can be printed before the state file is
first written, and that `FILE.printed` then counts for nothing. [The clients' page](../../docs/use/clients.md#resuming-after-a-crash) promises that a kill
at any moment repeats none. A party now writes its state before it can hear anything (`67c5af4`), and a test of the library fails without that.

## Why a nearly empty fleet refuses calls

An earlier hour of endurance, at `008d54e`, had 15 refusals, and kept no reasons. `endure.py --minutes 10 --length-s 2 --seed 1` places nearly as many calls, on
links that they use under a tenth of. At `e059e12`, 12 of 3,755 were refused, all for `capacity` and in four bursts.

- **Nine came just after a link had been congested.** Its gateways go on asking calls to leave for 5 to 10 s after the congestion has ended,
  and in eight of the nine another link was cut meanwhile. Calls were then refused even where their direct link was sound. We suppose that
  they found no backup that would take them, where with those links down they would have been admitted unprotected.
- **Three came within 1.3 s of a relay's return from isolation.** Alone, it had made itself steward and taken all its site's links for down.

At `92172a7` the same faults gave 7 of 3,864, all in one burst of the first kind, after two congested links and a cut.

**The first kind is mended.** The supposition was right: a link that sheds calls though it carries under a tenth of its capacity now counts as
down when a new call looks for a backup. `crates/testing/sim/tests/found/refused-after-congestion.toml` plays those faults: of its 16 first seeds, 6 had
25 refusals in all at `e64d55a`, and none has any at `8425621`. Four minutes of `endure.py` at that commit refused none of 1,570 calls, but on
a busy machine, where the calls were fewer and the faults may have fallen otherwise.

## The verdicts at `7ca91f2`

These are from before the judge's excuses were removed. All four promises were broken at that commit, and the check did not see it ([why](../bugs/tests/bug-the-outside-check-excused-too-much.md)).

| where | commit | seed | load | verdict |
|---|---|---|---|---|
| one quiet machine of eight cores | `7ca91f2` | 267796 | 56 stories: 894 calls, 1,570,233 packets, 122,962 messages | **failed**, in `changing_rates` |
| another, at the same time | `7ca91f2` | 441471 | the same: 899 calls, 1,613,073 packets, 125,639 messages | all held |
| twenty machines | `d888579` | 2701 | 3,567 calls, 13,311,275 packets, 479,853 messages | all held |

The failure was not mended then. Six calls asked for video at one moment, on an idle link with capacity for at least two, and all six were refused. The story could not go on, so its calls were not judged.
In twelve more runs of that story one or two were granted. Probably the two sites' leaders grant the two directions to different calls, but this was not traced.

Each is one run of a release build. **Many earlier runs failed**: they are above.
The twenty were twelve relays at four sites 16 to 150 ms apart, three stores at three of them, and five machines of callers 20 ms from each site, with
0.1% loss, 50 Mbit/s between sites and a 1,500-byte MTU. They were virtual, with tunnels on their own cores, so gaps are on the slow side.

### The four promises

Every call of every story is held to these.

| promise | hardest in | one machine | twenty machines |
|---|---|---|---|
| 1. Media flows again within 1 s of any single failure | `one_at_a_time`, `thin_and_far` | held; the longest gap was 629 ms | held; 466 ms |
| 1. An admitted call ends only by a hang-up | `mayhem` | held | held |
| 2. At most once, never from another call, and unchanged | `late_or_twice`, `mayhem`, `strangers` | held | held |
| 2. Never after 400 ms | `late_or_twice`, `stopped_while_writing` | held; the oldest took 396 ms | held; 395 ms |
| 3. Acknowledged messages arrive, once and in order | `stores`, `parties`, `mayhem`, and the next two tables | held | held |
| 4. New calls are refused, and admitted ones stay usable | `full_links`, `full_relays`: surges of 24 video calls where 9 or 10 fit | held | held; but the steady load leaves capacity for 4 of the 40 |

The tables below are what the documents add. A verdict is from one machine, and † means that it also held on twenty. Every story was run again at `7ca91f2`, but the figures are from `d888579` unless they say otherwise.

### Messages, and the parties' own memory

From [clients](../../docs/use/clients.md) and [control](../../docs/use/control.md).

| claim | story | verdict |
|---|---|---|
| Messages reach a party that joins late, or after the sender has gone | `parties` | held |
| A hang-up leaves no acknowledged message uncollected; none comes after `peer_hung_up` | `parties` | held † |
| Nor does a refusal, and both parties are told of it | `ring_and_refuse` | held † |
| `delivered` means that the other party has it | all | held |
| The messages of a party that no edge let in wait for it | `not_let_in` | held, for an expired token and for edges that never answer |
| With `--state`, a kill at any moment neither repeats nor skips a message | `stores`, `parties`, `mayhem` | held † |
| The same when the reader is behind, through a pipe, a socket or a file; a line cut short is printed again whole | `slow_readers` | held |
| An appended file repeats at most one; a pipe holds 16; then `connect` waits, and media flows on | `slow_readers`, `stuck_and_orphaned` | held |
| The same when the state file's disk is full | `state_files` | held |
| A damaged or foreign state file, or one in use, gives status 2 or does no harm | `state_files` | held |
| An old copy of a state file gets an error, and no acknowledgement | `state_files` | held |
| A party without state starts a new message stream, and the earlier stream is delivered first | `state_files` | held |
| A state file survives a power cut | `power_cuts`, if run as root | held, on ext4 |
| What can't be printed, for a full disk or a dead reader, waits for the next incarnation | `slow_readers` | held |
| A state file is readable only by its owner | `tokens` | held |
| A message holds 16 KiB, and a larger one is an error; they are paced to about 28 kB a second | `parties`, `details` | held |
| A healthy call costs the store one read for each party, and no write | `details` | held for writes. It cost 3 reads in this run, and 2 in the earlier ones |
| Both tokens name the cell that is nearest to party A | `near_cells` | held, for `meshline mint` |
| A call keeps its control channel while the store is down | | held on twenty machines |

### The store

From [the mailbox](../../docs/operate/mailbox.md).

| claim | story | verdict |
|---|---|---|
| No fragment is lost when a node returns with an old or empty disk, when all three crash or pause, or when a forgetful node meets a lagging one | `stores` | held †, there with power cuts too |
| Nor when the relay with the redb file crashes | `parties` | held |
| Nor when one node's log or database is garbled, cut short or missing | `damaged_disks` | held. After all three were down, a garbled database keeps the cell down until that disk is moved aside, as the page says |
| Nor when one node's fragments rot unnoticed | `silent_rot` | held |
| Nor when one node returns with a disk of another history | `another_history`, `restored` | held |
| A cell that has served does not start again empty by itself | `another_history` | held |
| A fragment is kept for its retention; an expired one is reported, and none after it is delivered | `limits_of_redb`, `limits_of_etcd` | held |
| A full mailbox gives an error and no acknowledgement, and the direct way is still tried | the same | held |
| A full store loses nothing, says so, and can be fetched from | `redb_on_a_full_disk`, `etcd_at_its_quota_with_short_leases` | held |
| etcd stops at `quota_mib` | `etcd_at_its_quota` | held |
| etcd loses nothing on full disks, and comes back when there is space | `etcd_on_full_disks` | held |
| With `tls`, its three ports answer only those with a certificate | `store_with_tls` | held |
| The store comes back after each fault | `stores` | held †; there the slowest of 925 senders took 14.7 s |
| A node that returns gets its vote back by itself | | held on twenty machines, mostly in about 4 s, and at worst in 41 s |
| Between distant nodes, two faults together stop acknowledgements for up to 15 s | | 14.8 s on twenty machines. The checker can't see a stop of under 4 s |

### Calls and routes

From the [README](../../README.md), [architecture](../../docs/design/architecture.md), [clients](../../docs/use/clients.md) and [protocol](../../docs/design/protocol.md).

| claim | story | verdict |
|---|---|---|
| Most callers never hear a failure | `one_at_a_time`, `full_links`, `full_relays` | held, but some do. In the two runs at `7ca91f2`, 1 and 9 calls of 24 noticed a congested link, 3 and 1 a lossy relay, and one a link that garbled packets; none noticed the other 17 faults. When full, three faults of twelve were noticed, by 1 to 3 calls of 8 or 9. On twenty machines, 861 of the 873 calls that were hit stayed usable; the rest were on links cut one way |
| A call has a standby edge and a disjoint backup; it goes without only if there is none, and gains one later | `commands`, `way_round`, `no_backup` | held |
| A backup avoids its primary's shared risks | `shared_cable` | held |
| A trunk gets round a fall in its MTU, and dead routes among parallel ones | `bad_routes` | held |
| The callers of a dark site carry on at the next | `late_or_twice` | held † |
| They go home, once it has been sound for 5 s | `details` | held; 8.4 s after its relays were started |
| A party keeps its call when it changes address, even as its edge dies | `roaming` | held |
| And when it is offline for up to a minute | `parties` | held, for 55 s |
| It waits ten minutes for the other, and then is `lost` | `patience` | held: 600 s, and 60 s for one that had vanished |
| A party that was stopped, or restarts with or without state, is heard again within 1 s (our own bar) | `parties`, `edge_gone`, `no_state` | held † |
| One without state rejoins in a round trip | `details` | 160 ms from the start of its process, across 74 ms |
| Wall clocks don't matter | `one_at_a_time` | held, for a relay's clock that jumps by a day |
| The limit on age is 392 ms or more | `only_just` | 100% of the packets that took 385 ms arrived. This is a figure, and can't fail |
| A packet holds 65,535 bytes | `parties` | held up to 65,507, the most that UDP brings to `connect` |
| `connect` exits with 0, 1 or 2, and `ended` counts what was received and what was stale | all, `details` | held |

### When there is too little

| claim | story | verdict |
|---|---|---|
| A refusal says why and when to try again; capacity comes back when calls end | `full_links`, `full_relays` | held |
| A party that sends too much harms nobody else | the same | held, at five times its rate |
| Calls are refused only when capacity is short (our own bar) | `way_round`, `endure.py` | held in `way_round`; `endure.py` has not been run since `d888579` |
| A link with no way round sheds video before audio, the party is told, and video comes back | `only_link` | held; it was all back in 9 s |
| It keeps its audio behind a queue of 10 ms or 2 s, or a policer | `real_queues` | held |
| One too small for its audio shares it evenly | `only_link`, `one_gateway` | held; at `2c0278f` the median call got 51%, and the best 52% |
| About the excess leaves a congested link | `way_round` | held, loosely: where 32 of 40 fit, 19 and 32 stayed at `7ca91f2`. The story allows 16 |
| A rate can always be lowered; an increase is granted to both parties or neither, only while it fits and up to the token's limit; a refused one harms nothing | `changing_rates` | **failed** in one run of two: increases that came together were all refused |
| A relay that is short of processor time drops video before audio, and refuses new calls | `starved` | held: at `7ca91f2`, 98 and 100% of audio came, and 61 and 54% of video |

### Strangers

From [SECURITY](../../SECURITY.md) and [TURN](../../docs/use/turn.md).

| claim | story | verdict |
|---|---|---|
| A forged token gets no answer, and is counted | `strangers` | held. Anyone's ping is answered, with as many bytes |
| An expired one is refused, but an admitted call outlives it | `tokens` | held, through a crash of its edge and its own restart |
| A stolen one, without the call's secret, neither hears nor is heard | `strangers` | held |
| Media, messages and tokens can't be read on a caller's path | `strangers` | held, as far as a search for their bytes can tell |
| A replay changes nothing, and a victim's address is sent no more than came from it | `strangers` | held |
| Floods harm no call, let new ones in, and leave memory bounded | `strangers` | held, at 50,000 a second of junk, altered recordings, and forged or recorded handshakes |
| A relay that is struck from the directory loses its callers and its trunks, though it keeps the old one | `changing_the_fleet` | held |
| TURN serves a stock client, over UDP, TCP and TLS | `turn` | held, for coturn's `turnutils_uclient` |
| Between two allocations, promises 1 and 2 hold, and a call with no capacity gets 508 | `turn`, `turn_video` | held |
| TURN refuses bad credentials and private peers, and rate-limits its answers to strangers | `turn` | held |

### Running it

From the [runbook](../../docs/operate/runbook.md), [configuration](../../docs/operate/configuration.md) and [the lab](../../docs/test/lab.md).

| claim | story | verdict |
|---|---|---|
| SIGTERM ends a relay within 5 s, and harms no call | `one_at_a_time`, `changing_the_fleet` | held † |
| Nor does adding a relay or a site, or removing a relay | `changing_the_fleet` | held |
| Nor does rotating the issuer's key, the fleet secret or a relay's key | `rotating_keys` | held |
| The admin API takes only the present token | `rotating_keys` | held |
| A relay's token opens no other relay, and the metrics token only `/metrics` | `admin_tokens` | held |
| A bad file is rejected, and harms no call | `commands` | held |
| `trace` and `route` agree with what a party is told | `commands` | held |
| A lab that ends, even by `kill -9`, leaves no process behind | `commands` | held |
| A seed fixes a simulated run | `simulator` | held |
| Memory, descriptors and reservations stay level | `endure.py` | held for an hour at `d888579`: 862 faults and 4,658 calls, with none refused, no promise broken and a longest gap of 298 ms |

### The directory, records and lanes

From [the directory](../../docs/operate/directory.md), [deploying](../../docs/operate/deploy.md#4-add-a-host), [call records](../../docs/operate/records.md) and [lanes](../../docs/design/lanes.md).
These fleets are on loopback, with no delay or loss.

| claim | story | verdict |
|---|---|---|
| An unsigned, altered or older directory is refused, and harms no call | `commands` | held |
| A directory reaches a relay that was paused, or killed and restarted with its own, an old, a damaged or no copy | `publishing` | held |
| And all of them, when all are killed and only one keeps it | `publishing` | held |
| A relay that returns admits nobody who was denied meanwhile | `publishing` | held, also when no neighbour answers for over a second |
| A denied call's or user's media stops within 1 s, and the party is told `denied`; no other call is harmed | `denials` | held |
| No ticket resumes it, at the standby of a killed edge | `denials` | held |
| A denied user gets no new call, until the denial is undone | `denials` | held |
| A host joins with one command, or again in its old place, keeps its private key, and harms no call; without the token it can't | `joining` | held |
| A call's record outlives its edge, and the relay that logged it | `records` | held |
| It agrees with what the parties were told and heard, and is logged and counted once | `records` | held, for usable calls |
| Relays of 1 to 8 lanes work together, through each one's failure | `mixed_lanes` | held |
| Changing a relay's lanes harms no call | `mixed_lanes` | held |

With a `meshline deny` that named somebody else, `publishing` and `denials` failed in every check of a denial.
