# A packet that is held up after the last edge reaches a stock client late

Status: no fix is possible in a relay.

**How it showed.** In the pinned world `held-up-after-the-last-edge`, a site's only relay is dead, so its WebRTC parties use a far one. That link then falls to a third
of its load, behind a queue of 793 ms. Packets that the edge sends down it in the next 100 ms, before any challenge can show the queue, arrive late.

**Why no relay can mend it.** Take two runs that are the same until the edge sends a packet. In one of them the network then holds it for 400 ms. The edge acts alike
in both. So it delivers late in one, or never delivers at all. The same holds for a stall of the receiver's host that is longer than the edge's margin, and for a TCP retransmission.

**What is done instead.** Nothing that is already late [leaves an edge](bug-late-after-a-relays-pause.md), and the edge [predicts the rest](a-packets-age-for-a-stock-client.md).
Only the receiver can drop such a packet. The library does. `clients/js` could, with an encoded transform and a clock offset measured over call control; that is not built.

**Test.** `known_issue_a_packet_that_is_held_up_after_the_last_edge_is_delivered_late`.
