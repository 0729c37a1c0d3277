# A packet from a WebRTC party that is away was delivered late

Status: open

**How it showed.** The fixes for admission shifted the timing of the pinned world `late-behind-a-replay`. One packet of audio is now delivered after 428 ms, of which its last miles held it for 25. Eight other seeds deliver none late.

**Cause.** The party's only relay is paused, so it sends to another site, across a link with a deep queue that is growing. All its packets around that one are dropped or lost.
The edge can only estimate how long a packet of a stock client has waited there, and was at least 3 ms short. Why was not traced.

**Tried.** No fix. The changes that exposed it do not touch a packet's age, and they mend calls that lost their video for seconds.

**Test.** `known_issue_a_party_that_is_away_sends_a_packet_late_through_a_deep_queue` in `crates/testing/sim/tests/found/webrtc.rs`. The test before it had that seed, and now runs three others.
