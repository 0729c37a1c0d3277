# The outside check after the redesigns

[The check](../../tests/outside/README.md) had not been run since overload, forwarding, membership, records and the mailbox were redesigned. Before them, 14 to 18 stories of 136 failed.

| run | code | seed | cores | stories of 137 that failed |
|---|---|---|---|---|
| first | `2cf4a198` | 973816 | seven, 90% busy; stalls of up to 2.2 s | 28, and `c_library` was skipped |
| second | `f9e5c233` with one fix, and the stories changed as below | 524042 | four, 83% busy; stalls of up to 1.6 s | [6](../../tests/outside/README.md#the-verdicts) |

**Most of that fall is the checker's, and not the product's.** One failure was a new bug. `all_goes_back` and `mixed_libraries`, which used to fail every time, held in both runs.

## The first run's failures

| stories | cause | what was done |
|---|---|---|
| `redb_on_a_full_disk` | [a file on a full disk handed out no mail](../bugs/mailbox/bug-a-full-file-handed-out-no-mail.md) | mended |
| `stores`, `parties`, `mayhem`, `another_history`, `slow_readers`, `stuck_and_orphaned`, `state_files` | parties say more than one message in a round trip, so backlogs outlasted the limits. In `stores` the checker gave up on two receivers, with 69 acknowledged messages still to come | the parties ask for a window |
| `cut_lines`, `cut_lines_with_one_file` | three lines came twice, and one in `slow_readers`. A socket's reader closed just as it had read them, which now [leaves a line in doubt](../../docs/use/clients.md#receipts) | the reader closes later |
| `commands`, `empty_packet`, `details` | they expected what the documents do not say | see below |
| `whole_upgrade` | a mistake in the new story | corrected |
| `full_links`, `full_relays`, `starved`, `lost_state`, `admin_floods`, `forged_tickets`, `bad_last_miles`, `away_for_a_while` | builds took the cores in the run's first seven minutes, and the checker and the relays stalled. In `lost_state` [stalled relays refused calls](../bugs/admission/bug-an-idle-relay-on-a-busy-host-refuses-calls.md). In `full_links` a caller lowered its video rate, just after stalls on its host | nothing. All held in the second run |
| `histories`, `only_just`, `own_turn_server`, `stores_out_of_reach`, `hostile_party`, `way_round` | known issues | nothing |

`state_files` and `parties` also suffered from those stalls. Between the runs, `starved` failed once more on full cores, and `full_links` once had a gap of 206 ms, in which the checker stalled for 136.

## How the stories changed

No limit on time or loss changed, and no repeat is excused that was not before.

| story | change | why |
|---|---|---|
| those with `come_and_go`; `slow_readers`, `cut_lines`, `stuck_and_orphaned`, `state_files` | a party that is killed alternates between the default window and 256, and ends with 256. One receiver in each of `slow_readers` and `state_files` always has 256 | [the default carries one message in a round trip](../decisions/call-control/a-window-of-messages.md). Kills are now tried under both windows. The end of a long backlog under the default is no longer timed |
| `slow_readers` | the reader that wakes to 2,016 lines pauses for 1 ms between reads, and not 10 | a line is printed only once the last was read, so its own pauses took 20 s of the 15 allowed |
| `slow_readers`, `cut_lines` | a socket's reader closes 0.5 s after its last whole line | as the documents now ask |
| `commands` | it reads the serial that `publish` gave | a change of voters takes two |
| `empty_packet` | one call must be refused. In three more the other party is admitted as a library's, and then joins by ICE | a call between the two kinds is refused |
| `details` | "a healthy call costs no write" became "12 messages cost 4 writes and 16 reads" | that is what the documents promise. The caller's stories keep the old claim, as a test that is expected to fail |
| `stores_out_of_reach` | "messages are acknowledged while the store is down" became its opposite | the same |

In the second run no kill in `slow_readers` cut a line short, as has happened before. Those in `cut_lines` cut 26.

## Is it slower than the release?

| | `61ee3f41` | `2cf4a198` |
|---|---|---|
| `stuck_and_orphaned` as it was, once each: ms for each message of the backlog, over a round trip of 50 | 60 | 67 |
| its failed claims | 20 | 18 |
| `only_just`, three times each, side by side: what a path of 370 ms carried | 97, 99 and 99% | 94, 95 and 97% |

That path has about 3 ms to spare, so the last row turns on a millisecond. The two whole runs gave 17% and 83%. The difference between the programs was not traced.

## The upgrade

`whole_upgrade` starts nine relays and a cell with `61ee3f41`. The release's example backend mints, and its `connect` and web package are parties, beside stock WebRTC and TURN calls. Then, under those calls:

1. The new `meshline publish`, which leaves five voters.
2. The stores, one at a time.
3. The relays, one at a time, in a random order. Each is a TURN call's server as it is told to stop.
4. `meshline publish` again, and then a `drain`.

After each host a user is denied, and mail is left. Two parties go on from the release's state files, and a page from its storage.

It held in three runs of four. In the last, 96 library calls had no gap of 200 ms, all 14 denials stood, and all 572 messages of pages and absent parties came once.
The changelog's edits to `signed_ufrags` and `[policy]` are not tried, since a fleet that the release wrote needs none.

## Wrong guesses

- **Builds at idle priority would leave our cores alone.** Linux first shares a core among sessions, so they did not. They also made the cores look busy, so that few stories were started. Hence `--by-plan`.
- **Raising the checker's session would be harmless.** It ended the stalls. But Puppeteer starts Chromium in a session of its own, which then starved: that is the upgrade's one failure. The pages' edges, which still ran the release, measured round trips of up to 2 s over loopback.

## The hour

`endure.py` held, and kept 2.1 cores busy. The four relays that never restarted grew by 372 to 924 KiB from its second quarter to its last, where 2,048 are allowed. That growth was not traced.

## The best run

**6 stories of 137 failed**: seed 524042, at `f9e5c233` with [one fix](../bugs/mailbox/bug-a-full-file-handed-out-no-mail.md), in 25 minutes on four cores that were 83% busy.
Of 3,318,096 packets none came twice, late or from another call, and all 191,164 acknowledged messages were delivered.

| story | promises | what happened | cause |
|---|---|---|---|
| `histories` | P5, P7 | three messages came again, each after its receiver had lost its state | [no fix is possible](../bugs/call-control/bug-one-message-comes-again.md) |
| `only_just` | P1, P15 | a path of 385 ms carried nothing, and one of 370 ms 83% | [last miles count in full](../bugs/packet-age/bug-silent-on-a-path-just-in-time.md) |
| `own_turn_server` | P1, P13 | a TURN call was silent while its server was paused | [an allocation can't move](../bugs/turn/bug-turn-call-dies-with-its-server.md) |
| `stores_out_of_reach` | P60 | a burst from a party with a state file waited for the cell | [its receipts must be recorded](../bugs/call-control/bug-repeats-around-a-hang-up.md) |
| `cut_lines` | P32, P103 | two restarted parties were not heard for 1.3 and 1.5 s, as another story started 80 processes | they were slow to start, probably [waiting for the disk](../bugs/call-control/bug-a-restart-waits-for-the-disk.md) |
| `whole_upgrade` | P1, P95 | its pages had gaps of up to 17 s, from before the upgrade began | the run had been given priority over its browsers, and starved them. Without that, the same seed held |

The first four fail in most runs. Two more fail in some: `hostile_party`, where [a lying relay hides a packet's age](../bugs/security/bug-a-stolen-relay-hides-a-packets-age.md),
and `way_round`, where [more calls than the excess leave a link](../bugs/congestion/bug-more-than-the-excess-leaves.md).

[The checker's page](../../tests/outside/README.md#the-verdicts) has two later runs, which were worse. They ran three times as many stories at once.
