# A browser keeps a place at home that it never takes

Status: open

**How it showed.** A site's only relay has room for two calls between stock WebRTC clients. It is down for 20 s, and they move to the next site. Over a minute after its return it carries nobody, and refuses two new calls.
Before [callers kept their place at home](bug-calls-return-to-a-full-relay.md), all four were admitted, and none was degraded.

**Cause.** A browser [forgets a candidate](bug-webrtc-runs-out-of-candidates.md) that has not answered for 15 s, so it never goes home. Its edge keeps its place there all the same, until its call ends.
After a long outage of a site that was full of such calls, that site admits new ones only as the old ones end.

**Tried.** Nothing. The edge could give the place up after a while, but a page that uses `clients/js` adds the candidate again, and must then find room.
The fix that caused this stays: without it admitted calls lose their video, which is worse than a refusal.

**Test.** `known_issue_a_browser_that_has_forgotten_its_home_keeps_no_place_there` in `crates/testing/sim/tests/found/admission.rs`.
`a_place_at_home_is_given_up_however_its_holder_leaves`, in the relay's stories, shows that the place does not outlast its caller.
