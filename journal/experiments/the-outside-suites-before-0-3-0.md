# The checks from outside, before 0.3.0

A tester asked whether a fleet of `6a4c57e6` upgrades with nothing lost, and whether [the stories](../../tests/outside/README.md) and
[the findings' cases](../../tests/outside/findings/README.md) still hold, 379 commits later. No loss was found, and one regression: [a party that dials again after a refusal](../bugs/webrtc/bug-a-webrtc-refusal-renewed-itself.md) more often lacks standbys.
The runs are of `da657ad9`, except in the last section. They had five cores of a machine that builds and simulations kept full.

**A mistake that cost much.** The first runs were started side by side, on the belief that cases mostly wait. But three idle etcds take about a third of a core, and a story took up to twice its planned time.
The five cores were overfull, so timings failed and had to be run again, and only part of the cases ran at all.

## The upgrade

The new story `there_and_back` upgrades three stores and nine relays, one at a time, and then takes them back. Calls by the library of both versions, pages of the release, ICE and TURN go on all along.
The release's two example backends and its minting service mint them. Each step leaves mail, a denied user, a denied call and a record.

| run | result |
|---|---|
| 1 | the story's own key for the minter was malformed |
| 2 | given up after one store, since the cores were overfull |
| 3 | the upgrade held. On the way back the checker's TURN client took a 438 for a refusal. Both versions send one if the first round trip was slow, and the client now repeats its request |
| 4 | all 19,123 acknowledged messages came once and in order. All denials stood, all files of records were whole, and four state files were resumed. No packet of 406,578 came twice or late |

In runs 3 and 4, 26 of 184 calls had a gap of 200 ms or a little more. In each that was printed, the checker itself had stalled for all but 20 to 41 ms. One restarted party took 2.0 s, of which the checker stalled for 1.7.
After going back, the release's `trace` gave two calls a length of 2 s where the new one had said 1 s. It subtracts dates in whole seconds, so the story now allows for that on the way back.

The release's own tests of its package passed unchanged against the new relays: all 45 of `calling.mjs`, `server.mjs`, `promise.test.mjs`, `calls.test.mjs` and `changes.mjs`. So did its example SFU.
Its `inbox.py` was not run, and has not changed.

## The stories

32 of 132 failed on the overfull cores, with seed 126570. None of 2,559,384 packets came twice, and no acknowledged message was lost.
Each was run again on the same seed with more room, except `one_at_a_time` and `stores`, which were left for the last run. The five stories of upgrades had not been in the first run. The four that were run held, and `there_and_back` stood in for `whole_upgrade`.

| stories | second run | with `6a4c57e6` | cause |
|---|---|---|---|
| `histories` | not run | fails too | [a message comes again](../bugs/call-control/bug-one-message-comes-again.md) after its receiver lost its state: five here, and two there |
| `only_just` | failed | fails too | [last miles count in full](../bugs/packet-age/bug-silent-on-a-path-just-in-time.md) |
| `own_turn_server` | not run | failed before | [an allocation can't move](../bugs/turn/bug-turn-call-dies-with-its-server.md) without a floating address |
| `stores_out_of_reach` | failed | fails too | Messages were acknowledged "while the store was down". The events show that the checker stopped the stores 0.6 to 1 s after it began to talk, so it now waits. In a third run only [the known wait of a burst](../bugs/call-control/bug-repeats-around-a-hang-up.md) was left |
| `way_round` | failed | fails 1 run of 4 | [more than the excess leaves](../bugs/congestion/bug-more-than-the-excess-leaves.md). 28 of 40 must stay. 27, 27, 30, 19 and 20 did, against 31, 30, 28 and 25 with the release. The checker stalled for up to 2 s in both. With more room, in the last run, the two were alike |
| `details` | failed | held | 17 and 18 reads, where 16 are allowed. Joining takes 2 to 5, by timing. In five more calls each, this version made 16 to 19, and the release 17 to 18 |
| `hostile_party` | failed otherwise | not run | One packet came after 1.3 s, through a relay of ours that lies about ages. It was among the stream's last, so probably no newer one had come to show its age. The promise needs honest relays |
| `damaged_disks` | held | not run | the checker: see below |
| `patience`, `blackouts`, `full_relays`, `tcp_floods`, `mixed_lanes`, `slow_and_jittery`, `lost_state`, `another_history`, `bad_last_miles`, `state_files`, `edge_gone`, `deep_queues`, `cut_lines`, `roaming`, `sabotage`, `joining`, `publisher_missed`, `replaced_unawares`, `limits_of_etcd`, `stuck_threads`, `no_backup`, `tokens` | held | not run | Gaps, slow starts and missed deadlines, on overfull cores. Most gaps coincide with the checker's stalls; for the rest, load is the likely cause. `lost_state` also repeated one message, to a party that ran twice with no state |

## Five failures that had never been traced

| | cause |
|---|---|
| `damaged_disks` | **The checker.** A store keeps a damaged disk in `aside` for some seconds after it has recovered. The story then found two files named `db`, and raised an error. It now spoils the one in use |
| `split_site.py split low both` | **A bug, and worse than it was described:** [callers go home to the relays that are cut off](../bugs/failover/bug-an-edge-and-its-standby-are-cut-off-together.md), and hear nothing for as long as the cut lasts. Both versions have it. The old case passes now only because its link has become a mesh |
| `twin.py twin` | **Too few cores.** On five, none of 32 calls failed with either version. On two shared ones 22 did, and 30 with the release |
| `full_relays` | Its three gaps of 201 to 214 ms came at one moment, in a stall of the checker of 121 to 127 ms. It held with more room. The earlier loss of 26% did not come again, and **remains untraced** |
| `strangers` | It held. The earlier loss of 3% did not come again, and **remains untraced** |

## The findings' cases

**Only 379 of 975 were tried:** the first 30, all that are marked as open, and the rest drawn at random. 348 passed, 18 showed their open bugs, 3 showed otherwise, and 4 did not run.
Six were skipped for lack of a program of 0.2.0 or earlier. These counts leave out the first try of `flapping_home.py`.

| case | what happened | cause |
|---|---|---|
| `redial.py full RETRY=1.0` | 3 to 5 calls of 8 died with their edge, in five runs of five. With `6a4c57e6` one did, in one run of four | **a regression, not traced or mended.** [Its bug](../bugs/webrtc/bug-a-webrtc-refusal-renewed-itself.md) was open already |
| `suspended_messages.py stall` | messages took up to 9.4 s | [a known issue](../bugs/call-control/bug-a-suspended-calls-messages-wait.md), which took 13 s before |
| `hash_stall.py rejoin` | five messages waited for up to 0.9 s | it was starved: its set-up took 344 s. Both versions passed afterwards |
| `starved_transit.py audio`, `after_a_loss.py clock` | did not run | they need more cores, and libfaketime |
| `flapping_home.py slow` | did not run | the tester's shell had a variable `OLD`, which the case reads. It passed without |

All 20 cases that were marked as open still show their bugs, two of them at a second try after a failed set-up. So no mark was removed.

## Installing, and the manual

`scripts/check-install` passed. On a fresh clone of `65e2eed8` the README's build took 31 core-minutes, and the demo ran.
Its three steps for two browsers were played with two Chromiums, three times. In the last the call was clean, and the kill of its edge cost 3 and 4 packets.
In the first two the call connected, but lost a quarter of its packets and moved again and again. The first shared its cores with seven cases. The second ran beside other work on a machine with a load of about 190, and **was not traced further.**

The commands of steps 1, 3 and 4 of [deploying](../../docs/operate/deploy.md), `relay --join`, `leave`, and [the move from coturn](../../docs/use/turn.md#from-coturn) worked as written, on five hosts in network namespaces.

## The last run

This was of `87a13d7f`, on eight cores, and had a quarter of an hour.

**`there_and_back` held in full,** on seed 910655. All 22,972 acknowledged messages came once and in order, and no packet of 483,116 came twice or late. The longest gap was 188 ms.

33 other stories ran, and 31 held in their latest run.

| stories | result |
|---|---|
| `histories` | failed: four messages came again, as above |
| `stuck_and_orphaned` | failed: seven restarted parties took 1.2 to 1.6 s to be heard, of which the checker stalled for 0.6 to 1 s. It had held at `da657ad9`, and was **not run again** |
| `one_at_a_time`, `real_queues`, `full_links` | failed while they shared five full cores, with stalls of the checker of up to 2.5 s. With half as much beside them, on the same seed (746798), they held |
| `way_round` | held three times: 34, 31 and 28 calls stayed, against 29, 31 and 32 with `6a4c57e6` in turn |
| `stores`, `mayhem`, `full_relays`, `strangers`, `damaged_disks`, `only_link`, `publishing`, `stopped_while_writing`, `full_fleet_restarts`, `leaders_cut_off`, `turn`, `turn_video`, `turn_drain`, `turn_burst`, `stock_failures`, `stale_standby`, `paused_edges`, `replayed_check`, `address_reused`, `denials`, `denied_webrtc_user`, `power_cuts`, `silent_rot`, `lost_disks`, `restored`, `records`, `blame` | held |

The README's two browsers were in a call within 16 s, and lost 3 packets each at the kill. This program passed the trials of `scripts/check-install`, but the package was not built again.
