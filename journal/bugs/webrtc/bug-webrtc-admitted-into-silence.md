# A WebRTC call was admitted onto a path on which all its packets were dropped

Status: mended

**How it showed.** On a path of 280 ms between two mobile parties, a call connected, and nothing was heard.

**Cause.** Admission counted the margins for stalls as they were before any media had come. They grow by 40 ms at the first silence, and the handshake itself is one.

**Fix.** Admission counts the greatest margins.

**Cost.** A WebRTC call is refused 40 ms sooner: from about 320 ms, less the one-way delay of both last miles.

**Test.** `a_call_is_refused_if_the_margins_for_stalls_will_leave_it_silent` in `crates/testing/sim/tests/found/webrtc_recovery.rs`.
