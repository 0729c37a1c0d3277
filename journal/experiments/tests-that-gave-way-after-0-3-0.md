# Tests that gave way after 0.3.0

A tester who had written none of them read these changes, between `bf85ed7c` and `6b05cf7c`. The verdicts are model-labelled.
Only the room's case was run. The other figures are worked out from the code, or come from the entries that are linked.

## A room's mail for a phone

| test | what gave way | verdict |
|---|---|---|
| `collecting/rooms.mjs phone` (`42605da2`) | It asked for an acknowledgement and for the message. It now fails only if the first came without the second | **As strict for the promise:** the first bug would still show, and its control and the other cases are unchanged. **Looser** in that it passes with nothing acknowledged, as it did in the run. It swallows any error of the sending, and does not check that the sender is told. A story in `rooms.test.mjs` checks that, in virtual time |

## The simulator's worlds, after [the new slack](../decisions/admission/slack-by-default.md)

Both keep their calls, faults, seeds and bars. **Neither now tests the default policy, which fails both,** and no expected failure records that.

| test | what gave way | verdict |
|---|---|---|
| `at_twice_the_work…` (`f15bf37d`) | WebRTC runs with `most_busy` 1.073 | **The same load:** it admits to 73.6% busy, as before. The library's half keeps the default, and its limit falls only from 62.4 to 62.0%. But a default relay keeps 30 to 36% of its WebRTC calls, against a bar of 35%, and nothing bounds that now |
| `one_big_edge_dies_unnoticed…` (`042a0099`) | `most_busy` is 0.96 | **Looser.** It admits as before, to 66.0% and not 65.7%. But `most_busy` also bounds the callers that a lane takes in a failure, which is this test's subject: that goes from 90 to 96% of its time. With the default 6 calls are refused |
| `a_full_relay_is_clean_a_second_after…` | nothing in its text | Its relay of WebRTC calls is now 62% busy and not 74%, so its faults are easier. That is the relay as it ships |

## The tests of `load/processor.rs` (`f15bf37d`)

| test | verdict |
|---|---|
| the limits that went from 74 to 62 | **As exact.** But the higher floor hides any error in a share below 0.41, where it hid those below 0.2. That affects the site of 8, the inherited share of 0.2 and the 20 guests |
| `neither_one_quick_second…` | The upper bound is as strict: 0.796 must be under 0.8, where 0.67 had to be under 0.7. **`needed(&[1.0; 4]) > 1.0` now tests nothing:** the lane needs 1.02 with no burst at all, where it needed 0.86. A bound of 1.2 would be as strict |
| `a_full_lane_stays_full…` | The upper bound is as strict. **The lower is looser:** over 0.9 now holds if the reading of 0.75 sinks to 0.62, where it could sink only to 0.74. A bound of 1.07 would be as strict |
| `a_lone_relay_keeps_more_time…` | **As exact, in another world.** It adds 20 guests, since `FOR_GUESTS` (0.4) is now below the floor, and has no effect alone |

## The stories of floating addresses

