# Offers that nobody answered went ahead of media without end

Status: mended

**How it showed.** In a story, one user rang with 60 WebRTC credentials, and then went on checking a fallback site's relays without answering their challenges.
An admitted call on that site's link of 2.5 Mbit/s lost over 3,600 packets in 35 s, whether or not the credentials had expired.

**Cause.** Once the edge has forgotten such a party, a candidate can neither find an edge nor take over. So it offers itself to the others every 150 ms, for as long as the checks go on.
[An earlier fix](../security/bug-expired-credentials-drew-a-flood-of-offers.md) covered only an expired credential, at a relay that had never heard of an edge.

**Fix** (`Agent::is_stray`). After 15 offers without word of an edge, those between sites are best effort. For an expired credential they are from the first, unless its call was admitted.

**Cost.** A candidate that has had no answer for over 2 s may need more offers to find its edge across a full link.

The first 15 offers still go ahead of media, as in any failover. It takes a new call to draw those again.

**Test.** `a_party_that_checks_and_never_answers_draws_no_flood_of_signals_across_a_link`, in `crates/core/relay/tests/stories/abuse.rs`.
