# After `drain --undo`, a relay never stood by again for a WebRTC party

Status: mended

**Found by** a tester, on real processes, at `cc437d93`.


**How it showed.** A call's other relays were drained and put back. 30 s later its edge was killed, and a sidecar heard nothing for 2.2 to 4.4 s, and a scripted browser for 14 s.

**Cause.** Being sent away was for good. Other callers dial again, but a WebRTC party has its candidates for the whole call.

**Fix.** A relay that is neither drained, stopping nor removed takes that back at its next review, and offers itself.

**Not changed.** A relay that has sent a party away is no last resort for it while the drain lasts.

**Tests.** `relays_that_were_drained_as_a_call_began_stand_by_once_they_are_put_back`, in `crates/testing/attack/tests/sidecar/faults.rs`. The cases are in `ages/undrained.py`.
