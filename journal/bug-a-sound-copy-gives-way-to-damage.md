# A sound store steps out for a damaged one

Status: open

**Found by** a tester.

**How it showed.** The damaged store stayed, and was never replaced. The receiver got none of its mail, and no error. It came with [the fix for snapshots](bug-a-snapshot-spread-damage.md).

**Cause.** `judge` (`mailbox/src/store/scrub.rs`) gives way whenever it is a copy and the others differ. No two nodes then have the same ledger.

**Still to try.** This is untried. Decide by the log, which has checksums, or by whether one store's ledgers fail to match their marks. Say in the warning what differs.

**Test.** Expected to fail, among [the findings' cases](../tests/outside/findings/README.md): `restores/sound_copy_leaves.py paused`.
