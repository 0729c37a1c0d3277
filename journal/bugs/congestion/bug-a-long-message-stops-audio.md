# One long message on a thin uplink stops audio, and may never arrive

Status: partly mended

**Found by** a tester.

**How it showed.** An uplink of 128 kbit/s with a queue of 1 s carried the audio without loss. One message of 16 KiB stopped it for 3 to 22 s in 16 calls of 18, and in 6 the message had not come after 40 s.

**Cause.** `Pace` (`caller/src/control/post.rs`) has a fixed rate and a burst of 42 kB. Notes and puts bypass the last mile's queues, and their retransmissions are not charged. A late receipt sends all fragments again, and to the mailbox too. The full queue makes the edge seem silent, and each return calls `Control::online`, which resets every backoff.

**Fix.** Notes and mailbox requests share a congestion window (`caller/src/control/window.rs`), which the edge's acknowledgements open. It begins at one fragment, and doubles each round trip until the uplink has a queue of 40 ms, when it is halved.
On an uplink that has never shown a queue of 2 ms, it begins with room for the longest message.

**Cost.** A message of 16 KiB takes three or four more round trips to the edge.

**What is left.** At 128 kbit/s audio still stops once, for about 0.6 s, as the trunk sends the first fragment again before it has learnt how long that takes.
At 64 kbit/s with a queue of 1 s, several long messages can still jam the uplink, with or without a hang-up. They then stay unacknowledged. In one such story the window stayed open while the party went to and fro between its edges.
The edge's side of a thin downlink has no such window. That has not been tried.

**Tests.** `a_long_message_on_a_thin_uplink_leaves_room_for_audio` (caller), and `control/thin_link.py uplink`. Expected to fail: `known_issue_long_messages_can_jam_an_uplink_of_64_kbps` and `known_issue_a_long_message_on_a_thin_downlink_stops_audio`.
