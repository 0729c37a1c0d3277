# One long message on a thin uplink stops audio, and may never arrive

Status: partly mended

**Found by** a tester.

**How it showed.** An uplink of 128 kbit/s with a queue of 1 s carried the audio without loss. One message of 16 KiB stopped it for 3 to 22 s in 16 calls of 18, and in 6 the message had not come after 40 s.

**Cause.** `Pace` (`caller/src/control/post.rs`) has a fixed rate and a burst of 42 kB. Notes and puts bypass the last mile's queues, and their retransmissions are not charged. A late receipt sends all fragments again, and to the mailbox too. The full queue makes the edge seem silent, and each return calls `Control::online`, which resets every backoff.

**Fix.** Notes and mailbox requests share a congestion window (`caller/src/control/uplink.rs`), which the edge's acknowledgements open. It begins at one fragment, and doubles each round trip until the uplink has a queue of 40 ms, when it is halved.
On an uplink that has never shown a queue of 2 ms, it begins with room for the longest message.

**Cost.** A message of 16 KiB takes three or four more round trips to the edge.

**The second fix.** At 64 kbit/s the first burst overflowed the queue, and the edge seemed silent. The window was not reviewed meanwhile. When the edge was heard again the queue had drained, so the window doubled, to 82 kB.
It now falls to one fragment after such a silence. Seven messages of 16 KiB and a hang-up take 31 to 44 s there, for queues of 0.3 to 3 s, and took 32 to 146. At 48 kbit/s they take 77 to 133 s, and took 54 to 165.

**An attempt that failed,** for the downlink. The sender kept only a few fragments beyond those that had arrived. With two, the gap at 128 kbit/s fell from 1.27 s to 0.27, but four messages took 3.6 s at 500 kbit/s, and not 2.
With four the gap was still 0.97 s, and a healthy call's messages were no longer acknowledged in a round trip. The limit has to be at the edge, where a round trip is short.

**What is left.** At 128 kbit/s audio still stops once, for about 0.6 s, as the trunk sends the first fragment again before it has learnt how long that takes.
The edge's side of a thin downlink has no such window.

**Tests.** `a_long_message_on_a_thin_uplink_leaves_room_for_audio` (caller), and `control/thin_link.py uplink`. `long_messages_do_not_jam_an_uplink_of_64_kbps`. Expected to fail: `known_issue_a_long_message_on_a_thin_downlink_stops_audio`.
