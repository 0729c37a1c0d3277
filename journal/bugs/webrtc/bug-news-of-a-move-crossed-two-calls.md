# News of a browser's move could cross two calls

Status: mended

Both faults came with [the message `Moved`](bug-a-standby-knew-only-the-old-address.md). Their stories pass if a relay ignores it.

**How it showed.** In a story, a party had a new port for 0.2 s. Then another call's party got that port, and checked the first one's standby. When the edge died, that standby passed some 70 packets each way between the two calls.

**Cause.** The news came within a round trip of the newcomer's check, so the standby challenged that address for both sessions. A party echoes any challenge, and the last echo decided whose address it was.
The newcomer's check had been answered, so it sent media, which the first session took for proof that its own party was there.

**Fix** (`Agent::handle_echo`). An echo gives a session no address at which its party is unproved, if another session has validated that address or had the last check from it.
The first condition alone was not enough: the calls still crossed when the newcomer's own echo was lost.

**The second fault.** A party had a new address for half a second, and went back. The standby ignored that news, since it knew the address, and bid at the dead one until the party's next check.
It now challenges a known address again, if the path that it would use is unproved (`Paths::note_hearsay`).

**Cost.** One more table entry for each address that has sent a check.

**Tests.** `news_of_a_move_gives_a_party_no_address_that_another_call_has_just_taken` and `a_standby_finds_a_party_that_has_moved_back`, in `crates/core/relay/tests/stories/webrtc.rs`.
