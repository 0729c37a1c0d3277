# A TURN client's timestamps that went back hid its queue

Status: mended. It came with [the fix for a telephone's keys](bug-audio-taken-for-opus-fell-silent.md).

**How it showed.** In a story, a client without ICE set its audio's timestamps back by 1 to 6 s, as a gateway may when it changes its source.
A queue of 600 ms that grew after that was not seen, so packets were delivered late. If an earlier queue drained instead, the audio stayed silent. With no queue at all, five packets were dropped.

**Cause.** A packet whose timestamp was up to 2¹⁶ ticks behind the newest was taken for a key's repeat, and changed nothing. So the wait stood still until the timestamps had caught up, and then all that time counted as a wait.

**Fix** (`turn/src/overlay/uplink.rs`). If such a packet has the type of the newest, and that type has had steps of 60 ms or less, the audio is timed from there on. It costs nothing.

**Test.** `timestamps_that_go_back_neither_hide_a_queue_nor_cost_a_packet`, in the TURN stories.
