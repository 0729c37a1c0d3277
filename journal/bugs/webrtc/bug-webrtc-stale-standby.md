# A standby that had been paused held up a WebRTC party's failover

Status: mended

**How it showed.** The standby was paused for 40 s, and the edge died 4 s after it woke. The gap was 3.6 s in Chromium, and up to 5 s in the
simulator.

**Cause.** Checks that had waited in the standby's socket were dated when they were read. So it offered itself for a party that had forgotten it, and
other sites left the takeover to it.

**Fix.** A check that has waited for a second is answered, but does not count as hearing the party, and draws no challenge. Dating it by its arrival
cured the simulator and not Chromium, which goes on checking for a while after it has stopped following.

**Test.** `a_late_check_of_a_standby_that_was_paused_does_not_hold_up_a_failover` in the relay's stories, and
`stale-standby` in `crates/testing/sim/tests/found/webrtc_recovery.rs`.