[Another tester](the-fixes-to-floating-addresses-and-the-election-under-faults.md#the-tests-that-the-fixes-changed) read these too. This reading differs only in the third row.

| test | what gave way | verdict |
|---|---|---|
| `the_heir_takes_over_from_a_holder_that_fails…` | a gap of 125 ms, from 120 | **Looser.** It is the cost of waiting out a stall of 50 ms, which a new story checks |
| `a_takeover_loses_only…` | 80 packets in 20 crashes, from 60 | **Looser,** by a third, for the same reason |
| `a_holder_that_has_stalled_carries_on…` | the heir dies after 80 to 280 ms, and no longer after 60 | **Slightly looser.** The bar is the same, but it no longer asks for a takeover within 60 ms, and a death at that time is not tried |
| `an_heir_that_sheds_calls…` | its pause lasts 125 ms, from 100 | **As strict.** The pause is only its set-up |
| `LONGEST_REPORT` | 200 bytes, from 150 | **Slightly looser:** `RecordLoss` spares datagrams of records between those sizes |
| `an_address_moves_to_a_far_line…` (`aec588c6`) | six seeds with random delays became five fixed delays | **Stricter for its rule.** It is new since 0.3.0, and the random histories still draw delays |
| the judge, and the random histories | three more checks, and a run with policed probes | **As strict or stricter.** The earlier seeds draw the same faults. The world has gained a direct way between relays, which a router's failure does not cut |

## What was done about it

The two bounds in `load/processor.rs` are now 1.2 and 1.07. Both simulated worlds also run with the default policy.
That of big edges passes, with a few calls refused. The other is [expected to fail](../bugs/admission/bug-an-overloaded-lane-answers-new-calls.md). The room's case and the stories of floating addresses are still looser.

## The work on speed, overload and records

Another tester, who had written none of them, read the changes to existing tests, judges and rigs from `f3b14ee3` to `fcc1f1b5`. The lab's new parts for separate hosts were not read. The verdicts are model-labelled, and come from reading.
No test that passed now tolerates a failure of the product.

| test or rig | what changed | verdict |
|---|---|---|
| `at_twice_the_work…` | It has the default policy again, and its expected failure is gone | **Stricter.** The file is as at `bf85ed7c`, with one more test |
| when a run of `bench big` is invalid | Idle cores, the host's stalls and stolen time no longer count. Late links do | **Stricter:** a slow host or a late edge now counts against the relays. The bars are the same, and a refused call is still a miss |
| the threads of `bench big` | Lanes have cores of their own, an edge's run has 12 threads for 8, and the rig keeps freed memory | **The same load on a kinder machine.** Its figures can't be compared with those of the earlier rig |
| the lab's timing wheel | An overdue datagram keeps its own time, in place of a special count | **As strict.** It excuses only what the lab has held up. The failure behind it was never repeated |
| the judge's reroutes | They have times, and a new figure | **As strict.** The two earlier figures are counted as before |
| `what_came_for_a_party_while_it_was_down…` | It asks for each party's blame, and not the call's, which follows from them | **Stricter.** One of its six rows now expects a blame where it expected none: A hears nothing for 8 s, so the old answer was wrong |
| `the_beat_slows…` | It has the new rule's values | **As exact** |
| `a_cut_with_a_hook_of_seconds…` | It shares its body with a new test | **The same** seeds, draws and bar. The new expected failure is of a fault that was not tried before |
| `it_agrees_with_a_set…` | Half of its 200 seeds use the digest for SRTP | **As strict,** with 100 seeds for each digest. In that half the packets differ in their last byte too, as real ones do by their tags |
| `collecting/histories.mjs` | A message counts as delivered if a tab's handler has noted it in storage, even if the tab closed before it told the script | **As strict for loss. Slightly looser otherwise:** such a message escapes the checks of order, repeats and sender. The last line counts them, and six runs had none |
| `at_peak.py slow_core` | It is still open, and is tried six times | **Stricter:** the bug counts as shown if any try fails |
| the 13 cases whose marks were removed | Their scripts are unchanged | **As strict,** but each now runs once. `second-kill` had up to eight tries to show its bug, so one pass proves little. `idle-loss` passes because an idle link's loss is now unknown, and not because it is found |
| `undone_removal_stays_revoked.py` | It has a second case | **The same.** The first is still open |
| the model of WebRTC, the trunk's rig, and the stories of sidecars, TURN's gate and revocation | new steps that are off by default, a new signature, and shared set-ups | **The same** |
| `moved-calls-give-way.toml` | An expected failure tries seeds 98 to 700 | **The same** for its passing test, whose seeds and bar are unchanged |
| `at_peak.py young_calls` and `tcp_overload` | The first compares medians, with a margin of 12 ms, and the second is tried six times | Both are new and open, so no passing test gave way |
