# A congested link that has room stops media for up to 2.7 s

Status: open.

**Found by** a tester of the sweeps' failing worlds, in 0.3.0. [The report](../../experiments/why-the-sweeps-fail.md) has the method.

The estimate takes 0.45 s. Whole frames of the old size then cross in part, or the last edge drops their tails. None of these helped, in 24 runs each: no best-effort frames, no pacing, a frame each 100 ms, no margin for the sender's stalls. The last changed nothing in the WebRTC sweep either (-0.8 ± 2.0).
A prototype of a sender that slows down still failed 4 runs of 6. It mended 2 of 19 fresh WebRTC worlds, and not `narrow-last-mile`. So that row may be partly a limit.

**Tests.** Among [the findings' cases](../../../tests/outside/findings/README.md): `worlds/small_world.py congested-link-with-room`.
