# WebRTC calls that ended just before their edge's restart were never logged

Status: mended

**Since then.** Each edge logs its own leg, and a standby logs that of a dead edge. Tests: `a_webrtc_call_that_ended_just_before_an_edge_died_has_a_whole_record`, and `operations/records_after_a_crash.py left`. [Records without keepers](../../decisions/operations/records-without-keepers.md) has the design. The rest of this entry is about `61ee3f41`.

**Found by** a tester.

**How it showed.** Six calls ended, and 5 s later the relays of one party's site were restarted in turn. No log had a line for any, and none was counted.

**Cause.** A WebRTC party is given up after 20 s of silence, so the restarted edge never sent its half. The other half said `vanished`, and a keeper drops such a half if it is alone, since its party may only have moved.

**An attempt that failed.** The keeper asked all the edges that either party may turn to, and logged the call if each knew neither. It also kept such halves across its restart. That mended this case.
But a second tester showed three ways in which calls were then logged twice: every call that ended while a site was cut off for 40 s, and some around a keeper's restart. The edges rightly know nothing of a call that another keeper has counted. The second records were usable and not hit, which bent the main number, so it was undone.

**Fix** (`relay/src/edge/history.rs`). Nobody is asked. An edge sees both parties' packets, so it knows as much as the two halves would tell.

- If both fell silent within 2 s of each other, and the edge has run and reached both their sites ever since, its half says that the call is deserted. A keeper logs such a half after 90 s, even alone. An edge that was paused or cut off says no such thing.
- That half has gone to the first keeper, so a spare that has it never counts the call.
- From 3 s into a drain, an edge that has been in touch sends the halves of the parties that have been silent for 3 s.

A lone half can't tell the overlay's harm from that of the sender's uplink. Unless a failure hit the call, its blame is now `unknown`, and not `overlay`.

**Cost.** A half has two more fields. If the first keeper is stopped in the 2 s between two such halves and stays away for 90 s, the call is logged twice, as a library's is.

**What is left.** After a crash there is no record if both parties had that edge, or left over 2 s apart. One that left first looks like a party that is away, or whose media the overlay has lost, and to log then would cut short the record of a call that goes on.
A keeper that crashes loses the halves that it has, and one that is stopped loses a lone half that is not deserted.

**Tests** (relay stories). `a_webrtc_call_that_ended_just_before_an_edge_died_is_logged`, `an_edge_that_drains_reports_the_webrtc_parties_that_have_just_left`, `no_webrtc_call_is_logged_while_it_goes_on`, `harm_that_its_other_half_would_have_explained_is_of_unknown_cause`; and `a_spare_leaves_a_deserted_call_to_the_first_keeper` (`record.rs`).
Among [the findings' cases](../../../tests/outside/findings/README.md): `operations/stock_records.py term` and `kill`, and `media/twice_after_a_fault.py`. `known_issue_the_edge_of_the_party_that_stayed_longer_dies` is expected to fail.
