# The outside check until `61ee3f41`

Each run is of a release build, on four cores (six from `d2e2235`, and ten from `a55d299`) of a machine of 32, whose others were doing other work. When that is very busy, those cores run at about half speed, and the checker stalls.
[The journal](../experiments/what-the-outside-check-found.md) has the runs from before this list, and those on twenty machines.

| commit | seed | the machine | stories that failed | promises that were broken |
|---|---|---|---|---|
| `84367a9`, in parts, while the stories were written | 1, 2 | very busy; our own cores were overloaded too | nearly every new one | all four, and over fifty of the list |
| `1558a2a`, 19 stories | fresh | very busy | 5, one of them for a mistake of its own | P1, P2, P5, P14, P70, P86, P89, P103 |
| `0ab6b35` | 219273 | very busy (load 170 to 280); stalls of up to 1.2 s | 31 of 96 | 41: P1 to P3, P5 to P7, P10 to P17, P19, P22, P25, P37, P43, P44, P46, P47, P50 to P54, P57 to P59, P64, P69, P73, P86, P88 to P90, P94, P103, P106, P108 |
| `377f02b` | 352302 | very busy (load 160 to 310); stalls of up to 2.1 s | 29 of 99 | 31: P1 to P3, P5, P6, P10 to P16, P22, P25, P32, P43, P44, P46, P47, P50, P51, P55, P56, P61, P69, P86, P89, P94, P103, P106, P108 |
| `90aed90`, 10 stories | 778732 | very busy | `starved`, `lost_state`, `histories` | P1, P5, P50, P51, P55 |
| `86a2773`, 8 stories | 718267 | very busy | `deep_queues` | P1, P10, P47 |
| `13d065a` | 308749 | very busy (load 130 to 170); stalls of up to 1.5 s | 12 of 99 | 13: P1, P2, P3, P10, P11, P13, P15, P16, P47, P50, P61, P69, P103 |
| `13d065a`, `starved` and `real_queues` | 907420 | very busy | none | none |
| `9ddcb85` | 867919 | very busy at first (load 240, falling to 35), and 2.7 cores in use; stalls of up to 1.4 s | 14 of 99 | 16: P1, P2, P3, P5, P7, P10, P13, P15, P16, P32, P47, P49, P61, P69, P101, P103 |
| `9ddcb85`, `one_at_a_time` alone | 867919 | fairly quiet (load 35 to 18) | none | none |
| `99de439`, 21 stories, a development build, after seven checks were made stricter | 602641 | busy with the tests | `lost_state`, `histories`, `stock_failures`, `address_reused` | P2 (two copies to WebRTC parties), P5 and P7 (one message again, at each of two receivers without state), P103 |
| `9b6ce62`, in part | 356314 | | its log is lost | |
| `0b31c7a`, in part | 279858 | | its log is lost | |
| `d2e2235` | 777840 | very busy (load 75 to 170), with `endure.py` on the same cores; stalls of up to 1.2 s | 18 of 128; `page_floods` for a mistake of its own | 18: P1 to P3, P5, P7, P10, P13, P15, P25, P32, P47, P49, P54 to P56, P60, P61, P119 |
| `d2e2235`, `endure.py` for its hour | 326434 | the same | none, in 855 faults and 4,554 calls. The longest gap was 573 ms | none |
| `d2e2235`, `one_at_a_time` alone, and `full_links` | 777840, 699849 | very busy | none | none |
| `84367a9`, 19 of the newer stories, to show that they can fail | 282692 | very busy | all but `too_far` and `turn_drain`. `all_goes_back` could not start | 30 |
| `d330fef` | 699849 | very busy (load 115 to 170), with `endure.py` for 12 minutes; stalls of up to 2.2 s | 19 of 128; `replaced_unawares` for a mistake of its own (P51), and `all_goes_back` for a full disk | 23: P1 to P3, P5 to P7, P10, P11, P13, P15, P25, P42, P44, P47, P55, P56, P60, P61, P74, P94, P103, P104, P129 |
| `d330fef`, `full_links` and `full_relays` again | 699849 | very busy | `full_links` | P6, P42, P44, P104 |
| `f16f47d`: `late_or_twice`, `full_links`, `all_goes_back` and `replaced_unawares` | 699849 | very busy | `all_goes_back` | P54, P119 |
| `feccb86`: `replayed_check` and `only_just` | 699849 | very busy | `only_just` | P1, P15 |
| `a55d299` | 994021 | load 30 to 80; our cores were 48% busy at the median; stalls of up to 0.5 s | 13 of 128 | 12: P1, P3, P13, P15, P25, P49, P54 to P56, P60, P61, P119 |
| `a55d299` | 395183 | load about 45; 60% busy, with `endure.py`; stalls of up to 0.9 s | 13 of 128 | 15: P1, P3, P5, P7, P10, P13, P15, P25, P47, P54 to P56, P60, P61, P119 |
| `a55d299`, `endure.py` for 26 minutes | 148088 | the same | none, in 378 faults and 2,113 calls. The longest gap was 579 ms | none |
| `a55d299`, the new `cut_lines` | 317535 | the same | none, with 45 lines cut short | none |
| `ecd3d45` | 854298 | load about 45; 64% busy, with `endure.py`; stalls of up to 0.4 s | 12 of 129 | 13: P1, P3, P5, P7, P13, P15, P25, P54 to P56, P60, P61, P119 |
| `84367a9`, `ecd3d45` and `46dccfb`, the new `unheard_state` | 1 | the same | it failed at each. A draft, which stopped the stores and left the party online, failed only at the first | P5, P7, P57 |
| `46dccfb` | 703525 | load about 40; 49% busy; stalls of up to 0.5 s | 10 of 130 | 13: P1, P5, P7, P13, P15, P25, P49, P54, P55, P57, P60, P61, P119 |
| `6e28a7f` | 251854 | load 20 to 110; 68% busy, with `endure.py`; stalls of up to 0.9 s | 9 of 130 | 13: P1, P6, P11, P13, P15, P25, P42, P50, P54, P55, P60, P61, P119 |
| `6e28a7f`: `starved` three times, and `slow_readers` | 251854 | the same | `slow_readers` | P55 |
| `6e28a7f` | 449363 | load 80 to 110; 69% busy, with `endure.py`; stalls of up to 0.8 s | 9 of 130 | 12: P1, P5, P7, P13, P15, P25, P49, P54, P55, P60, P61, P119 |
| `6e28a7f`, `endure.py` for 22 minutes | 912984 | the same | none, in 318 faults and 1,751 calls. The longest gap was 740 ms | none |
| `2ff90d6` | 5744 | load 55, falling to 4; 63% busy; stalls of up to 0.6 s | 8 of 130 | 10: P1, P3, P13, P15, P25, P54, P55, P60, P61, P119 |
| `2ff90d6`, `only_just` three times | 5744 | quiet | each, at 385 ms only | P1, P15 |
| `2cbbbe1` | 107416 | load 20 to 60; 65% busy, in part with [the runbook's trial](../experiments/the-runbook-followed-by-hand.md); stalls of up to 0.8 s | 11 of 130 | 13: P1, P13, P15, P25, P32, P51, P54, P55, P59 to P61, P69, P119 |
| `2cbbbe1`, the new `mixed_libraries` and `told_of_lateness`, and three older ones | 740426 | busy | the two new ones | P5, P54, P64, P95 |
| `6d78640`, stopped after 130 stories of 135 | 385545 | the whole machine was paused for 17, 8 and 93 s. Only its wall clock showed that, so packets that were under way came that late | 36, most of them for those pauses | not judged. No message was repeated or out of order |
| `281af36`, without `stores` | 821275 | busy; our cores were full at times, with a build and other trials | 19 of 134. `state_files` found [a new bug](../bugs/call-control/bug-messages-stop-after-a-full-disk.md). `uneven_last_miles`, `strangers`, `turn_backlog`, `edge_gone`, `full_relays` and `cut_lines` were not traced | 22: P1, P5, P6, P13, P15, P25, P32, P42, P44, P49, P54 to P56, P60, P61, P64, P75, P95, P101, P103, P104, P119 |
| `4d73c35` | 177062 | 13 cores, 58% busy; stalls of up to 0.5 s | 14 of 135 | 13: P1, P5, P7, P13, P15, P25, P50, P54, P55, P60, P61, P95, P119 |
| `2cbbbe1`: `late_or_twice`, `mayhem`, `parties` and `stuck_and_orphaned`, to compare | 177062 | the same | all four | P25 |
| `starved` alone, twice at `2cbbbe1` and once at `4d73c35` | 177062 | four cores of its own | none | none |
| `a5fed30` | 131837 | 19 cores, 52% busy; stalls of up to 0.5 s | 13 of 135 ([which](what-the-outside-check-broke.md#the-runs-at-4d73c35-and-a5fed30)) | 12: P1, P5, P13, P15, P25, P49, P54, P55, P60, P61, P95, P119 |
| `bfdc235`, 22 stories, most of them about messages | 660341 | quiet; stalls of up to 0.14 s | `mixed_libraries`, `stopped_while_writing` | P5, P95, P103 |
| `8b2e0c2` | 509704 | load 50 to 80; 9 cores, 70% busy; stalls of up to 0.9 s | 17 of 135 ([which](what-the-outside-check-broke.md#the-run-at-8b2e0c2)) | 19: P1, P3, P5 to P7, P10, P13, P15, P25, P32, P42, P47, P54, P55, P60, P61, P95, P103, P119 |
| `8b2e0c2`, `endure.py` for 30 minutes | 726684 | busy; four cores of its own, of which it used 1.7; stalls of up to 0.1 s | none, in 431 faults and 2,288 calls. The longest gap was 471 ms | none |
| `951f363`, `endure.py` for its hour | 698659 | busy; three cores of its own; stalls of up to 0.2 s | none, in 857 faults and 4,792 calls, of which one was refused as `unreachable`. The longest gap was 589 ms | none |
| `7e7cf48` | 173707 | 9 cores, 69% busy; stalls of up to 0.6 s | 15 of 136 ([which](what-the-outside-check-broke.md#the-runs-at-7e7cf48-and-7e13c72)) | 19: P1, P3, P5, P6, P13 to P15, P25, P42, P44, P49, P54, P55, P60, P61, P86, P95, P104, P119 |
| `only_just` alone, three times each at `7e7cf48` and with an earlier build | 173707 | the same | each, at 385 ms only | P1, P15 |
| `7e13c72` | 319612 | load 40 to 75; 9 cores, 64% busy, and about 90% at times; stalls of up to 0.9 s | 18 of 136 ([which](what-the-outside-check-broke.md#the-runs-at-7e7cf48-and-7e13c72)) | 21: P1, P3, P5, P13, P15, P16, P25, P32, P39, P42, P54 to P56, P58, P60, P61, P76, P90, P95, P103, P119 |
| `paused_edges`, `bad_last_miles`, `roaming` and `state_files`, once each at `7e13c72` and with an earlier build, to compare | 319612 | time to spare | none | none |
| `50f3df8` | 845816 | load 40 to 75; 5 cores, 65% busy; stalls of up to 1.1 s | 14 of 136: `details`, `histories`, `late_or_twice`, `link_state_storm`, `mayhem`, `mixed_libraries`, `only_just`, `own_turn_server`, `parties`, `slow_readers`, `state_files`, `stores`, `stores_out_of_reach` and `stuck_and_orphaned` | 14: P1, P5, P7, P11, P13, P15, P25, P51, P55, P58, P60, P61, P94, P95 |
| `link_state_storm` twice and `stuck_and_orphaned` once, each alone, at `50f3df8` and at `857a11e`, to compare | 845816 | very busy (load 65 to 150) | each time at `50f3df8`, and never at `857a11e` | P11, P25, P94 |

The mending was under way during all of those. Up to `99de439`, some failures were the checker's own. In every run in which `starved` failed, its brake either let the relay run on or stopped it altogether; the two
now have different cores. `histories` miscounted once at `0ab6b35`, and later did not know that a party with a useless old state must join without it.
The run at `377f02b` found that the mending had brought two new repeats of a message. Both are mended.

**No whole run has passed.** These failed in the seven whole runs from `a55d299` on, which were the first on cores that were not overloaded:

| story | runs | promises | what happened |
|---|---|---|---|
| `histories`, `unheard_state` | one; every time before `6e28a7f` | P5, P7, P57 | [a message from an old state file came after later ones](../bugs/call-control/bug-an-unheard-state-is-not-found-old.md). That is mended, and it has held since `6e28a7f`. All the rest but the last are [known issues](../../docs/known-issues.md) |
| `histories` | two | P5, P7 | a receiver that came back without its latest state was handed one message again |
| `all_goes_back` | all | P54, P119 | every disk went back by a few seconds, and a receiver ended `settled` without later mail |
| `hostile_party` | the first three, and the last | P3, P15 | a relay that lies about a packet's age has it delivered up to 1.5 s old. Since [a fix for part of that](../bugs/security/bug-a-stolen-relay-hides-a-packets-age.md), one packet has been late in four runs |
| `own_turn_server` | all | P1, P13 | a TURN call is silent while its own server is paused |
| `only_just` | all | P1, P15 | a path of 385 ms carried nothing. One of 370 ms carried 97% or more, but once 91% and [once 64%](what-the-outside-check-broke.md). Each time, three more runs of that story gave 99% or more |
| `deep_queues` | one | P1, P10, P47 | four calls' media did not flow for up to 2 s when their link fell to a seventh of its load |
| `stores`, `slow_readers`; `parties`; `late_or_twice`; `mayhem` | all; the first four; three of those; one | P5, P25, P55 | [messages were delivered too slowly](what-the-outside-check-broke.md) to be done 75 s after a hang-up |
| `stores_out_of_reach`, `details`; `way_round` | all; three | P60, P61; P49 | [three lesser things](what-the-outside-check-broke.md) |
| `starved` | one | P11, P50 | [a relay admitted a call between two spells of overload](what-the-outside-check-broke.md) |
| `full_links` | one | P6, P42 | two calls had a gap of just over 200 ms, and the checker itself stalled for 140 ms of it |
| `state_files` | the first three | P56 | [a state file that was cut short](../bugs/call-control/bug-a-state-file-that-was-cut-short.md) stopped its party's messages. That is mended, and it has held since `46dccfb` |

These had failed on overloaded cores, and held in all of those runs: `one_at_a_time`, `full_relays` and `link_state_storm`. So did `replayed_check`, which has been mended.
