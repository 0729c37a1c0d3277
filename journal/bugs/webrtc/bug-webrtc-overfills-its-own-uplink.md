# A WebRTC sender that overfills its own uplink loses its video

Status: no fix is possible in a relay

**How it shows.** In one seed of 16 of the WebRTC sweep, some parties' last miles narrow to less than they send. No frame then arrives whole, and behind a deep queue the audio is late too.
That is half of the sweep's failures of the first promise, though no relay and no link between sites has failed.

**Why.** The packets are lost or delayed before any relay sees them. Only the sender can send less. A browser does, when the other party's RTCP tells it to. The simulator's model never does,
and an edge can't tell it, since RTCP is authenticated with a key that only the parties have.

**Test.** `known_issue_video_outlives_an_uplink_that_its_own_sender_overfills` in `crates/testing/sim/tests/found/webrtc_recovery.rs`.
