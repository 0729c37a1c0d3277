# A sidecar's call that began during a cut had a gap of 1.6 s at the next failure

Status: mended, if the cause below is the right one.

**Found by** `tests/outside/at_peak.py --seed 17175`, at `42313ddb`, on a busy machine. The seed does not fix the timing.

**How it shows.** At peak load, london/0 was cut off from the other relays for 3 s. A second into that, a call with a sidecar's party began. Ten seconds later london/0 was killed, and the call was silent for 1.6 s in both directions.
That breaks promise 1. It was the run's only failure, among 297 calls.

**Cause.** A later tester made the same happen at will: [such a call kept two edges](bug-a-call-from-during-a-cut-keeps-two-edges.md). This run itself was not traced. One party was admitted at london/1, and its record shows an earlier gap of 3.9 s. The other's last stretch died with its relay.

**Test.** Those of that entry.
