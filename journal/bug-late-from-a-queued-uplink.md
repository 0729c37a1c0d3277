# What waited in a stock client's uplink was delivered late

Status: mended for every client that sends RTP and does ICE. Partly mended for a TURN client without ICE, for which little more is possible.

**How it showed.** A stock client's packets were dated by their arrival, less a round trip that was measured every few seconds, or for TURN only once. A queue on its uplink was not counted, however deep.

**Fix** (`wire/src/uplink.rs`). The edge compares the arrival of each stream with its RTP timestamps, which are in the clear. What is above the least is a wait.
Opus counts 48 kHz, video 90, and G.711, G.722 and G.729 count 8. Any other stream's rate is measured, and for the 0.3 s that this takes it counts 48, at which audio has waited longest. Audio's wait counts for video too, and video's own counts as far as audio is overdue.
A sender may also let its timestamps stand still, so from a wait of 40 ms it is challenged, and each echo limits the wait to the queue that it has really met.

TURN has no challenge, but the client's ICE agent has. The server sends it an unsigned Binding request in its peer's name, and keeps the answer (`turn/src/overlay/last_mile.rs`).
It does so every 2 s anyway, so a last mile of over 100 ms, or one that has grown slower, now counts in both directions.

For a TURN client that answers no challenge, a wait in any of that audio counts while it drains, and also while it stands if it grew little by little (`turn/src/overlay/uplink.rs`).
At first only Opus was followed so, and such a client's G.711 was delivered a second late. Other audio [shows its rate](bug-audio-taken-for-opus-fell-silent.md) in 0.3 s.

**What it cost.** A sender whose timestamps stood still while it was muted loses a round trip of media when it resumes, or 100 ms without ICE. In a call without audio, up to about 100 ms in the sender's encoder and pacer count as a wait.
A TURN client without ICE whose clock is over 0.1% slow falls silent after some minutes. In its first 0.3 s a rare codec can seem up to 250 ms too old, until an echo comes.

**What is left.** A TURN client without ICE whose uplink stops, and then stays that far behind, sends the very same bytes at the same times as one whose timestamps stood still. The server can ask it nothing, so it must deliver for both or for neither.
A client that sends no RTP shows no sending time at all. A TURN client without ICE that has a rare codec is not followed for its first 0.3 s, or 3 s if its packets are like those of Opus. Nor is it if its rate is not 8, 12, 16, 24, 32 or 48 kHz.
With no echo to correct it, a rate that is assumed too high [silences a client](bug-audio-taken-for-opus-fell-silent.md) whose packets are in time.

**Tests.** `what_waited_in_a_queue_on_the_senders_uplink_is_not_delivered_late` and `video_without_audio_is_not_delivered_late_either` (relay stories); `g711_is_followed_from_its_first_packet` and `other_audio_has_waited_even_before_its_rate_is_known` (`wire/src/uplink.rs`); `what_was_held_up_in_a_clients_uplink_is_not_delivered_late`, `nor_is_it_if_the_client_sends_g711`, `nor_is_it_with_a_codec_of_another_rate`,
`what_waited_in_a_standing_queue_on_a_clients_uplink_is_not_delivered_late`, `a_client_of_ice_is_heard_when_its_timestamps_stood_still_and_not_when_a_queue_stands`,
`known_issue_a_client_without_ice_is_held_up_before_its_rate_is_known` and `known_issue_a_client_without_ice_stays_behind_after_a_stop` (TURN stories).
