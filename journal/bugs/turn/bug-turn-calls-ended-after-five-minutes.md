# TURN calls of aiortc and werift ended after five minutes

Status: mended

**How it showed.** With no fault, audio stopped both ways after 300 s, for aiortc 1.18.2 and werift 0.24.4. Only `turn_unpermitted` rose. The same clients ran for 11 minutes through coturn.

**Cause.** These clients renew their channel, and never its permission. RFC 8656 gives a channel 600 s and a permission 300, so the clients are at fault. But coturn lets them be, and apps rely on that.

**Fix** (`turn/src/allocation.rs`). A live channel permits its peer: that address and port alone, and not the whole IP address. Calls of both stacks then ran for all of 680 s, which is beyond the lifetimes of a channel and an allocation.

**Cost.** A client without ICE that has vanished is [sent its call](bug-a-turn-address-was-sent-anothers-call.md) for up to ten minutes, where it was five.

**Test.** `data_passes_while_there_is_a_permission_and_an_allocation` (TURN stories). No real client was run for as long as a nonce lives, which is 30 to 60 minutes.
