# What waited in a stock client's uplink was delivered late

Status: mended for WebRTC parties that send Opus. Open for other parties, and for TURN.

**How it showed.** A WebRTC party's packets were dated by their arrival at its edge, less a round trip that was measured every few seconds. A queue on its uplink was not counted, however deep.

**Fix** (`ice/src/uplink.rs`). The edge compares the arrival of the party's audio with its RTP timestamps, which are in the clear. What is above the least is a wait, and counts for its video too.
A sender may also let its timestamps stand still, so from a wait of 40 ms the party is challenged, and each echo limits the wait to the queue that it has really met.

**What it cost.** A sender whose timestamps stood still while it was muted loses a round trip of audio when it resumes.

**What is left.** A party that sends no Opus in packets of 20 ms, or a multiple, is not followed. Nor is a TURN client: its server has no challenge with which to tell a wait from timestamps that stood still.
Packets that were held in a TURN client's uplink for a second were delivered. The timestamps alone would do there, if a wait that lasts for seconds were forgiven.

**Tests.** `what_waited_in_a_queue_on_the_senders_uplink_is_not_delivered_late` (relay stories); `known_issue_what_waited_in_a_clients_uplink_is_delivered_late` (TURN stories).
