# TURN sends a packet that is 395 ms old

Status: open.

**Found by** a tester of the sweeps' failing worlds, in 0.3.0. [The report](../../experiments/why-the-sweeps-fail.md) has the method.

ICE keeps 30 to 50 ms for the receiver's stalls, and TURN keeps 5. The patch keeps 30 more. It trades a wrong answer for a gap: five more worlds break promise 1. A margin of 15 ms left 5 of the 6 late worlds. Better still, give TURN the rule in `party/record/to_party.rs`, and delete its own.

**Tests.** Among [the findings' cases](../../../tests/outside/findings/README.md): `worlds/small_world.py turn-at-the-deadline`.
