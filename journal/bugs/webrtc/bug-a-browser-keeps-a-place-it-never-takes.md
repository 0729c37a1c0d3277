# A browser kept a place at home that it never took

Status: mended

**How it showed.** A site's only relay has room for two calls between stock WebRTC clients. It is down for 20 s, and they move to the next site. Over a minute after its return it carries nobody, and refuses two new calls.
Before [callers kept their place at home](../admission/bug-calls-return-to-a-full-relay.md), all four were admitted, and none was degraded.

**Cause.** A browser [forgets a candidate](bug-webrtc-runs-out-of-candidates.md) that has not answered for 15 s, so it never goes home. Its edge kept its place there all the same, until its call ended.
After a long outage of a site that was full of such calls, that site admitted new ones only as the old ones ended.

**Fix.** The edge gives the place up when the home site has been back for 20 s, and no relay there has heard the party (`relay/edge/place_at_home.rs`).
A page that uses `clients/js` adds the candidate again. If that comes later, its edge asks for a place as for a call that began away, and the party stays where it is until it has one.

**What it cost.** The place is still idle for those 20 s.

**Test.** `a_browser_that_has_forgotten_its_home_keeps_no_place_there` in `crates/testing/sim/tests/found/admission.rs`.
`a_place_at_home_is_given_up_however_its_holder_leaves`, in the relay's stories, shows that the place does not outlast its caller.
