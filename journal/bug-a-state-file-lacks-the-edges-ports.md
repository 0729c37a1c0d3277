# A party can't resume after its edges have changed their lanes

Status: open

**Found by** a tester.

**How it showed.** All four relays went from one lane to two under a call, which went on. A party was then killed, and run again with its state. It was not admitted in 70 s.

**Cause.** `Checkpoint` (`caller/src/control/checkpoint.rs`) lacks the ports and keys that edges have told.

**Still to try.** This is untried. Save those whenever they change.

**Test.** Expected to fail, among [the findings' cases](../tests/outside/findings/README.md): `recovery/lanes.py resume`.
