# What waited in a stock client's uplink was delivered late

Status: mended for WebRTC parties that send Opus, and partly for such TURN clients. Open for other senders.

**How it showed.** A WebRTC party's packets were dated by their arrival at its edge, less a round trip that was measured every few seconds. A queue on its uplink was not counted, however deep.

**Fix** (`ice/src/uplink.rs`). The edge compares the arrival of the party's audio with its RTP timestamps, which are in the clear. What is above the least is a wait, and counts for its video too.
A sender may also let its timestamps stand still, so from a wait of 40 ms the party is challenged, and each echo limits the wait to the queue that it has really met.

A TURN client's packets that had been held for a second were delivered too. Its server has no challenge, so there a wait counts only while it drains (`turn/src/overlay/uplink.rs`).

**What it cost.** A sender whose timestamps stood still while it was muted loses a round trip of media when it resumes, or 100 ms over TURN.

**What is left.** A WebRTC party that sends no Opus in packets of 20 ms, or a multiple, is not followed, nor is a TURN client that sends no Opus. Video that leaves the queue ahead of the first audio is not dated either.
A TURN client's queue that grows slowly, or stands, looks the same as a sender whose timestamps run slow. To count it would silence such a sender for good.

**Tests.** `what_waited_in_a_queue_on_the_senders_uplink_is_not_delivered_late` (relay stories); `what_was_held_up_in_a_clients_uplink_is_not_delivered_late`
and `known_issue_what_waited_in_a_standing_queue_on_a_clients_uplink_is_delivered_late` (TURN stories).
