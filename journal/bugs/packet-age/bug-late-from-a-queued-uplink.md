# What waited in a stock client's uplink was delivered late

Status: no fix is possible for what is left. It is mended for the media of every client that answers challenges. For the others [a wait is now forgiven only on evidence](../../decisions/clients/a-wait-is-forgiven-only-on-evidence.md), which mends the first and last of the four cases that are left below.

**How it showed.** A stock client's packets were dated by their arrival, less a round trip that was measured every few seconds, or for TURN only once. A queue on its uplink was not counted, however deep.

**Fix** (`wire/src/uplink.rs`). The edge compares the arrival of each stream with its RTP timestamps, which are in the clear. What is above the least is a wait.
Opus counts 48 kHz, video 90, and G.711, G.722 and G.729 count 8. Any other stream's rate is measured, and for the 0.3 s that this takes it counts 48, at which audio has waited longest. Audio's wait counts for video too, and video's own counts as far as audio is overdue.
A sender may also let its timestamps stand still, so from a wait of 40 ms it is challenged, and each echo limits the wait to the queue that it has really met.

TURN has no challenge, but the client's ICE agent has. The server sends it an unsigned Binding request in its peer's name, and keeps the answer (`turn/src/overlay/last_mile.rs`).
It does so every 2 s anyway, so a last mile of over 100 ms, or one that has grown slower, now counts in both directions.

For a TURN client that answers no challenge, a wait in any of that audio counts while it drains, and also while it stands if it grew little by little (`turn/src/overlay/uplink.rs`).
At first only Opus was followed so, and such a client's G.711 was delivered a second late. Other audio [shows its rate](bug-audio-taken-for-opus-fell-silent.md) in 0.3 s, or in 3 s if its packets are like those of Opus.
A stop in that time used to go unseen. The pace of its packets so far now counts from the third, and a wait that drains counts for all that are like Opus.

Four more cases were delivered late, and are mended:

- A stop just after the first packet, or in audio of an unusual rate. A wait that drains now counts at 48 kHz until a rate is known, unless the stream's packets always come seldom.
- A queue that stood, in audio of 44.1, 22.05 or 11.025 kHz. Such audio is known by its steps of 441 ticks.
- A stop in video with no audio. A wait in video counts while it drains, if it began with 100 ms in which no stream came. A pacer never stops so long.
- Any queue, for a client of ICE that sends no RTP through TURN. It was never challenged, and now any data brings challenges. If its format is neither RTP nor DTLS, it is challenged every 80 ms, and a packet is as old as the last challenge that was answered before it.

**What it cost.** A sender whose timestamps stood still while it was muted loses a round trip of media when it resumes, or 100 ms without ICE. In a call without audio, up to about 100 ms in the sender's encoder and pacer count as a wait.
A TURN client without ICE whose clock is over 0.1% slow falls silent after some minutes. In its first 0.3 s a rare codec can seem up to 250 ms too old, until an echo comes. Without ICE, one whose packets are like those of Opus can seem about 120 ms too old in its first 3 s.
Audio of an unusual rate can always seem about 100 ms too old, and a sparse stream can lose its second packet. Video whose encoder stalls is dropped as if it had been held up. Thin video whose timestamps stood still used to lose nothing, and now loses 100 ms.
A client with a format of its own answers 12 challenges a second. Its packets seem up to 80 ms too old, and 80 more for each challenge that is lost. Admission does not count that.

**What is left, and why no fix is possible.** In each case two clients send the same bytes at the same times, and only one's packets are late. TURN has no exchange that the server can begin, and a client without ICE answers nothing, so it must deliver for both or for neither.

- *A TURN client without ICE whose uplink stops, and then stays that far behind.* The other's timestamps stood still while it was muted. To drop for both would silence that one for good.
- *A client without ICE that sends no RTP.* It shows no sending time at all, so the other simply sent later. The same holds for the first packet of any stream.
- *A TURN client without ICE that has a rare codec, in a queue that grows from the start.* Packets of 320 ticks that come 20 ms apart are 16 kHz on time, or 32 kHz in such a queue. A rate that is assumed too high [silences a client](bug-audio-taken-for-opus-fell-silent.md) whose packets are in time.
  Likewise, steps of 1,024 ticks are 44.1 kHz on time, or 48 kHz in a queue that grows.
- *A TURN client without ICE or audio, in a queue that grows little by little.* The other's pacer has fallen behind its encoder, and its packets are new when it sends them.

**A data channel** is [dated by echoes](../turn/bug-a-report-first-in-a-stall-came-late.md). No relay can keep its messages from being late: SCTP sends again whatever is dropped, in a new packet.

**Tests.** `what_waited_in_a_queue_on_the_senders_uplink_is_not_delivered_late` and `video_without_audio_is_not_delivered_late_either` (relay stories); `g711_is_followed_from_its_first_packet` and `other_audio_has_waited_even_before_its_rate_is_known` (`wire/src/uplink.rs`); `what_was_held_up_in_a_clients_uplink_is_not_delivered_late`, `nor_is_it_if_the_client_sends_g711`, `nor_is_it_with_a_codec_of_another_rate`,
`what_waited_in_a_standing_queue_on_a_clients_uplink_is_not_delivered_late`, `a_client_of_ice_is_heard_when_its_timestamps_stood_still_and_not_when_a_queue_stands`,
`a_client_without_ice_that_is_held_up_before_its_rate_is_known_is_not_delivered_late`, `a_client_without_ice_that_is_held_up_before_it_has_kept_any_pace_is_not_delivered_late`, `nor_is_one_whose_rate_is_none_of_the_usual`, `a_standing_queue_counts_at_the_rate_of_a_compact_disc`,
`video_that_was_held_up_in_the_uplink_of_a_client_without_ice_is_not_delivered_late`, `nor_is_video_that_is_as_thin_as_speech`, `a_sudden_queue_counts_for_a_client_of_ice_with_a_format_of_its_own` and `a_standing_queue_counts_for_a_client_of_ice_that_sends_no_rtp` (TURN stories).
Two more bound what is left: `a_packet_that_is_not_rtp_is_dated_by_its_clients_first_round_trip_and_its_wait_at_the_server`
and `a_queue_that_grows_from_the_start_of_a_rare_codec_is_hidden_only_while_it_keeps_the_pace_of_another_rate`.

Expected to fail, for what is left: `known_issue_a_client_without_ice_has_a_rare_codec_and_a_queue_from_the_start`, `known_issue_a_packet_that_is_not_rtp_is_held_up`, `known_issue_thin_video_whose_timestamps_stood_still_loses_packets`.

**Closed** as a true limit: [late where no relay sees](../../decisions/testing/twelve-limits.md#late-where-no-relay-sees).
