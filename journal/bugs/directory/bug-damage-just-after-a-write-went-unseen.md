# Damage just after a relay had stored its directory went unseen

Status: mended

**Found by** `so_does_one_whose_directory_is_damaged_or_replaced_by_an_older_one` (fleet), which failed once in a full run.

**How it showed.** The relay did not store its directory again within 30 s.

**Cause,** by reading. It noted the file's stamp as sound only after the rename had been synced. The test damages the file as soon as it is back, and that stamp could be the damaged file's. Only the check of every ten minutes would have found it.

**Fix** (`write` in `spread/disk.rs`). It reads the file back after taking the stamp, which costs one read for each whole write.

**Test.** The same. Nothing forces that order, so it fails only rarely without the fix.
