# A standby that had been paused held up a WebRTC party's failover

Status: mended

**How it showed.** The standby was paused for 40 s, and the edge died 4 s after it woke. The gap was 3.6 s in Chromium, and up to 5 s in the
simulator.

**Cause.** Checks that had waited in the standby's socket were dated when they were read. So it offered itself for a party that had forgotten it, and
other sites left the takeover to it.

**Fix.** A check is dated by its arrival. It is still answered.

**Test.** `stale-standby` in `crates/testing/sim/tests/found/webrtc_recovery.rs`.
