# A party can't resume after its edges have changed their lanes

Status: mended

**Found by** a tester.

**How it showed.** All four relays went from one lane to two under a call, which went on. A party was then killed, and run again with its state. It was not admitted in 70 s.

**Cause.** `Checkpoint` (`caller/src/control/checkpoint.rs`) lacks the ports and keys that edges have told.

**Fix.** A checkpoint holds all that edges have told of relays, addresses, ports and keys (`Hearsay`), and is saved when that changes. Earlier versions skip the new field.

**Tests.** `a_party_resumes_at_the_relays_that_it_was_told_of` (relay), and `recovery/lanes.py resume`.
