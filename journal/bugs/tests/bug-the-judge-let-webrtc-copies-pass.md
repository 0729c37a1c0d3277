# The judge let a packet that reached a WebRTC party twice pass

Status: mended

**How it showed.** A run of the lab or the simulator could have `media.webrtc_repeats` above zero, and still say that the second promise held.

**Cause.** SRTP drops such a copy before the app, so it was only counted. But [the edges promise to send none](../webrtc/bug-duplicates-to-a-stock-client.md), and no pinned world or sweep held them to that.

**Fix** (`check/src/judge/promises.rs`). Any repeat breaks the promise. One excuse is left: a fault with `duplicate_percent` on a link to one of the call's homes, during the call. A party that is away from home gets its packets over such a link, after the last edge.

**Test.** `a_copy_that_a_webrtc_party_drops_is_caught_unless_a_link_to_its_home_made_copies`, in `crates/testing/check/tests/judge/media.rs`.
