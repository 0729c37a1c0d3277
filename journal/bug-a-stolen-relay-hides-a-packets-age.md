# A stolen relay can pass an old packet off as new

Status: open

**How it shows.** A relay on a call's path keeps a packet for a second, and sends it on with a fresh timestamp. The receiver is given it late, though only once and unaltered.

**Cause.** The receiver [learns the offset between the parties' clocks](dating-from-end-to-end.md) from what the hops say, and believes a later packet that contradicts it. So [the 400 ms limit](../docs/clients.md#the-400-ms-limit) rests on honest relays.

**Why it is not mended.** If the receiver kept to its first offset, one wrong bound would silence an honest call for good, and a thief that is on the path from the start would still win.
Only a round trip from end to end needs no relay's word. It bounds a packet's age by the whole way there and back, so no honest path of over 200 ms could carry media. Using it only to catch gross lies has not been tried.

**Test.** `known_issue_a_stolen_relay_passes_an_old_packet_off_as_new`, in `crates/core/relay/tests/stories/stolen.rs`.
