# A TURN client whose peer was silent stayed unheard after a queue

Status: mended

**Found by** a story that was written for [an earlier fix](bug-a-congested-uplink-ended-a-turn-call.md), which had none.

**How it showed.** A client ignored challenges, and its peer only listened and had checked once. After a queue of 23 s on its uplink, none of its next 150 packets came.

**Cause.** It can be asked only while its peer is heard, and that peer would only answer its checks. Those were forgiven the wait of its media, but not its last RTT, which was a second.

**Fix** (`turn/src/overlay/last_mile.rs`). While the peer is silent, the client's STUN counts only the least RTT.

**What it cost.** Such a check can be delivered late. It is no media.

**Test.** `a_client_whose_peer_is_silent_is_heard_again_after_a_long_queue` (TURN stories).
