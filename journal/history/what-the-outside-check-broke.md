# What the check from outside still breaks, beyond the other known issues

These are runs up to `61ee3f41`. Their wrong answers are mended, and the last whole run had no late packet by TURN on TCP in 3.1 million.

This page is about the runs until `61ee3f41`. [Since then](../experiments/the-outside-check-after-the-redesigns.md) `all_goes_back` and `mixed_libraries` hold, and so do the stories of slow messages, whose parties now ask for a window.

Each was seen on real processes, by a story of [the check](../../tests/outside/README.md#the-verdicts), which keeps its claim and fails. Two whole runs were on overloaded cores, at `d2e2235` (seed 777840) and `d330fef` (seed 699849).
Four *quiet* ones had time to spare: at `a55d299` (seeds 994021 and 395183), `ecd3d45` (854298) and `46dccfb` (703525).
The last three, at `6e28a7f` (251854 and 449363) and `2ff90d6` (5744), were in between: their cores were 60% to 70% busy.
At `2ff90d6` no message was repeated, changed or out of order. The only acknowledged ones that did not come were the three of `all_goes_back`.
At `2cbbbe1` (107416), with cores 65% busy, that was so again.
The stories are not part of `scripts/test`, and **only those that name one have a test there that is expected to fail**, besides [a likeness of `full_links`](../bugs/congestion/bug-full-links-on-late-hosts.md).

| promise | how it showed | cause | story |
|---|---|---|---|
| P6, P44, P104: a full fleet carries its calls through a fault | Ten video calls fill their links, and the site's leader crashes as callers surge. Over a second later, packets still took 300 ms, and some calls then lost 9% of their video or more. Two runs of two at `d330fef`; none of two at `d2e2235`, and not in one at `f16f47d`, after changes to admission, in any quiet run, or in the last three. In one of those, two calls had a gap of 200 ms as the checker stalled | not traced. Between those commits lie only changes to [how a narrow link is braked](../bugs/congestion/bug-deep-queue.md) and when a queue is blamed. But [in the simulator](../bugs/congestion/bug-full-links-on-late-hosts.md) it is older than those | `full_links` |
| P5, P25, P55: messages are delivered, and a call ends | Parties with state files say 15 messages a second, and 5 to 9 are delivered. 75 s after the hang-up the call had not ended, and up to 48 acknowledged messages still waited. 2,000 small messages took two minutes from London to Paris, and longer in one of the last runs, where 800 went through the mailbox. None was repeated or out of order | It is the price of [one message for each round trip](../bugs/call-control/bug-two-receivers-were-handed-the-same-messages.md). A window of *n* lets *n* come again, since a crash leaves no trace of which were handed over. Test: `known_issue_a_receiver_falls_behind_…` in the caller's stories | `stores`, `parties`, `mayhem`, `slow_readers` |
| P5, P25: the same, at two messages a second | With a cell on three continents, the messages that were stored during 30 s of faults came at 0.4 to 0.8 a second, long after the last. In three quiet runs of four some call had not ended 75 s after its hang-up. On seed 395183 five of twelve had not, and up to 40 acknowledged messages still waited | Each takes a write of the record. [Slow writes went to ever farther proxies](../bugs/call-control/bug-slow-writes-went-to-ever-farther-proxies.md), and [a backlog fed itself](../bugs/call-control/bug-a-backlog-fed-itself.md). With both fixes that seed still failed in one run of two. After a third, the story held in the last three runs, on other seeds | `late_or_twice` |
| P56: a call goes on after its state's disk was full | It goes on, but in 16 calls of 16 on busy cores its backlog took longer than the 5 s that the story allows. Nothing was lost | The party says ten messages a second, and [a burst takes a write for each](../bugs/call-control/bug-repeats-around-a-hang-up.md), which gave eight. Test: `known_issue_a_receiver_stays_behind_…` in the caller's stories | `state_files` |
| P60: control goes on while the store is down | Messages are delivered, but not acknowledged until it returns. Every run | It is the price of [the check](../bugs/call-control/bug-two-replaced-incarnations-talk-on.md), without which messages came out of order. The parties can't tell an outage from a partition with a replacement beyond it. Test: `known_issue_a_message_that_is_delivered_while_…` in the caller's stories | `stores_out_of_reach` |
| P60: the same | A burst from a party with a state file is not delivered either until the store returns | It is the price of [recording each receipt of a burst](../bugs/call-control/bug-repeats-around-a-hang-up.md), without which messages came again. Test: `known_issue_a_burst_…` in the caller's stories | `stores_out_of_reach` |
| P61: a healthy call costs the store no write | Each party writes its record as it joins and as it leaves. Every run | It is the price of [acknowledging nothing after a hang-up](../bugs/call-control/bug-acknowledged-after-a-hang-up.md), which was the worse bug. Only the mailbox can tell a later incarnation of a takeover or a goodbye. Test: `known_issue_a_healthy_call_writes_…` in the caller's stories | `details` |
| P49: only the excess leaves a congested link | Where 32 calls of 40 fit, 27 stayed, at `84367a9`, `9ddcb85` and `d2e2235`. The story asks for 28, and passed at `d330fef` and in three earlier runs. In the quiet runs 26, 31, 31 and 26 stayed, and at `6e28a7f` 28 and 27. It passed at `2ff90d6` | [Calls are shed in bands, and with slack](../bugs/congestion/bug-more-than-the-excess-leaves.md). `known_issue_only_the_excess_leaves_a_congested_link` shows it | `way_round` |
| P11, P50: a starved relay refuses new calls | At `6e28a7f` on seed 251854, a relay said that it was full, admitted a call 2.7 s later, and was full again and dropped video a second after that. The story held in three more runs on that seed, and in the six other whole runs from `a55d299` on | The first spell was taken for a congested link, so the relay's own hold-down of 2 s never began. Its senders were at the minimum rate for 1.2 s, and it judges its load by the least of its recent samples. That is from the logs and the code. It is [partly mended](../bugs/admission/bug-admitted-between-two-overloads.md) | `starved` |
| P1, P15: a path of 370 ms carries media | At `2ff90d6` it carried 64%, and was a trickle for 2.4 s. At `6e28a7f` it once carried 91%. Three more runs on each seed gave 99% or more | The story's 370 ms is the quickest packet's, and most take 3 ms more. Both last miles count for 20 ms, and `connect` [drops at 396 ms](../bugs/packet-age/bug-silent-on-a-path-just-in-time.md), so 3 ms are left. On a busy machine twelve calls got 40% to 86% at 370 ms, under 8% at 373 and nothing at 375. `quality` hid most of that loss, which the new story `told_of_lateness` looks for | `only_just` |
| P3, P15: no packet after 400 ms | At `2ff90d6`, one packet came through a lying relay after 1.5 s | The liar sends each packet four times, which is over its rate, and about 30% never come. So a late copy can be the first. This was #580 of about 600, so it seems that the lying had ended and [no later one overtook it](../bugs/security/bug-a-stolen-relay-hides-a-packets-age.md). At `6d78640` one in mid-stream took 429 ms; the packet that overtakes may itself have 100 ms hidden | `hostile_party` |
| P1, P6, P103: media within 1 s | Gaps of 1 to 5 s, in both runs of the first story and one of the second | Overload: the checker's six cores were about 95% busy, and it stalled for 0.3 to 1.5 s in each gap. Each story held when run alone on the same seed, the first at `d2e2235`, and in every quiet run | `one_at_a_time`, `full_relays` |
| P11, P94: a fleet starts all at once | It had not in 30 s, at `d330fef`. It did in every quiet run | Its cores were full, since `endure.py` shared them. See [a relay that falls behind](../decisions/admission/a-relay-that-falls-behind.md) | `link_state_storm` |
| P32: a restarted party is heard within 1 s | 1.1 s, once in 2,073 restarts and pauses at `d2e2235`, and never in a quiet run. At `2cbbbe1`, 1.1 s once more, until the party was killed again | not traced. The checker stalled for 260 ms of the first, and 29 ms of the second. It did not show in 853 more restarts of that kind. A restart [waits for the disk](../bugs/call-control/bug-a-restart-waits-for-the-disk.md), which may be the cause | `slow_readers`, `cut_lines` |
| P69: a full store says so | At `2cbbbe1`, no sender had an error 9 s after all three file systems were filled. Nothing was lost | etcd exited on each store in spite of its reserve, and [the cell waited for all three](../bugs/mailbox/bug-a-cell-waits-for-all-three.md) for 12 s, until there was space. It is [mended](../bugs/mailbox/bug-a-filler-took-the-reserve-too.md) | `etcd_on_full_disks` |
| P51: messages are acknowledged | At `2cbbbe1`, a party with its latest state could send nothing more | [The other party had lost its own](../bugs/call-control/bug-both-parties-lose-their-receipts.md) | `histories` |
| P59, P73: an expired token is refused | At `2cbbbe1`, one was admitted 1.8 s after its `exp` | A relay dropped the fraction of a second when it read the clock, and a token was good through the second of its `exp` | `not_let_in` |

The 4% of audio that `real_queues` lost at `13d065a` did not show in any of these runs. Nor did the gaps in `stores`, `another_history`, `damaged_disks`, `edge_gone` and `turn_backlog`, or the loss at a [reused address](../bugs/webrtc/bug-reused-address.md).

Since messages come one at a time, the long lines of `slow_readers` wait behind its short ones, and in one run no kill cut a line short. The new story `cut_lines` has only those, and cuts about 40.

Two runs in part, at `9b6ce62` (seed 356314) and `0b31c7a` (seed 279858), lost their logs.

## The runs at `4d73c35` and `a5fed30`

At `4d73c35` (seed 177062) 14 stories of 135 failed, and at `a5fed30` (131837) 13 did. None was skipped.
In each, some three million packets came, and none twice, changed, from another call or after 400 ms. No message came out of order.
The numbers are failed claims.

| story | promises | `4d73c35` | `a5fed30` | what happened |
|---|---|---|---|---|
| `all_goes_back` | P54, P119 | 1 | 1 | [a restore that is not noticed](../bugs/mailbox/bug-mail-on-disks-that-are-gone.md): `settled`, without three acknowledged messages |
| `mixed_libraries` | P5, P95 | 4 | 1 | [two versions](../bugs/call-control/bug-parties-of-two-versions.md): three acknowledged messages were not delivered, and the receiver ended unsettled. At `a5fed30` that was only a former receiver that came later |
| `histories` | P5, P7 | 1 | | a receiver that restarted without state [got its last message again](../bugs/call-control/bug-one-message-comes-again.md) |
| `stores` | P25 | 12 | 12 | parties had not ended 40 s after the hang-up, and some not after 75 s |
| `mayhem` | P25 | 16 | 14 | the same; after 75 s only at `a5fed30` |
| `parties` | P25 | 8 | 8 | the same |
| `stuck_and_orphaned` | P25 | 4 | 6 | the same, but all had ended after 75 s |
| `late_or_twice` | P25; P5 | 11 | 1 | the same. At `4d73c35` one receiver was still being handed a message every 1.4 to 2.3 s when the story ended it, and had 101 of 107 that were acknowledged |
| `slow_readers` | P55; P25 | 1 | 3 | 2,016 messages took too long. At `a5fed30` 1,447 had come when the story ended it, and every acknowledged one was among them |
| `stores_out_of_reach` | P60 | 2 | 2 | as above |
| `details` | P61 | 1 | 1 | as above |
| `only_just` | P1, P15 | 4 | 3 | a path of 385 ms carried nothing. At `4d73c35` one of 370 ms carried 92% |
| `own_turn_server` | P1, P13 | 2 | 2 | [a TURN call dies with its server](../bugs/turn/bug-turn-call-dies-with-its-server.md) |
| `way_round` | P49 | | 1 | 27 calls of 40 stayed |
| `starved` | P1, P50 | 4 | | **not traced.** A starved relay delivered 87% of audio and 46% of video, and three calls of 16 had no audio for 1.0 to 1.06 s. Alone on that seed, the story held once with that program and twice with that of `2cbbbe1` |

**Calls with a backlog end later than they did.** On seed 177062 the program of `2cbbbe1` also failed `mayhem`, `parties`, `late_or_twice` and `stuck_and_orphaned`, but with 18 failed claims against 39, and all of its parties had ended after 75 s.
That is one run of each, under different loads. The likely cause is [the write for each message of a burst](../bugs/call-control/bug-repeats-around-a-hang-up.md); no commit was tried alone.
The time of each write has since been [traced, and a part of it mended](../bugs/call-control/bug-a-fetch-between-every-two-writes.md).

`state_files`, `not_let_in`, `told_of_lateness` and `etcd_on_full_disks` held in both runs. So did the six stories whose failures at `281af36` were not traced.

At `bfdc235` (660341), 22 stories were run, most of them about messages. `mixed_libraries` failed as at `a5fed30`.
In `stopped_while_writing` one call of twelve lost 12 video packets within 60 ms, after its receiver's last pause and with no other fault (P103). That was **not traced**, and the story had held in both whole runs.

## The run at `8b2e0c2`

On seed 509704, 17 stories of 135 failed, and none was skipped. Of 3,057,010 packets none came twice, changed or from another call, and one came late. No message came out of order.

| story | promises | failed claims | what happened |
|---|---|---|---|
| `all_goes_back` | P54, P119 | 1 | as above: `settled`, without three acknowledged messages |
| `mixed_libraries` | P5, P95 | 1 | as at `a5fed30`: three acknowledged messages did not reach a former library, which ended unsettled |
| `histories` | P5, P7 | 1 | a receiver that went back to an old state [got its last message again](../bugs/call-control/bug-one-message-comes-again.md), with the same identifier |
| `hostile_party` | P3, P15 | 1 | one packet came through [the lying relay](../bugs/security/bug-a-stolen-relay-hides-a-packets-age.md) after 762 ms, at the end of its stream |
| `stores`, `mayhem`, `parties`, `late_or_twice` | P25 | 12, 16, 8, 8 | parties had not ended 40 s after the hang-up, and 26 of those 44 not after 75 s. Every acknowledged message was delivered |
| `slow_readers` | P55, P25 | 3 | 2,016 messages all came, but took too long |
| `cut_lines`, `damaged_disks` | P32, P103 | 4, 1 | **new:** three restarted parties were not heard for 1.3 to 1.5 s, probably because [a restart waits for the disk](../bugs/call-control/bug-a-restart-waits-for-the-disk.md) |
| `deep_queues` | P1, P10, P47 | 9 | [a link narrowed](../bugs/congestion/bug-deep-queue.md): four calls did not flow for up to 1.4 s behind a queue of 2 s, and one's video stopped for 1.07 s behind one of 500 ms |
| `full_links` | P6, P42 | 6 | six calls had a gap of 200 to 217 ms at one moment. The checker itself stalled for about 160 ms of it |
| `only_just` | P1, P15 | 3 | a path of 385 ms carried nothing |
| `own_turn_server` | P1, P13 | 2 | as above |
| `stores_out_of_reach`, `details` | P60; P61 | 2, 1 | as above |

`starved`, `stopped_while_writing`, `stuck_and_orphaned` and `way_round` held.
So did `endure.py` for 30 minutes (seed 726684): 431 faults, 2,288 calls with none refused, 3,859,133 packets and 114,649 messages. The four relays that never restarted grew by 110 to 332 KiB.

**What makes the endings slow.** In the first three stories, parties say 15 messages a second, and the backlog drains at a steady pace, with no pause, long after the last fault. The cell is in Europe.

| parties | round trip, ms | median time for each message, ms |
|---|---|---|
| London to Paris, from a sender without state (`slow_readers`) | 49 | 53 |
| both in Europe, with state | 40 to 62 | 122 to 141; in two streams of `mayhem`, under 100 |
| both in New York, with state | 41 | 193 to 200 |
| one on each side, with state | 117 to 142 | 116 to 209 |

That fits a round trip and then [a write](../bugs/call-control/bug-repeats-around-a-hang-up.md), one after the other, for most streams. A write then takes about 85 ms from Europe, and 155 ms from New York.
No faster write can keep up with 15 a second across the ocean, while one message takes one round trip.

## The runs at `7e7cf48` and `7e13c72`

At `7e7cf48` (seed 173707) 15 stories of 136 failed, and at `7e13c72` (319612) 18 did. None was skipped.
In each, nearly three million packets came, and none twice, changed or from another call. One came late in the first run, and two in the second. No message came twice or out of order.
The numbers are failed claims.

| story | promises | `7e7cf48` | `7e13c72` | what happened |
|---|---|---|---|---|
| `all_goes_back` | P54, P119 | 1 | 1 | as above: `settled`, without three acknowledged messages |
| `mixed_libraries` | P5, P95 | 1 | 1 | as above: three acknowledged messages did not reach a former library, which ended unsettled |
| `hostile_party` | P3, P15; P42, P76 | 1 | 3 | one packet came through [the lying relay](../bugs/security/bug-a-stolen-relay-hides-a-packets-age.md) after 403 ms, and one after 1.3 s. In the second run two other calls had a gap of 215 ms or less, as the checker stalled for 151 ms |
| `paused_edges` | P3, P16 | | 1 | **not traced.** One packet reached a TURN client on TCP after 418 ms, 0.2 s after its relay's pause. That relay was held up for another 72 ms just then. The packet may have been [held up after the edge](../bugs/packet-age/bug-held-up-after-the-last-edge.md), or dated by a later segment of the same read |
| `stores`, `mayhem`, `parties`, `late_or_twice` | P25 | 12, 16, 8, 2 | 12, 14, 6, 0 | as above: parties had not ended 40 s after the hang-up, and some not after 75 s. Every acknowledged message was delivered |
| `slow_readers` | P55, P25 | 3 | 3 | as above: its messages took too long |
| `state_files` | P56, P58 | | 2 | backlogs took too long. In one, 21 messages had 3 s and needed more. All came, in order |
| `damaged_disks`, `edge_gone` | P32, P103 | | 2, 1 | two restarted parties were not heard for 1.6 and 1.1 s, perhaps because [a restart waits for the disk](../bugs/call-control/bug-a-restart-waits-for-the-disk.md). The checker stalled for 379 ms of the second |
| `bad_last_miles` | P1, P39 | | 2 | **not traced.** Audio stopped for 1.13 s when [a downlink narrowed](../bugs/congestion/bug-a-last-mile-narrows.md) to 400 kbit/s behind a queue of 1 s. The checker stalled for 147 ms of it |
| `stock_one_at_a_time` | P1, P14, P86 | 1 | | **not traced.** A WebRTC call's video did not flow for 1.09 s on a congested link. The checker stalled for 533 ms of it |
| `roaming` | P103 | | 1 | **not traced.** A call lost 100 ms of video, between two faults, on full cores |
| `full_links` | P6, P42; P44, P104 | 3 | | two calls had a gap of 210 ms or less, as the checker stalled for 144 ms. One had 213 ms, 3 s after a cut had healed, which was **not traced** |
| `rotating_keys` | P90 | | 2 | two calls had a gap of 223 ms or less, as the checker stalled for 167 ms |
| `only_just` | P1, P15 | 4 | 4 | a path of 385 ms carried nothing. The one that is meant to take 370 ms carried 75% and 82%. In both runs it took 373 ms; in six runs alone it took 371 or less, and carried 99% or more |
| `own_turn_server` | P1, P13 | 2 | 2 | as above |
| `stores_out_of_reach`, `details` | P60; P61 | 2, 1 | 2, 1 | as above |
| `way_round` | P49 | 1 | | 27 calls of 40 stayed |

`paused_edges`, `bad_last_miles`, `roaming` and `state_files` were run again on the second seed with time to spare, to compare `7e13c72` with an earlier build. All held with both, which does not explain their failures.

At `7e7cf48` the lab also paused the busiest edge of 300 WebRTC calls for a second, 118 times. The run was valid. Of 20,281,654 packets 4.9% were lost, and none came late, twice or from another call.
The oldest took 280 ms, and the longest gap was 300 ms.

## Scenarios in the lab

These ran on six cores of the same busy machine. The runs at `d2e2235` shared them with `endure.py`, at a lower priority. Promises 2 and 3 held in every run.

| scenario | commit | promises 1 and 4 | bounds that it missed |
|---|---|---|---|
| `thin-fallback`, `narrow-uplink`, `shared-cable` | `d2e2235` | held, where exercised | none |
| `lossy-long-haul` | `d2e2235`; `feccb86` | held, where exercised | 603 refusals, and 3% of calls usable; then 178 refusals, and all usable |
| `changing-rates` | `d2e2235`; `d330fef`; `feccb86` | **the fourth broke** in the first two, and held in the last | 97%, 37% and 72% of calls were usable, and not 99% |
| `lossy-links` | `d2e2235`; `feccb86` | **the first broke** in both, with gaps of 1.1 s, and **the fourth** in the last | no call was usable; 6% and 10% were lost |
| `last-mile`, `steady` | `d2e2235` | invalid: the load generator fell behind | |

The relays logged hundreds of stalls in the failed runs that were examined, and `lossy-links` was no better at `84367a9`, in a run that was invalid.

At `a55d299` six were run again, one at a time on ten cores of their own, which were 16% to 59% busy. **Each was valid, kept every promise that it exercised, and met all of its bounds.** The other scenarios were not run then.

| scenario | usable calls | longest gap, ms |
|---|---|---|
| `lossy-links` | 98.2% | 213 |
| `changing-rates` | 100% | 138 |
| `lossy-long-haul` | 100% | 134 |
| `last-mile` | 96.7% | 365 |
| `steady` | 100% | 87 |
| `control-chaos` | 98.0% | 889 |

At `8b2e0c2`, `control-chaos` was run once in the lab, on nine cores that were 47% busy, and once in the simulator. Each kept all four promises and met all seven bounds.

| | usable calls | longest gap, ms | messages acknowledged | median time for that, ms (at most 300) |
|---|---|---|---|---|
| lab | 97.7% | 661 | 92,208, or 98.6% | 229 |
| simulator | 99.6% | 203 | 92,157, or 98.7% | 122 |

**A tester's own checker** judged 9,353 calls under 1,419 faults, of which 991 calls at `538d2a90`. With at most one bad disk no acknowledged message was lost, `delivered` and `settled` were true, and no packet came twice or from another call. These failures were not traced, and have no test:
- With single faults, 11 of 1,102 calls had no record and 12 had two. With overlapping faults, 70 of 574 had none. Two long gaps were called usable.
- Seven WebRTC packets came up to 477 ms old, and TURN over TCP twice delivered packets that were 3.7 s old.
- One WebRTC call was still silent 11 s after all relays were killed during a cut. One party hung up without being told of a denial.

## In short

- Messages come at one for each round trip. A party that says more falls behind, and its call can take minutes to end. With a state file each message of a burst takes a write instead, [100 ms or more](../bugs/call-control/bug-a-fetch-between-every-two-writes.md). From a cell on several continents, each stored message can take [a second or more](../bugs/call-control/bug-slow-writes-went-to-ever-farther-proxies.md).
- A backlog behind a reader that was stuck [drains at as little as half its former pace](../bugs/call-control/bug-a-backlog-drains-more-slowly.md).
- While a cell is down, messages are not acknowledged. A healthy call costs the store two writes for each party.
- In one run, a relay that was short of processor time dropped an eighth of the audio as well as video, and three calls had no audio for just over a second. That was not traced.
- Once, a receiver that had been paused again and again lost 60 ms of video after its last pause. That was not traced either.
- Nor were these, each seen once on busy cores: a packet reached a TURN client on TCP after 418 ms, just after its relay's pause; audio stopped for 1.13 s on a last mile that narrowed; WebRTC video stopped for 1.09 s on a congested link; and calls lost 100 to 220 ms of media with no fault.
- A few stock clients' packets came late, by seconds for TURN over TCP, and one party was not told of a denial. None of that was traced.
- On overloaded cores, media stopped for 1 to 5 s. With time to spare it did not.
