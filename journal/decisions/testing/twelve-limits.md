# Twelve limits, and a finite list of wrong answers

**The problem.** At `6a4c57e6` the journal had 221 entries that were open or had a qualified status, and over half of the README was known issues.
The rule is to mend every wrong answer before any speed work, but the list never emptied. The last three regressions all came from fixes that added a rule for a case which no rule can decide.

**The triage** read each entry, and put it in one class.

| can be mended | true limits | stale | gaps, delays, refusals and tests | the stores |
|---|---|---|---|---|
| 10, by six changes | 59, by twelve arguments | 22 | 119 | 11 |

**The decision.** A finding is a wrong answer only if none of the arguments below covers it. For one that is covered, no rule is added to call control or to the dating of packets.
Each limit has [one sentence in the manual](../../../docs/limits.md), and plain tests of what still holds. Those replace tests that were expected to fail for ever, and so asserted nothing about what users do get.

| simpler designs that were weighed | verdict |
|---|---|
| `stream` and `seq` are a message's only identity | Taken, as the contract. It closes five entries with no change of code. In 60 fresh histories of pages no two messages shared one |
| Delete the mark and the lease | No. An app that checks only marked messages would act twice |
| The record's order is the only fence between runs | Taken as the contract, which closes eight entries. The tie-breaks stay, or the earlier run would win half of the races after an outage |
| Never wait for the mailbox, and mark instead | No. The library's 300 split histories held, but 5 of the pages' 26 tests of the lease broke: a tab that was cut off repeated a message after its successor |
| Date no TURN client that lacks ICE | No. It would end four entries about silence, by delivering late packets |
| Tickets in place of vouchers | Later. It ends no wrong answer |

## The review

A second reader, who had no part in the triage, read all 59 entries and tried to refute each argument. The test was: does the node that errs have, or could it cheaply be told, something that separates the two histories?
All twelve arguments stand. Two entries were covered only in part, and those parts have been mended:

| entry | what the argument missed |
|---|---|
| [A sender's repeat passes as both edges change](../../bugs/webrtc/bug-an-uplinks-copies-pass-a-change-of-edge.md) | Its timestamp does tell it from a new packet. The standby was told the clock only in calls within a site, because that message had flipped three pinned worlds by luck. Drains at two sites change both edges too |
| [Calls are crossed while a stream is under 8 s old](../../bugs/webrtc/bug-a-newcomer-followed-another-calls-media.md) | The newcomer's own edge knew the stream, and had only not said so yet |

Three more attempts failed:

- *A frame that comes 1 s behind its audio could be dropped by its timestamp.* So would be the first frame after each pause of a camera whose timestamps stand still, and each frame of a shared screen.
- *ICMP could end media to a closed port.* A NAT that has given the port to another sends none.
- *A relay's memory could tell a party that was once let in from one that never was.* It lasts ten minutes, a token an hour, and a restart ends it. A valid token collects the mail in any case.

The arguments are by reading. None is a proof.

## The arguments

### Repeats

A crash just before a message is handed over, and one just after, leave the same traces everywhere else. The next run must repeat the message or may lose it, unless the app saves its place in its own transaction.
Test: `a_receiver_without_state_is_given_the_message_in_hand_again`.

### Wait or mark

While the mailbox is down, a party's only run sees just what a replaced run sees behind a cut. It can wait, or mark the message, or risk an unmarked repeat as 0.2.0 did. So a needless mark and a wait are both right.
Tests: `if_the_sender_has_gone_it_waits_for_the_mailbox`, and "it comes with the mark if its sender is heard".

### Two runs with no witness

Swap two runs that neither the mailbox nor any relay has seen, with their clocks, and every disk and packet stays the same. No rule can always name the later one, or know of an end that only the other saw.
Test: `if_no_relay_has_seen_both_one_run_ends_and_nothing_acknowledged_is_taken_back`.

### Every copy is gone

A fleet whose disks have all gone back is in the state of one that never had the data. It must serve in the second case, so it does in the first.
Tests: `mail_stops_at_a_lost_fragment_once_its_sender_is_gone_and_the_receiver_is_told` and `a_fleet_whose_disks_all_go_back_serves_and_takes_the_change_when_it_is_published_again`.

### Nobody to deliver to

A store that takes a message can't know that its receiver will never come. The bearer of an expired token with no state looks like one who was never let in.
Tests: `a_party_that_left_unsettled_gets_the_rest_by_joining_again` and `without_its_state_it_collects_with_a_valid_token`.

### Old programs

What an earlier program did not write down, no later one can read. That program can't be changed either.
Test: `former_mail_is_collected_up_to_a_gap_and_ends_unsettled`.

### Commands

A relay that is cut off can't hear of a denial, and to end all its calls would break the first promise. A command that times out after its votes may have taken effect. An old list with no serial has the same bytes as an edit.
Tests: `a_call_goes_on_at_a_site_that_is_cut_off_and_a_wait_for_its_denial_fails` and `a_departure_that_fails_after_the_votes_is_completed_by_the_next_publish`.

### Late where no relay sees

Two runs are the same at every relay. In one, the packet waited before the first relay or after the last, or one way of a link was slower by just the clocks' error. A relay acts alike in both, so it delivers late in one or silences the other.
Tests: `stalls_of_a_second_make_packets_late_only_if_they_are_a_stock_receivers_own`, `of_the_frames_that_straggle_beside_audio_only_the_last_of_a_stream_can_come_late` and `a_clock_that_was_right_only_before_this_session_flatters_by_its_error_at_most`.

### What is not media

STUN, DTLS and SCTP send the same bytes again on purpose, and SCTP resends what is dropped as late. A sender's prompt repeat at a new edge has the same bytes and time as a packet that the dead edge never had.
Test: `what_is_not_rtp_may_be_repeated`.

### An address changes hands

A packet that has left can't be called back. A stock client that is muted, or has begun a stream, sends just what its address's next owner sends. Only the NAT knows, and RFC 4787 asks it to rest the port.
Tests: `media_goes_on_for_only_a_moment_to_an_address_that_its_party_has_left` and `the_address_of_a_client_without_ice_is_sent_its_call_only_until_its_channel_ends`.

### Thieves and forgers

Whoever has a party's bytes, a bearer credential or a relay's keys can send what their owner sends. Forward secrecy for media would be a feature; for stored mail it contradicts collecting with only a credential.
Tests: `a_recording_of_a_call_opens_only_with_its_secret` and `a_packet_whose_age_a_stolen_relay_hides_still_comes_once_and_whole`.

### Counters that are estimates

An edge that gets only some pieces of packets can't know how many packets they were.
Test: `a_large_packet_that_is_over_the_rate_is_counted_once`.
