# Are the tests that changed after `6a4c57e6` as strict?

A tester who had written none of the changes read them all. Most turn a pinned world into [a test of a rate](../decisions/testing/judging-a-change-by-rates.md), or an expected failure into [a test of a limit](../decisions/testing/twelve-limits.md).
Where one looked looser, the bug that it was written for was put back, by a switch in a trial build. All runs are simulated, and the verdicts are model-labelled.

## Tightened

| test | its bug, put back | would the rate catch it? | what was added |
|---|---|---|---|
| `a_dark_sites_callers_leave_no_gap_…` | no queue for guests: 2 runs of 8 are good, and 5 with it | not always | The same world with 55% of a core, and not 60. Without the queue at most 2% of the relay's own calls are usable, in 8 runs of 8. With it over 80% are, in 31 of 32 |
| `new_calls_move_to_the_sibling_…` | the preference is forgotten: 4 seeds of 21 fail, and 1 with it | only just, at a limit of 3 | A world of eight video calls that counts the moves: 3 to 7 on each of ten seeds, and none with the bug |
| `media_flows_again_when_a_busy_sites_only_relay_…` | chance confirms a cut, and callers stay: 0 of 10 nudges fail | no, but one seed seldom did either | `a_lucky_moment_does_not_confirm_a_cut` (trunk). No other story in `congestion.rs` fails with that bug |
| `the_last_small_relay_of_a_site_cuts_none_…` | both fixes out: 11 seeds of 41 cut a call. Only the second: 1 | the first, but not the second | A bound on the callers that leave: 1 in all with the fixes, and over 300 without the second |
| three worlds that break a promise in 24 to 75% of their runs | | only if nearly every run failed | In 20 to 34 nudges each failed for the same call. Now no other call may fail, in any run. `drained-to-nowhere` allows 6 of 9, and not 9 of 11 |
| `video_mostly_flows_behind_that_gate` | | the same | Each run keeps audio's gap under 1 s, and video's under 1.4 s |
| `a_duplicate_request_…` and `an_ask_that_was_overtaken_…`, which became rates too | the ledgers still hold in every run | no: both tests pass | A test of `has_granted`, as `is_overtaken` had. Nothing shows that the leader asks either |
| a stream that comes 200 ms after a party has left | | its expected failure was deleted | A plain test of that limit: it passes for the party's own after 200 ms, and not after 800 |
| marks, in the caller's histories | | An outage of one party excused both, for a whole step. Loss of 25%, which a third of the histories have, excused any number | Only that party's marks are excused, by their times. Heavy loss excuses three for each run. With none, five histories failed, each by one mark |

**What failed.** More loss does not force the third bug: at 66%, 10 runs of 60 break promise 1 with the fixes, and 15 of 36 without them.
And `late-on-a-long-backup` can't name its calls: two failed in 26 nudges, but after unrelated changes two others did, with the same gap of just over a second.

## As strict

- **The judge** only lost an excuse: a dark site. The one test that puts it back, in `clock_offset.rs`, counts what it did before.
- **The other rates** keep their worlds and thresholds. They were read, and their bugs were not put back.
- **No test that passed is now only expected to fail.** `young-in-an-outage` joined the list because of the judge, and already had an expected failure.
- **Both new expected failures are bugs of `6a4c57e6` too.** Its program has the gap of 1,380 ms in `dark-site-far-from-the-next`, and spares the slowed neighbour in 2 runs of 6.

## Still looser

| what | why it stays |
|---|---|
| Any rate, for a bug that spoils under a third of the runs | one seed caught that only by chance, and more runs cost too much |
| `ledgers_hold_while_callers_are_moved_…`: 3 of 201, and not 0 | it guards no fix. Its bug is open, and shows on one seed in 300 |
| A caller's leaving a lossy edge before its trunk's verdict | no test of that world tells it from luck: 5 of 12 runs fail without it at 66% loss, and 3 with it |
| `late-on-a-long-backup`: 7 of 9 | it fails a third of its runs, for an open bug, and for various calls |
| Marks while the mailbox is down | they are now meant. A party that has never restarted can get them |
| Tests beside programs of `61ee3f41` | deleted, since upgrades now go through 0.2.0 |
| Two deleted expected failures: a relay that loses a third, and a replaced tab's hang-up in a file that went back | nothing shows those cases now. Only their neighbours are tested |

## Two second readings

**A page's twelfth gap is true.** A tester's script counted 11 gaps beside 12 events. It began its list of packets just as it cut the network for the first time, so that list starts after the first gap.
`findings/pages/gaps.mjs` starts one packet earlier. This was read, and not run.

