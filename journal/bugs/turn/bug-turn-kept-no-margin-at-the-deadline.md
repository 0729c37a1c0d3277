# TURN sends a packet that is 395 ms old

Status: mended.

**Found by** a tester of the sweeps' failing worlds, in 0.3.0. [The report](../../experiments/why-the-sweeps-fail.md) has the method.

ICE keeps 30 to 50 ms for the receiver's stalls, and TURN keeps 5. The patch keeps 30 more. It trades a wrong answer for a gap: five more worlds break promise 1. A margin of 15 ms left 5 of the 6 late worlds. Better still, give TURN the rule in `party/record/to_party.rs`, and delete its own.

**Fix.** A TURN server follows its client's silences with ICE's `Stalls`, and keeps that margin of 30 to 50 ms in place of its own 5. Admission counts it, so that no admitted call is silent for it.

**What failed.** ICE's rule as it stands, with the margin on top of both last miles, broke eight stories. It refused calls that are heard today, such as one with last miles of 20 and 300 ms, and a satellite's.
A packet's age already has the whole RTT of each last mile, though it crosses each once. So the other halves count towards the margin. Where the two RTTs come to 100 ms, nothing has changed.

**Cost.** On short last miles the longest path that is admitted is up to 50 ms shorter. A stall can still make a packet late if nearly all of both RTTs is in its own direction.

**Tests.** `a_packet_is_sent_only_with_a_margin_for_its_receivers_stalls`. Among [the findings' cases](../../../tests/outside/findings/README.md): `worlds/small_world.py turn-at-the-deadline`.