**[The stores' five limits](../../docs/operate/mailbox.md#what-no-cell-can-promise),** by the same question as the twelve: could the node that errs be told something that separates the two histories?

| limit | verdict |
|---|---|
| Mail on two lost disks | stands |
| A torn copy of a running store | stands, for etcd's files. No test can show its sentence |
| Such a copy under 0.2.0 | stands. It is a case of the last |
| A second founding | stands only if the directory goes back too. Otherwise the first epoch could be written there, and `publish` already learns that the cell has served. That is not built |
| A proxy's thief | stands while that proxy is listed. Once it is removed, the stores could refuse its certificate. That is not built. The sentence had also lost two cases in which nobody is told, and has them again |

## From `a9bb70db` on: floating addresses, moves between sites and packed mail

Another tester, who wrote none of these changes, read each change to an existing test, model, scenario or judge. They were read, and no bug was put back.
**One run that passed now fails, and its test excuses it:** the first row. No other test that passed is expected to fail, and no judge or pinned world was changed. Two expected failures became plain tests.

| test | the change | verdict |
|---|---|---|
| `far_apart_degrades_no_call_on_its_own_seed` | its one run broke promise 4 after a change of timing. It now plays 12 nudges, and in 3 of them a call that began at the crash may be slowed | **Looser for that bug,** and stricter for any other. If the bug spoils 3, 8 or 16% of all runs, one run fails that often, and this test 0.03, 1.2 or 11% of the time. A limit of 1 in 12 would be as strict. The bug showed in 2 of 64 nudges before and in 5 after, which neither shows a regression nor rules one out |
| `an_audit_that_fails_does_not_evict_a_sound_copy` | also passes if the damaged store gives way first, and the other then finds all three alike | As strict: it still waits for the sound store's own comparison, and fails if that store is replaced. Some runs no longer reach the verdict `this copy stays` |
| the dashboard's record of a killed edge | takes either "It has hung up" or the record, and asks the API for the stage `hung-up` | **A little looser:** no test now needs the panel's words for a call that has hung up. A page's record comes too soon for them. The record's checks are the same |
| `counted`, in the relay's `records.rs` | leaves out provisional stretches | As strict. Edges count by the same rule, and a leg that is counted twice still shows |
| `the_record_shows_the_gap_of_a_party_whose_site_went_dark` | the other sites are 50 ms farther from the parties | As strict. It needs a gap that is heard, and its assertions are the same. `a_dark_sites_parties_are_heard_again_in_under_200_ms` has the near case |
| the watchdog's test, and the story `stuck_threads` | no longer stop the thread `turn` | As strict, since the lanes now do that thread's work. The story had been overlooked, and crashed until it was changed |
| `a_young_browser_leaves_a_dark_site_within_a_second`, and `young-in-an-outage` | no longer expected to fail | Stricter |
| `turn_calls_with_a_server_at_another_site_seldom_overbook_a_ledger` | was an expected failure that asked for no overbooked run in 12. Now it allows 3 | It guards more than before, when 10 of 12 failed. But one run still failed. It has since been restored to none in 12, as `…_overbook_no_ledger` |
| `known_issue_whole_frames_cross_a_link_with_a_policer` | tries 200 seeds, and not 24 | The same bug, which needs more seeds to show. It guards nothing either way |
| the stores in both clients' histories | drop collected mail at once | Stricter. The library's model does not drop while it is in doubt, though a cell's sweep does. It never dropped in the histories before |
| `a_denied_user_may_replace_…` | expects `Void`, and not `Barred` | As strict: both refuse the write. A new story shows what the party is told |
| the benchmark's `an_answer_that_lacks_an_acknowledged_write_is_wrong` | a new shape of call | Stricter: the same assertions, for 20 calls |
| the model of a TURN client | its checks have their candidate's priority | Nearer to a real client. No limit changed with it |
| `big-relay.toml` | its cell is in one site | **An easier world for messages,** which had crossed a link of 900 ms. Their figures can't be compared with earlier ones. Media's paths are the same |
| `backends.rs` | the example minters must also give floating addresses | Stricter |
| `pairs.mjs`, which is new | starts the only mailbox again before it waits for an acknowledgement | The manual promises none while that is down. Its short form holds gaps only to 10 s, and its one `todo` has never passed |
| `chores.rs`, `queues.rs`, `frame.rs`, `addresses.rs`, `xdp.rs`, `party_state.rs`, `confirming.rs`, `mixed.rs`, `calling.mjs`, `tests/stacks` | follow new types, move, or gain steps | As strict |
